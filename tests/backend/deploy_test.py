"""What is shipped for running a relay: its unit, its autoscaler, and its series and alerts as Prometheus sees them."""

import configparser
import contextlib
import http.client
import http.server
import json
import os
import pathlib
import re
import shlex
import signal
import subprocess
import threading
import urllib.parse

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
        subprocess.run(["promtool", "test", "rules", pathlib.Path(__file__).with_name("alerts_test.yml")], check=True)

    def spawn(self, *command):
        process = self.enterContext(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], cwd=self.folder))
        self.addCleanup(process.kill)
        return process

    def watch(self):
        """Starts a Prometheus that scrapes the listed relays, under a job's name that says nothing."""
        self.discover()
        scrape = {"job_name": "arena", "authorization": {"credentials": self.tokens["read"]},
                  "file_sd_configs": [{"files": ["targets.json"], "refresh_interval": "1s"}]}
        settings = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                    "rule_files": [str(DEPLOY / "alerts.yml")], "scrape_configs": [scrape]}
        (self.folder / "prometheus.yml").write_text(json.dumps(settings))
        self.spawn("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=warn",
                   f"--web.listen-address={self.host}:9090")
        eventually(lambda: len(self.query("tidewater_ready")) == len(self.relays))

    def discover(self):
        """Leaves only the running relays among the targets."""
        (self.folder / "draft").write_text(json.dumps([{"targets": [f"{self.host}:{self.ports[site]}" for site in self.relays]}]))
        (self.folder / "draft").rename(self.folder / "targets.json")

    def query(self, text):
        with contextlib.closing(http.client.HTTPConnection(self.host, 9090)) as connection:
            try:
                connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode({"query": text}))
                response = connection.getresponse()
            except ConnectionError:
                return []
            return json.load(response)["data"]["result"] if response.status == 200 else []

    def raises(self, name, more=""):
        """Pending counts. alerts_test.yml has the times at which they fire."""
        return self.query(f'ALERTS{{alertname="Tidewater{name}",{more}}}')

    def test_a_dead_relay_raises_an_alert_in_the_targets_or_out_of_them(self):
        self.watch()
        self.assertFalse(self.raises("RelayUnscraped"))
        self.kill("oslo")
        eventually(lambda: self.raises("RelayUnscraped"))
        self.discover()
        eventually(lambda: not self.raises("RelayUnscraped") and self.raises("RelayDown", 'peer_site="oslo"'))
        self.kill(*self.relays)
        self.discover()
        eventually(lambda: self.raises("MeshSilent"))

    def test_a_lost_match_raises_an_alert_and_is_not_counted_again_after_a_restart(self):
        def lose():
            match = self.create()
            self.kill(*self.sites)
            self.start(*self.sites)
            eventually(lambda: self.ok("GET", match)["state"] == "presumed_lost")
            eventually(lambda: match.rsplit("/", 1)[1] in self.tidewater("endings"))

        self.watch()
        self.assertFalse(self.raises("MatchesLost"))
        lose()
        eventually(lambda: self.raises("MatchesLost", 'alertstate="firing"'))
        eventually(lambda: all(self.call(site, "GET", "/v1/endings")[1].get("endings") for site in self.sites))
        lose()
        counts = [self.call(site, "GET", "/v1/status")[1]["counters"]["matches_lost"] for site in self.sites]
        self.assertEqual(max(counts), 1)

    def test_a_joined_relay_that_nobody_scrapes_raises_its_faults_and_its_death(self):
        self.host_vandal()
        self.watch()
        text = self.file.read_text()
        (self.folder / "secret").touch(0o600)
        (self.folder / "secret").write_text(re.search(r"^secret = .(\w+)", text, re.M)[1])
        joined = self.spawn(os.environ["TIDEWATER"], "relay", "--join", re.search(r"^address = .([\d.:]+)", text, re.M)[1],
                            "--secret-file=secret", "--site=london", "--name=spot", f"--address={self.host}:7200", "--threads=1")

        def spot():
            return next((peer for peer in self.call("london", "GET", "/v1/status")[1]["peers"] if peer["relay"] == "spot"), {})

        eventually(lambda: spot().get("room"))
        eventually(lambda: self.ok("POST", "/v1/matches", {
            "players": [{"rtt_ms": {"london": 5}}], "game": "vandal", "setup": "crash 20", "prefer": "spot"})["seats"][0]["relay"] == "spot")
        eventually(lambda: self.raises("JoinedRelayComplains", 'of="GameFaults",alertstate="firing"'))
        self.assertIn("GameFaults", spot()["complaints"])
        self.assertFalse(self.raises("JoinedRelayLost"))
        joined.kill()
        eventually(lambda: self.raises("JoinedRelayLost", 'alertstate="firing"'))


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
        eventually(lambda: [gone["relay"] for gone in self.status()["last_departed"]] == ["paris-7200", "paris-7203"])
