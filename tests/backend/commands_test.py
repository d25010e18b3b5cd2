"""How the commands and a relay's process end, when something else has stopped."""

import contextlib
import os
import signal
import subprocess

from known_bug import known_bug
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
        with known_bug("F53"):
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
        with known_bug("F54"):
            self.assertEqual(status, 0)

    def test_a_command_that_begins_in_an_outage_rides_it_out(self):
        self.kill("oslo")
        endings = self.spawn("endings", "--relay", "oslo-1", stdout=subprocess.DEVNULL)
        status_within(endings, 10)
        self.start("oslo")
        status = status_within(endings, 60)
        with known_bug("F56"):
            self.assertEqual(status, 0)
