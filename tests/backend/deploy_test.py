"""What is shipped for running a relay: its unit, its autoscaler, and its series and alerts as Prometheus sees them."""

import configparser
import http.server
import json
import os
import pathlib
import re
import shlex
import signal
import subprocess
import threading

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

    def test_the_charts_joined_relays_take_an_address_of_either_family(self):
        script = re.search(r"command: \[sh, -ec, '(.*)', sh\]", (DEPLOY / "helm/templates/joined.yaml").read_text())[1]
        command = ["sh", "-ec", script.replace("{{ $.Values.port }}", "7000"), "sh", "echo"]
        for host, spelled in (("192.0.2.1", "192.0.2.1"), ("2001:db8::1", "[2001:db8::1]"), ("[::1]", "[::1]")):
            words = subprocess.check_output(command, env={"ADDRESS_COMMAND": f"echo '{host}'"}, text=True)
            self.assertEqual(words, f"--address {spelled}:7000\n")


class Autoscaler(MeshTest):
    """It reads a real relay's status, in which the test puts the threads that Paris wants."""

    sites = ("london", "paris", "oslo")

    def status(self):
        return self.call("london", "GET", "/v1/status")[1]

    def joined(self):
        return sorted(peer["relay"] for peer in self.status()["peers"] if peer["joined"] and peer["up"])

    def test_it_starts_the_relays_that_are_wanted_and_stops_the_cheapest(self):
        paris = {"threads_wanted": 3}
        test = self

        class Api(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                sites = [site | paris if site["site"] == "paris" else site for site in test.status()["sites"]]
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps({"sites": sites}).encode())

        api = self.enterContext(http.server.HTTPServer((self.host, 0), Api))
        threading.Thread(target=api.serve_forever).start()
        self.addCleanup(api.shutdown)
        text = self.file.read_text()
        (self.folder / "secret").touch(0o600)
        (self.folder / "secret").write_text(re.search(r"^secret = .(\w+)", text, re.M)[1])
        command = [DEPLOY.parent / "examples/autoscaler", f"--api=http://{self.host}:{api.server_port}",
                   "--join=" + re.search(r"^address = .([\d.:]+)", text, re.M)[1], "--secret-file=secret",
                   f"--program={os.environ['TIDEWATER']}", f"--host={self.host}", "--threads=2", "--calm-s=0"]
        environment = os.environ | {"TIDEWATER_TOKEN": self.tokens["read"], "no_proxy": "*"}
        autoscaler = self.enterContext(subprocess.Popen(command, cwd=self.folder, env=environment, process_group=0))
        self.addCleanup(os.killpg, autoscaler.pid, signal.SIGKILL)

        eventually(lambda: self.joined() == ["paris-7200", "paris-7203"])
        paris |= {"threads_wanted": 2, "cheapest_to_stop": "paris-7200"}
        eventually(lambda: self.joined() == ["paris-7203"])
        paris |= {"threads_wanted": 0}
        eventually(lambda: not self.joined())
