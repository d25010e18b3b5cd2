"""A relay's default data folder follows its name."""

import os
import subprocess

from mesh import MeshTest, eventually


class Renaming(MeshTest):
    sites = ("london", "paris", "oslo")

    def test_relays_that_are_all_renamed_deny_no_saved_result(self):
        match = self.create()
        self.finish(match)
        self.kill(*self.sites)
        text = self.file.read_text()
        for site in self.sites:
            self.assertIn(f"{site}-1", text)
            text = text.replace(f"{site}-1", f"{site}-2")
        self.file.write_text(text)
        for site in self.sites:
            command = ["setpriv", "--pdeathsig", "KILL", os.environ["TIDEWATER"], "relay", "--name", f"{site}-2"]
            self.relays[site] = subprocess.Popen(command, cwd=self.folder)

        def outcome():
            if self.relays["oslo"].poll() is not None:
                return "it refuses to start"
            status, _ = self.call("oslo", "GET", match + "/result")
            return status not in (0, 503) and status

        self.assertIn(eventually(outcome), (200, "it refuses to start"))
