#!/usr/bin/env python3
"""One machine's share of a mesh of many real relays. Run it on each machine at once.

upheaval: all are listed. Results are saved and read while a site dies and disks are emptied.
idle: one at each site is listed and the rest join. It measures their control threads.
"""

import argparse
import collections
import contextlib
import hashlib
import http.client
import json
import os
import random
import shlex
import socket
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

READERS = 4
PLAY_S = 3
READ_AGAIN_S = 60


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


class Mesh:
    """Relays are numbered from 0, and dealt to the machines in turn."""

    def __init__(self, options):
        self.options = options
        self.hosts = [socket.gethostbyname(host) for host in options.hosts.split(",")]
        self.all = range(options.relays)
        self.ours = self.all[options.machine :: len(self.hosts)]
        self.listed = self.all if options.trial == "upheaval" else range(options.sites)
        self.token = hashlib.sha256(options.secret_file.read_bytes()).hexdigest()
        self.processes = {}
        options.data.mkdir(parents=True)
        (options.out / "logs").mkdir(parents=True)
        self.file = options.data / "mesh.toml"
        self.file.touch(0o600)
        self.file.write_text(self.describe())

    def site(self, relay):
        return f"site{(relay + relay // self.options.sites) % self.options.sites}"

    def address(self, relay):
        return f"{self.hosts[relay % len(self.hosts)]}:{self.options.port + 2 * relay}"

    def describe(self):
        text = f'secret_file = "{self.options.secret_file.resolve()}"\ntoken = "{self.token}"\n'
        if self.options.game:
            text += f"[[games]]\npath = {json.dumps(str(self.options.game.resolve()))}\n"
        text += "".join(f'[[sites]]\nname = "{self.site(first)}"\n' for first in range(self.options.sites))
        for relay in self.listed:
            text += f'[[relays]]\nid = {relay + 1}\nname = "r{relay}"\nsite = "{self.site(relay)}"\n'
            text += f'address = "{self.address(relay)}"\napi = "{self.address(relay)}"\n'
            text += f'api_plain_http = true\ndata = "r{relay}"\n'
        return text

    def start(self, relay):
        how = ["--mesh", self.file]
        if relay not in self.listed:
            how = ["--join", ",".join(map(self.address, random.sample(self.listed, 3)))]
            how += ["--secret-file", self.options.secret_file]
            how += ["--site", self.site(relay), "--address", self.address(relay)]
        with open(self.options.out / "logs" / f"r{relay}.log", "a") as log:
            command = [self.options.program, "relay", "--name", f"r{relay}", *how]
            self.processes[relay] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, relays):
        doomed = [self.processes.pop(relay) for relay in relays if relay in self.processes]
        for process in doomed:
            process.kill()
        for process in doomed:
            process.wait()

    def call(self, relay, method, path, body=None):
        """The status and the reply, or the name of the error and nothing."""
        try:
            with contextlib.closing(http.client.HTTPConnection(self.address(relay), timeout=10)) as link:
                headers = {"Authorization": f"Bearer {self.token}"}
                link.request(method, f"/v1/{path}", body and json.dumps(body), headers)
                reply = link.getresponse()
                return reply.status, json.load(reply)
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__, {}

    def survey(self):
        """Of our listed relays: how many have so many peers up, and are caught up or not."""
        seen = collections.Counter()
        for relay in set(self.processes) & set(self.listed):
            code, status = self.call(relay, "GET", "status")
            up = sum(peer["up"] for peer in status.get("peers", []))
            seen[f"{up} up, caught_up={status['results']['caught_up']}" if code == 200 else code] += 1
        return seen


