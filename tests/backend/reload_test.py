"""A reload never ends a relay."""

import os
import pathlib
import shutil
import subprocess

from mesh import MeshTest, eventually


class Reload(MeshTest):
    sites = ("london",)

    def test_a_relay_that_may_start_no_thread_refuses_and_later_reloads(self):
        # Root is exempt from the limit, so the relay runs as somebody else, from a copy that they can read.
        self.kill("london")
        self.empty_disk("london")
        program = pathlib.Path(os.environ["TIDEWATER"])
        for part in ("bin/tidewater", "lib/skyline_brawl.so"):
            (self.folder / part).parent.mkdir()
            shutil.copy(program.parent.parent / part, self.folder / part)
        become = ["setpriv", "--pdeathsig", "KILL"]
        if os.getuid() == 0:
            subprocess.run(["chown", "-R", "65534:65534", self.folder], check=True)
            become += ["--reuid=65534", "--regid=65534", "--clear-groups"]
        relay = subprocess.Popen([*become, "bin/tidewater", "relay", "--name", "london-1"], cwd=self.folder)
        self.relays["london"] = relay

        def status_after(reloads):
            self.assertIsNone(relay.poll(), "the relay has ended")
            code, status = self.call("london", "GET", "/v1/status")
            return code == 200 and status["reloads"] == reloads and status

        def prlimit(*words):
            return subprocess.check_output([*become, "prlimit", f"--pid={relay.pid}", *words], text=True).strip()

        eventually(lambda: status_after(0))
        usual = prlimit("--nproc", "--output=SOFT", "--noheadings")
        prlimit("--nproc=1:")
        self.signal_all()
        self.assertIn("cannot start a thread", eventually(lambda: status_after(1))["reload_refusal"])
        prlimit(f"--nproc={usual}:")
        self.signal_all()
        self.assertEqual(eventually(lambda: status_after(2))["reload_refusal"], "")
