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

    def attempt(self, *words, **options):
        command = [os.environ["TIDEWATER"], *words]
        return subprocess.run(command, cwd=self.folder, capture_output=True, input=b"{}", **options)

    def serve(self, *replies):
        """Returns the URL of a server that gives these statuses and bodies in turn, and then the last for ever."""
        left = list(replies)

        class Script(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body = left.pop(0) if len(left) > 1 else left[0]
                reply = json.dumps({"error": {"code": body, "message": body}} if isinstance(body, str) else body).encode()
                self.send_response(status)
                self.send_header("Content-Length", len(reply))
                self.end_headers()
                self.wfile.write(reply)

            do_POST = do_GET

        server = self.enterContext(http.server.HTTPServer((self.host, 0), Script))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"http://{self.host}:{server.server_port}"

    def test_what_is_typed_beats_the_environment(self):
        (self.folder / "draft.toml").write_text("not TOML")
        match = self.create().rsplit("/", 1)[1]
        for words in ["status"], ["match", "show", match], ["endings"]:
            for exported, typed, status in ("draft.toml", "mesh.toml", 0), ("mesh.toml", "draft.toml", 1), ("draft.toml", None, 1):
                environment = {**os.environ, "TIDEWATER_MESH": exported, "TIDEWATER_RELAY": "oslo-1"}
                run = self.attempt(*words, *(["--mesh", typed] if typed else []), env=environment)
                self.assertEqual(b"draft.toml" in run.stderr, status == 1, (words, exported, typed, run.stderr))

    def test_words_are_taken_as_written_or_refused(self):
        players = [{"rtt_ms": {"oslo": 5}}] * 8 + [{"open": True, "team": team} for team in (0, 1)]
        match = self.create(players=players).rsplit("/", 1)[1]
        fill = ["fill", match, "--rtt", "oslo=5"]
        refused = [[*fill, option, ""] for option in ("--team", "--player", "--order-id", "--api", "--relay")]
        refused += [[*fill, option, b"caf\xe9"] for option in ("--name", "--order-id")]
        refused += [["create", "-", "--creation-id", word] for word in ("", b"caf\xe9")]
        refused += [["kick", match, word] for word in ("0x1", "1e0", "", str(2**64 + 1))]
        for words in refused:
            with self.subTest(words):
                self.assertEqual(self.attempt("match", *words).returncode, 2)
        self.assertEqual(json.loads(self.tidewater("match", *fill, "--name=", "--team=1"))["player"], 9)
        self.assertIn(b"no_such_player", self.attempt("match", "kick", match, "010").stderr)
        self.assertEqual(json.loads(self.tidewater("match", "kick", match, "09"))["player"], 9)

    def test_an_order_in_doubt_rides_out_a_rotation_or_names_its_id(self):
        order = ["match", "command", "0" * 32, "pay", "--api"]
        rotated = self.attempt(*order, self.serve((504, "outcome_unknown"), (401, "unauthorized"), (200, {"tick": 1})))
        denied = self.attempt(*order, self.serve((504, "outcome_unknown"), (403, "forbidden")))
        settled = self.attempt(*order, self.serve((504, "outcome_unknown"), (409, "match_over")))
        self.assertEqual(rotated.returncode, 0, rotated.stderr)
        self.assertIn(b"--order-id", denied.stderr)
        self.assertNotIn(b"--order-id", settled.stderr)

    def test_waiting_for_a_drain_takes_the_word_of_a_proxy_that_the_relay_is_gone(self):
        status = {"relay": "oslo-1", "run": "1", "leading": 0, "drained": False, "drain_waits_for": ""}
        api = self.serve((200, status), (202, {}), (504, None), (200, {**status, "drained": True}), (502, None))
        drain = self.attempt("drain", "--wait", "--api", api)
        self.assertEqual(drain.returncode, 0, drain.stderr)

    def test_endings_keeps_its_cursor_if_its_output_is_closed(self):
        self.finish(self.create())
        eventually(lambda: self.tidewater("endings"))
        command = ["sh", "-c", '"$TIDEWATER" endings --cursor-file cursor >&-']
        self.assertEqual(subprocess.run(command, cwd=self.folder).returncode, 1)
        self.assertFalse((self.folder / "cursor").exists())
