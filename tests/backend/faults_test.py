"""Orders, the feed and retention, while real relays are killed, stopped and emptied."""

import json
import secrets
import signal

from mesh import MeshTest, eventually


def id_of(match):
    return match.rsplit("/", 1)[1]


class Creations(MeshTest):
    def test_a_repeat_gets_the_same_match_after_a_failover_and_an_emptied_disk(self):
        lobby = {"players": [{"rtt_ms": {"london": 5}}]}
        request = lobby | {"creation_id": "lobby \"7\""}
        first = self.ok("POST", "/v1/matches", request)

        def expect_the_first(again):
            self.assertEqual((again["match"], again["seed"]), (first["match"], first["seed"]))

        authority = first["seats"][0]["site"]
        self.kill(authority)
        expect_the_first(self.ok("POST", "/v1/matches", request))
        self.empty_disk(authority)
        self.kill(*self.relays)
        self.start(*self.sites)
        (self.folder / "lobby.json").write_text(json.dumps(lobby, indent=2))
        printed = self.tidewater("match", "create", "lobby.json", "--creation-id", request["creation_id"])
        expect_the_first(json.loads(printed))
        self.assertEqual(self.refusal("POST", "/v1/matches", request | {"record": True}), "creation_id_reused")
        others = eventually(lambda: self.call("paris", "POST", "/v1/matches", request, "matchmake")[1].get("match"))
        self.assertNotEqual(others, first["match"])


class LimitedTokens(MeshTest):
    sites = ("london", "paris", "oslo")

    def answer(self, token, method, target, request=None):
        def attempt():
            status, reply = self.call(secrets.choice([*self.relays]), method, target, request, token)
            return None if status in (0, 401, 409, 503, 504) else (status, reply)

        return eventually(attempt)

    def test_only_its_own_games_token_steers_a_match_through_a_failover(self):
        for name, game in ("ours", "skyline-brawl"), ("theirs", "chess"):
            self.tokens[name] = secrets.token_hex()
            entry = f'name = "{name}"\nscope = "matchmake"\ngames = ["{game}"]\ntoken = "{self.tokens[name]}"\n'
            self.file.write_text(self.file.read_text() + "[[tokens]]\n" + entry)
        self.signal_all()
        lobby = {"players": [{"rtt_ms": {"london": 5}}]}
        self.assertEqual(self.answer("theirs", "POST", "/v1/matches", lobby)[0], 400)
        match = "/v1/matches/" + self.answer("ours", "POST", "/v1/matches", lobby)[1]["match"]
        self.kill(self.authority(match))
        self.assertEqual(self.answer("theirs", "POST", match + "/end")[0], 404)
        self.assertEqual(self.answer("ours", "POST", match + "/reissue", {"order_id": "a", "player": 0})[0], 200)
        self.assertLess(self.answer("ours", "POST", match + "/end")[0], 300)
        self.assertEqual(self.answer("ours", "GET", match + "/result")[0], 200)
        self.assertEqual(self.answer("theirs", "GET", match + "/result")[0], 404)
        eventually(lambda: any("reference" in ending for ending in self.answer("ours", "GET", "/v1/endings")[1]["endings"]))
        fed = self.answer("theirs", "GET", "/v1/endings")[1]["endings"]
        self.assertEqual(fed, [])


