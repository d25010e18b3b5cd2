"""From a game that breaks or diverges on real relays, to the call or the bytes at fault."""

import json
import re

from mesh import MeshTest, eventually


class Tracing(MeshTest):
    sites = ("london", "paris", "oslo")

    def counts(self, metric):
        """By game, over all relays."""
        counts = {}
        for site in self.relays:
            text = self.call(site, "GET", "/metrics")[1].decode()
            for game, count in re.findall(rf'^tidewater_{metric}_total{{game="(.+)",version="\w{{32}}"}} (\d+)', text, re.M):
                counts[game] = counts.get(game, 0) + int(count)
        return counts

    def test_a_fault_is_counted_against_its_build_and_replays(self):
        self.host_vandal()
        match = self.create(game="vandal", setup="crash 20", record=True).rsplit("/", 1)[1]
        recording = self.tidewater("match", "recording", match, "--wait").strip()
        self.assertFalse(json.loads(self.tidewater("replay", recording))["fault"]["run"])
        report = json.loads(self.tidewater("replay", recording, "--fault"))
        cause = report["result"]["outcome"]["error"]
        self.assertEqual(report["fault"], {"run": True, "recurred": True, "tick": 20, "error": cause})
        for metric in "game_faults", "matches_ended":
            eventually(lambda: self.counts(metric)["vandal"] > 0)
            self.assertEqual(self.counts(metric)["skyline-brawl"], 0)

    def test_both_states_of_a_divergence_can_be_had_once_the_match_is_over(self):
        self.host_vandal()
        match = self.diverge()
        match_id = match.rsplit("/", 1)[1]
        result = self.finish(match)
        self.assertLessEqual(result["started_at_s"], result["ended_at_s"])
        if result["diverged"]:
            diverged = eventually(lambda: self.counts("matches_diverged")["vandal"])
            self.assertLessEqual(diverged, self.counts("matches_ended")["vandal"])

        report = json.loads(self.tidewater("match", "states", match_id))
        right, wrong = ((self.folder / report[f"{seat}_file"]).read_bytes() for seat in ("authority", "standby"))
        self.assertEqual((len(right), len(wrong)), (self.vandal_state_bytes,) * 2)
        offsets = [at for at, pair in enumerate(zip(right, wrong)) if pair[0] != pair[1]]
        self.assertLessEqual({*offsets}, {*range(48, 56)}, "the word to which it adds the time")
        self.assertEqual(report["bytes_that_differ"], len(offsets))
        self.assertEqual(report["first_differences"][0]["offset"], offsets[0])

    def test_any_relay_says_what_anothers_drain_waits_for(self):
        self.create(sites=["oslo"], empty_timeout_s=600)
        self.ok("POST", "/v1/relays/oslo-1/drain")
        eventually(lambda: "1 matches to end" in self.call("paris", "GET", "/v1/relays/oslo-1")[1].get("drain_waits_for", ""))
