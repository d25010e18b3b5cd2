"""What is shipped for running a relay: its unit, and its series and alerts as Prometheus sees them."""

import configparser
import pathlib
import shlex
import subprocess

from mesh import MeshTest, eventually

DEPLOY = pathlib.Path(__file__).parents[2] / "deploy"


class Prometheus(MeshTest):
    """CI alone runs it, since promtool comes in one package with the server."""

    sites = ("london", "paris", "oslo")

    def test_promtool_accepts_every_series_and_rule(self):
        self.finish(self.create())
        _, series = self.call("london", "GET", "/metrics")
        self.assertIn(b"tidewater_disk_free_bytes", series)
        subprocess.run(["promtool", "check", "metrics"], input=series, check=True)
        subprocess.run(["promtool", "check", "rules", DEPLOY / "alerts.yml"], check=True)


class Unit(MeshTest):
    sites = ("london",)

    def test_the_unit_reloads_with_only_a_shell_and_never_kills_a_drain(self):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(DEPLOY / "tidewater@.service")
        service = unit["Service"]
        self.assertEqual(service["TimeoutStopSec"], "infinity")

        (self.folder / "bin").mkdir()
        (self.folder / "bin/sh").symlink_to("/bin/sh")
        environment = {"PATH": str(self.folder / "bin"), "MAINPID": str(self.relays["london"].pid)}
        subprocess.run(shlex.split(service["ExecReload"]), env=environment, check=True)
        eventually(lambda: self.call("london", "GET", "/v1/status")[1]["reloads"] == 1)