class Orders(MeshTest):
    def test_a_repeat_gets_the_same_answer_from_a_successor_and_from_the_result(self):
        match = self.create()
        order = {"order_id": "swap", "player": 1, "name": "cy"}
        tick = self.ok("POST", match + "/replace", order)["tick"]
        for _ in range(2):
            self.kill(self.authority(match))
            self.assertEqual(self.ok("POST", match + "/replace", order)["tick"], tick)
        printed = self.tidewater("match", "replace", id_of(match), "1", "--name", "cy", "--order-id", "swap")
        self.assertEqual(json.loads(printed)["tick"], tick)
        self.tidewater("match", "kick", id_of(match), "0")

        result = self.finish(match)
        self.assertEqual([former["replaced_at_tick"] for former in result["former_players"]], [tick])
        self.assertTrue(result["players"][0]["kicked"])
        change = next(change for change in result["authority_changes"] if change["cause"] == "failover")
        explanation = self.ok("GET", match + "/explanation")
        self.assertRegex(" ".join(explanation["summary"]), rf"After tick {change['after_tick']}, \w+-1 (crashed|fell silent)")
        self.assertEqual(self.ok("POST", match + "/replace", order), {**json.loads(printed), "ticket": None})

    def test_a_fill_keeps_its_place_through_a_failover_and_an_unfilled_one_is_in_no_result(self):
        players = [{"name": "ada", "rtt_ms": {"london": 5}}, {"open": True}, {"open": True, "team": 1}]
        match = self.create(players=players, record=True, empty_timeout_s=600)
        flags = ("--team", "1", "--name", "bob", "--rtt", "paris=9,rome=20.5", "--order-id", "bob")
        first = json.loads(self.tidewater("match", "fill", *flags, id_of(match)))
        self.kill(self.authority(match))
        order = {"order_id": "bob", "team": 1, "name": "bob", "rtt_ms": {"paris": 11}}
        self.assertEqual(self.ok("POST", match + "/fill", order)["tick"], first["tick"])
        self.assertEqual(self.refusal("POST", match + "/fill", order | {"order_id": "cy"}), "no_open_place")
        self.assertEqual(self.refusal("POST", match + "/kick", {"order_id": "kick", "player": 1}), "no_such_player")
        self.assertEqual([player["open"] for player in self.ok("GET", match)["players"]], [False, True, False])

        result = self.finish(match)
        held = [(player["player"], player["name"], player["since_tick"]) for player in result["players"]]
        self.assertEqual(held, [(0, "ada", 0), (2, "bob", first["tick"])])
        self.assertEqual(result["former_players"], [])
        self.assertEqual(self.ok("POST", match + "/fill", order), first | {"ticket": None})
        recording = self.tidewater("match", "recording", id_of(match), "--wait").strip()
        self.assertEqual(json.loads(self.tidewater("replay", recording))["result"], result)

    def test_an_order_that_cannot_commit_has_an_unknown_outcome(self):
        match = self.create()
        authority = self.authority(match)
        order = {"order_id": "swap", "player": 0}
        self.signal_all(signal.SIGSTOP, but=authority)
        status, _ = self.call(authority, "POST", match + "/replace", order)
        self.signal_all(signal.SIGCONT)
        self.assertEqual(status, 504)
        self.ok("POST", match + "/replace", order)
        self.assertEqual(len(self.finish(match)["former_players"]), 1)


class Endings(MeshTest):
    def follow_until(self, wanted):
        """As an operator would, with the cursor in a file."""
        seen = {}

        def read():
            for line in self.tidewater("endings", "--cursor-file", "cursor").splitlines():
                ending = json.loads(line)
                seen[ending["match"]] = ending["reason"]
            return wanted.items() <= seen.items()

        eventually(read)

    def finish_some(self):
        return {self.finish(self.create())["match"]: "ended_by_backend" for _ in range(3)}

    def test_none_is_missed_as_each_site_in_turn_dies_and_loses_its_disk(self):
        self.follow_until(self.finish_some())
        for site in self.sites:
            unread = self.finish_some()
            self.kill(site)
            self.empty_disk(site)
            self.follow_until(unread | self.finish_some())
            self.start(site)

    def test_a_match_that_died_with_every_relay_is_reported(self):
        self.follow_until(self.finish_some())
        unread = self.finish_some()
        lost = self.create()
        self.kill(*self.sites)
        self.start(*self.sites)
        self.follow_until(unread | {id_of(lost): "presumed_lost"})
        self.assertEqual(self.refusal("GET", lost + "/result"), "presumed_lost")


class TwoSites(MeshTest):
    sites = ("london", "paris")

    def test_nothing_is_saved_while_one_is_away_and_nothing_is_lost_if_it_was_only_stopped(self):
        match = self.create()
        authority = self.authority(match)
        self.signal_all(signal.SIGSTOP, but=authority)
        self.call(authority, "POST", match + "/end")
        status, _ = self.call(authority, "GET", match + "/result")
        self.signal_all(signal.SIGCONT)
        self.assertIn(status, (409, 503))
        self.assertEqual(self.finish(match)["reason"], "ended_by_backend")


class Retention(MeshTest):
    sites = ("london", "paris", "oslo")

    def test_an_expired_result_says_so_and_stays_expired(self):
        match = self.create()
        self.finish(match)
        self.file.write_text("retention_days = 0.00001\n" + self.file.read_text())
        self.signal_all()
        eventually(lambda: self.insist("GET", match + "/result")[0] == 410)
        for site in self.sites:
            self.kill(site)
            self.empty_disk(site)
            self.start(site)
            eventually(lambda: self.call(site, "GET", "/v1/status")[1]["results"]["caught_up"])
            self.assertEqual(self.refusal("GET", match + "/result"), "result_expired")
        self.assertEqual(self.ok("GET", match)["state"], "result_expired")
