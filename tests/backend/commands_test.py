"""How the commands and a relay's process end, when something else has stopped."""

import contextlib
import http.server
import json
import os
import signal
import subprocess
import threading

from mesh import MeshTest, eventually


def status_within(process, seconds):
    """None if it still runs."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(seconds)


class Commands(MeshTest):
    sites = ("london", "paris", "oslo")

    def spawn(self, *arguments, **streams):
        command = ["setpriv", "--pdeathsig", "KILL", os.environ["TIDEWATER"], *arguments]
        process = self.enterContext(subprocess.Popen(command, cwd=self.folder, text=True, **streams))
        self.addCleanup(process.kill)
        return process

    def test_waiting_for_a_drain_does_not_succeed_if_the_relay_is_killed_with_a_match_in_hand(self):
        authority = self.authority(self.create())
        self.signal_all(signal.SIGSTOP, but=authority)
        drain = self.spawn("drain", "--relay", f"{authority}-1", "--wait", stdout=subprocess.PIPE)
        self.assertIn("is handing over", drain.stdout.readline())
        self.kill(authority)
        status = status_within(drain, 10)
        self.assertNotEqual(status, 0)

    def test_a_drained_relay_exits_though_nobody_reads_its_log(self):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, bytes(4096))
        os.set_blocking(writer, True)
        self.kill("oslo")
        relay = self.spawn("relay", "--name", "oslo-1", stderr=writer)
        eventually(lambda: self.peers_up("oslo") == {*self.sites})
        relay.terminate()
        eventually(lambda: self.call("oslo", "GET", "/healthz")[0] == 0)
        status = status_within(relay, 5)
        self.assertEqual(status, 0)

    def test_a_command_that_begins_in_an_outage_rides_it_out(self):
        self.kill("oslo")
        endings = self.spawn("endings", "--relay", "oslo-1", stdout=subprocess.DEVNULL)
        status_within(endings, 10)
        self.start("oslo")
        status = status_within(endings, 60)
        self.assertEqual(status, 0)

    def test_an_order_whose_reply_a_proxy_loses_is_repeated_or_can_be(self):
        mesh = self
        lost = []

        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                reply = json.dumps(mesh.ok("POST", self.path, order)).encode()
                if not lost:
                    lost.append(order)
                    return self.send_error(502)
                self.send_response(200)
                self.send_header("Content-Length", len(reply))
                self.end_headers()
                self.wfile.write(reply)

        proxy = self.enterContext(http.server.HTTPServer((self.host, 0), Proxy))
        threading.Thread(target=proxy.serve_forever).start()
        self.addCleanup(proxy.shutdown)
        match = self.create().rsplit("/", 1)[1]
        api = f"http://{self.host}:{proxy.server_port}"
        command = self.spawn("match", "replace", match, "1", "--name", "cy", "--api", api, stderr=subprocess.PIPE)
        complaint = command.communicate()[1]
        self.assertEqual(len(lost), 1, complaint)
        self.assertTrue(command.returncode == 0 or lost[0]["order_id"] in complaint, complaint)
