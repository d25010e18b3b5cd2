"""Real relays in a scratch folder. Every call to them is held to the OpenAPI document."""

import http.client
import json
import os
import pathlib
import re
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
import unittest

import contract

PATIENCE_S = 120


def eventually(look):
    """Returns the first true thing that `look` gives."""
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)
    return found


class MeshTest(unittest.TestCase):
    """Each site has one relay, and is called by the site's name."""

    sites = ("london", "paris", "oslo", "rome", "bern")
    vandal_state_bytes = 20_000
    maxDiff = None

    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.file = self.folder / "mesh.toml"
        self.tidewater("mesh", "new", "mesh.toml", *self.sites)
        # A loopback address made from this process's id, so that any number of these can run at once.
        self.host = "127.{}.{}.{}".format(*((128 << 16) + os.getpid()).to_bytes(3, "big"))
        text = self.file.read_text().replace("127.0.0.1:", self.host + ":")
        self.ports = dict(zip(self.sites, map(int, re.findall(r"^api = .*:(\d+)", text, re.M))))
        self.tokens = {"operate": re.search(r"^token = .(\w+)", text, re.M)[1]}
        for scope in ("read", "matchmake"):
            self.tokens[scope] = secrets.token_hex()
            text += f'[[tokens]]\nname = "{scope}"\nscope = "{scope}"\ntoken = "{self.tokens[scope]}"\n'
        self.file.write_text(text)
        self.relays = {}
        self.succeeded = set()
        self.addCleanup(lambda: self.kill(*self.relays))
        self.start(*self.sites)

    def tidewater(self, *arguments):
        command = [os.environ["TIDEWATER"], *arguments]
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *sites):
        for site in sites:
            command = ["setpriv", "--pdeathsig", "KILL", os.environ["TIDEWATER"], "relay", "--name", f"{site}-1"]
            self.relays[site] = subprocess.Popen(command, cwd=self.folder)
        for site in sites:
            eventually(lambda: self.peers_up(site) >= {*self.relays})

    def peers_up(self, site):
        status, reply = self.call(site, "GET", "/v1/status")
        return {peer["site"] for peer in reply["peers"] if peer["up"]} if status == 200 else set()

    def kill(self, *sites):
        for site in sites:
            self.relays[site].kill()
        for site in sites:
            self.relays.pop(site).wait()

    def empty_disk(self, site):
        shutil.rmtree(self.folder / "data" / f"{site}-1")

    def signal_all(self, number=signal.SIGHUP, but=None):
        for site, relay in self.relays.items():
            if site != but:
                relay.send_signal(number)

    def call(self, site, method, target, request=None, scope="operate"):
        """Returns the status and the reply, or 0 and None if there was none."""
        operation = contract.operation_of(method, target)
        headers = {"Authorization": "Bearer " + self.tokens[scope]} if scope else {}
        connection = http.client.HTTPConnection(self.host, self.ports[site], timeout=PATIENCE_S)
        try:
            connection.request(method, target, None if request is None else json.dumps(request), headers)
            response = connection.getresponse()
            reply = response.read()
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()
        content_type = response.headers.get_content_type()
        reply = json.loads(reply) if content_type == "application/json" else reply
        contract.check(operation, request, response.status, content_type, reply)
        if response.status < 300:
            self.succeeded.add(operation["operationId"])
        return response.status, reply

    def insist(self, method, target, request=None):
        """Asks one relay after another, as a backend should, until there is an answer that will not change."""

        def attempt():
            status, reply = self.call(secrets.choice([*self.relays]), method, target, request)
            passing = status in (0, 503, 504) or (status == 409 and reply["error"]["code"] == "not_finished")
            return None if passing else (status, reply)

        return eventually(attempt)

    def ok(self, method, target, request=None):
        status, reply = self.insist(method, target, request)
        self.assertLess(status, 300, reply)
        return reply

    def refusal(self, method, target, request=None):
        return self.insist(method, target, request)[1]["error"]["code"]

    def create(self, **more):
        """Returns the match's path."""
        players = [{"name": name, "team": team, "rtt_ms": {self.sites[0]: 5}} for team, name in enumerate(("ada", "bob"))]
        return "/v1/matches/" + self.ok("POST", "/v1/matches", {"players": players, **more})["match"]

    def host_vandal(self):
        """Has the relays host tests/game/modules/vandal.c too."""
        games = (os.environ["SKYLINE_BRAWL"], ""), (os.environ["VANDAL"], self.vandal_state_bytes)
        entries = (f'[[games]]\npath = "{path}"\noptions = "{options}"\n' for path, options in games)
        self.file.write_text(self.file.read_text() + "".join(entries))
        self.signal_all()
        for site in self.relays:
            eventually(lambda: len(self.call(site, "GET", "/v1/status")[1]["games"]) == 2)

    def diverge(self):
        """Returns the path of a match of that game, once a relay has both its states."""

        def has_states(match):
            paths = [f"/v1/relays/{site}-1/states?match={match.rsplit('/', 1)[1]}" for site in self.relays]
            return any(self.insist("GET", path)[0] == 200 for path in paths)

        def attempt():
            match = self.create(game="vandal", setup="clock 20")
            # On a busy machine a takeover can end it first.
            eventually(lambda: has_states(match) or self.ok("GET", match)["state"] != "running")
            return has_states(match) and match

        return eventually(attempt)

    def finish(self, match):
        """Returns its result."""

        def attempt():
            self.ok("POST", match + "/end")
            status, reply = self.call(secrets.choice([*self.relays]), "GET", match + "/result")
            return status == 200 and reply

        return eventually(attempt)

    def authority(self, match):
        return eventually(lambda: (reply := self.ok("GET", match))["whole"] and reply["seats"][0]["site"])