class Upheaval:
    """The faults come after a third of the load."""

    def __init__(self, mesh, options):
        self.mesh = mesh
        self.options = options
        dice = random.Random(options.start_at)
        site = mesh.site(dice.choice(mesh.all))
        self.killed = [relay for relay in mesh.all if mesh.site(relay) == site]
        self.spared = [relay for relay in mesh.all if mesh.site(relay) != site]
        self.emptied = dice.sample(self.spared, options.emptied)
        self.end_at = options.start_at + options.seconds
        self.created = {}
        self.saved = {}
        self.readings = []
        self.player_exits = []

    def call(self, *request):
        return self.mesh.call(random.choice(self.spared), *request)

    def finish(self, match):
        for _ in range(100):
            self.call("POST", f"matches/{match}/end")
            code, result = self.call("GET", f"matches/{match}/result")
            if code == 200:
                self.saved[match] = result
            if code == 200 or time.time() > self.end_at + 10:
                return
            time.sleep(0.1)

    @contextlib.contextmanager
    def playing(self, players):
        with open(self.options.out / "logs" / "players.log", "a") as log:
            programs = [
                subprocess.Popen(self.options.player, env=os.environ | {"TICKET": it["ticket"]}, stdout=log, stderr=log)
                for it in players
                if self.options.player
            ]
        try:
            time.sleep(PLAY_S if programs else 0.3)
            yield
        finally:
            for program in programs:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    program.wait(1)
                program.kill()
                self.player_exits.append(program.wait())

    def play(self):
        while time.time() < self.end_at:
            players = [{"rtt_ms": {self.mesh.site(random.choice(self.mesh.all)): 10}}] * self.options.players
            code, reply = self.call("POST", "matches", {"players": players})
            if code != 201:
                time.sleep(0.3)
                continue
            self.created[reply["match"]] = [int(seat["relay"][1:]) for seat in reply["seats"]]
            with self.playing(reply["players"]):
                self.finish(reply["match"])

    def read(self, match, when):
        relay = random.choice(self.spared)
        began = time.time()
        code, reply = self.mesh.call(relay, "GET", f"matches/{match}/result")
        right = reply == self.saved[match]
        reading = {"when": when, "match": match, "relay": relay, "emptied": relay in self.emptied}
        reading |= {"at_s": began - self.options.start_at, "took_s": time.time() - began}
        self.readings.append(reading | ({"answer": "right"} if right else {"answer": code, "reply": reply}))
        return right

    def read_last(self, match):
        """Only the first try counts. The others tell a result that is gone from one that is out of reach."""
        if self.read(match, "last"):
            return True
        give_up_at = time.time() + READ_AGAIN_S
        while not self.read(match, "again") and time.time() < give_up_at:
            time.sleep(0.3)
        return False

    def keep_reading(self):
        while time.time() < self.end_at:
            if self.saved:
                self.read(random.choice(list(self.saved)), "meanwhile")
            time.sleep(0.02)

    def strike(self):
        self.mesh.kill(self.killed + self.emptied)
        for relay in set(self.emptied) & set(self.mesh.ours):
            (self.options.data / f"r{relay}").rename(self.options.data / f"lost-r{relay}")
            self.mesh.start(relay)

    def is_owed(self, match):
        struck = set(self.created[match]) & set(self.killed + self.emptied)
        return 2 * len(struck) < len(self.created[match])

    def ids_on_disk(self, relay):
        with contextlib.closing(sqlite3.connect(self.options.data / f"r{relay}" / "results.db")) as disk:
            return [row[0].hex() for row in disk.execute("SELECT id FROM results")]

    def run(self):
        with ThreadPoolExecutor(self.options.backends + READERS) as pool:
            jobs = [pool.submit(job) for job in [self.play] * self.options.backends + [self.keep_reading] * READERS]
            sleep_until(self.options.start_at + self.options.seconds / 3)
            self.strike()
            for job in jobs:
                job.result()
            read_back = sum(pool.map(self.read_last, self.saved))
        summary = {"created": len(self.created), "saved": len(self.saved), "read_back": read_back}
        summary["answers"] = collections.Counter(f"{it['when']} {it['answer']}" for it in self.readings)
        summary["player_exits"] = collections.Counter(self.player_exits)
        wrong = any(reading["answer"] in range(200, 500) for reading in self.readings)
        summary["owed"] = [match for match in self.created if match not in self.saved and self.is_owed(match)]
        summary["held"] = 0 < read_back == len(self.saved) and not wrong and not summary["owed"]
        disks = {relay: self.ids_on_disk(relay) for relay in self.mesh.ours}
        record = {"killed": self.killed, "emptied": self.emptied, "created": self.created, "disks": disks}
        (self.options.out / "record.json").write_text(json.dumps(record | {"readings": self.readings}))
        return summary


def control_time_ns(process):
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        if (thread / "comm").read_text() == "tw-control\n":
            return int((thread / "schedstat").read_text().split()[0])
    sys.exit(f"{process.args} has no control thread")


def idle(mesh, options):
    began = time.monotonic_ns()
    before = {relay: control_time_ns(process) for relay, process in mesh.processes.items()}
    time.sleep(options.seconds)
    span = time.monotonic_ns() - began
    summary = {"listed_percent": [], "joined_percent": []}
    for relay, process in mesh.processes.items():
        percent = round(100 * (control_time_ns(process) - before[relay]) / span, 2)
        summary["listed_percent" if relay in mesh.listed else "joined_percent"].append(percent)
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trial", choices=["upheaval", "idle"])
    parser.add_argument("--program", default="tidewater")
    parser.add_argument("--hosts", default="127.0.0.1", help="every machine's, with commas between")
    parser.add_argument("--machine", type=int, default=0, help="this one's place among them")
    parser.add_argument("--port", type=int, default=7000, help="the first; each relay has two")
    parser.add_argument("--start-at", type=int, required=True, help="Unix time; the mesh forms until then")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--relays", type=int, default=1000)
    parser.add_argument("--sites", type=int, default=48)
    parser.add_argument("--emptied", type=int, default=30)
    parser.add_argument("--backends", type=int, default=8, help="each has one match at a time")
    parser.add_argument("--game", type=Path, help="a module, in place of the bundled game")
    parser.add_argument("--players", type=int, default=1, help="in each match")
    parser.add_argument("--player", type=shlex.split, help="a command that plays $TICKET, such as 'lantern-client bot'")
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--data", type=Path, required=True, help="a new folder for the disks")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for logs and readings")
    options = parser.parse_args()

    mesh = Mesh(options)
    try:
        gap_s = max(0, options.start_at - time.time()) / 3 / len(mesh.ours)
        for relay in mesh.ours:
            mesh.start(relay)
            time.sleep(gap_s)
        sleep_until(options.start_at - 3)
        summary = {"before": mesh.survey()}
        sleep_until(options.start_at)
        summary |= Upheaval(mesh, options).run() if options.trial == "upheaval" else idle(mesh, options)
        summary["after"] = mesh.survey()
        summary["exited"] = [relay for relay, process in mesh.processes.items() if process.poll() is not None]
        sleep_until(options.start_at + 1.5 * options.seconds)  # Other machines may still be reading.
    finally:
        mesh.kill(mesh.ours)
    print(json.dumps(summary))
    return 0 if summary.get("held", True) and not summary["exited"] else 1


if __name__ == "__main__":
    sys.exit(main())
