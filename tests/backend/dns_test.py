"""Relays that know each other by name. The test runs again in namespaces of its own, where it is the name server."""

import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time

from mesh import MeshTest

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]
KIND_A = 1


class Dns(MeshTest):
    sites = ("london", "paris")
    is_apart = "TIDEWATER_TEST_IS_APART" in os.environ

    def setUp(self):
        if self.is_apart:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            super().setUp()
        elif subprocess.run([*UNSHARE, "mount", "--bind", __file__, "/etc/resolv.conf"]).returncode != 0:
            self.skipTest("it needs namespaces")

    def answer_questions(self, server):
        while True:
            query, asker = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            kind = int.from_bytes(question[-4:-2], "big")
            if kind == KIND_A and self.failing:
                self.failures += 1
                flags, records = 0x8182, []  # SERVFAIL
            else:
                ip = socket.inet_aton(self.host) if kind == KIND_A else socket.inet_pton(socket.AF_INET6, "fd00::1")
                flags, records = 0x8180, [struct.pack("!3HIH", 0xC00C, kind, 1, 1, len(ip)) + ip]
            header = query[:2] + struct.pack("!5H", flags, 1, len(records), 0, 0)
            server.sendto(b"".join([header, question, *records]), asker)

    def test_a_failure_of_only_the_ipv4_look_up_keeps_the_last_address(self):
        if not self.is_apart:
            command = [*UNSHARE, sys.executable, "-B", "-m", "unittest", self.id()]
            subprocess.run(command, env={**os.environ, "TIDEWATER_TEST_IS_APART": ""}, check=True)
            return
        self.failing, self.failures = False, 0
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind(("127.0.0.1", 53))
        threading.Thread(target=self.answer_questions, args=[server], daemon=True).start()
        (self.folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", self.folder / "resolv.conf", "/etc/resolv.conf"], check=True)
        self.kill(*self.sites)
        named = rf'address = "relays.test:\1"\nbind = "{self.host}:\1"'
        self.file.write_text(re.sub(r'^address = ".*:(\d+)"', named, self.file.read_text(), flags=re.M))
        self.start(*self.sites)

        self.failing = True
        deadline = time.monotonic() + 20
        while (heard := self.peers_up("london")) != {"london"} and time.monotonic() < deadline:
            time.sleep(0.05)
        self.assertGreater(self.failures, 0)
        self.assertIn("london", heard)
        self.assertIn("paris", heard)
