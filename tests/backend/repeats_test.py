"""A repeat gets the first call's answer, whatever has become of the mesh file since."""

import os
import secrets
from unittest import mock

import contract
from mesh import MeshTest, eventually

ADA = {"name": "ada", "rtt_ms": {"london": 5}}


class Repeats(MeshTest):
    def reload(self, text):
        def status(site):
            return eventually(lambda: (reply := self.call(site, "GET", "/v1/status"))[0] == 200 and reply[1])

        before = {site: status(site)["mesh_file"] for site in self.relays}
        self.file.write_text(text)
        self.signal_all()
        for site in self.relays:
            eventually(lambda: (now := status(site))["mesh_file"] != before[site] or now["reload_refusal"])
            self.assertEqual(status(site)["reload_refusal"], "")

    def post(self, target, request, token="matchmake"):
        def attempt():
            status, reply = self.call(secrets.choice([*self.relays]), "POST", target, request, token)
            return 0 < status < 500 and reply

        return eventually(attempt)

    def assert_same(self, first, again):
        self.assertNotIn("error", first)
        for key in "error", "match", "seed", "game", "far_flung", "worst_rtt_ms", "tick", "player":
            self.assertEqual(again.get(key), first.get(key))

    def test_a_site_that_has_gone_refuses_only_new_requests(self):
        swiss = {"rtt_ms": {"bern": 5}}
        lobby = {"creation_id": "a", "sites": [*self.sites], "players": [swiss, {"open": True}], "empty_timeout_s": 600}
        match = "/v1/matches/" + self.post("/v1/matches", lobby)["match"]
        calls = [
            ("/v1/matches", "creation_id", lobby),
            (match + "/fill", "order_id", swiss | {"order_id": "b"}),
            (match + "/replace", "order_id", swiss | {"order_id": "c", "player": 0}),
        ]
        firsts = [self.post(target, request) for target, _, request in calls]
        self.kill("bern")
        self.reload("[[".join(entry for entry in self.file.read_text().split("[[") if "bern" not in entry))
        for first, (target, key, request) in zip(firsts, calls):
            with self.subTest(target):
                self.assert_same(first, self.post(target, request))
                self.assertEqual(self.post(target, request | {key: "new"})["error"]["code"], "invalid_request")
        self.assertIn("match", self.post("/v1/matches", {"creation_id": "new", "players": [ADA]}))
        self.assertIn("tick", self.post(match + "/replace", {"order_id": "new", "player": 0}))
        for change in lambda: self.kill("london"), lambda: self.finish(match):
            change()
            for first, (target, _, request) in zip(firsts, calls):
                self.assert_same(first, self.post(target, request))

    def test_a_creation_keeps_its_game_and_is_shown_only_to_a_token_for_that_game(self):
        lobbies = [{"creation_id": "a", "players": [ADA]}, {"creation_id": "b", "game": "skyline-brawl", "players": [ADA]}]
        firsts = [self.post("/v1/matches", lobby) for lobby in lobbies]
        for first in firsts:
            self.finish("/v1/matches/" + first["match"])
        self.reload(self.file.read_text() + f'[[games]]\npath = "{os.environ["VANDAL"]}"\noptions = "20000"\n')
        for first, lobby in zip(firsts, lobbies):
            with self.subTest(lobby):
                self.assert_same(first, self.post("/v1/matches", lobby))
        self.reload(self.file.read_text().replace('scope = "matchmake"', 'scope = "matchmake"\ngames = ["vandal"]'))
        for lobby in lobbies:
            self.assertEqual(self.post("/v1/matches", lobby).get("error", {}).get("code"), "creation_id_reused")

    def test_nulls_and_the_spelling_of_numbers_do_not_count(self):
        plain = {"players": [ADA]}
        ornate = {"seed": None, "players": [{"name": "ada", "team": None, "rtt_ms": {"london": 5.0}}]}
        # The OpenAPI document's schemas describe a body with its nulls left out.
        check = contract.check
        self.enterContext(mock.patch("contract.check", lambda operation, _, *reply: check(operation, plain, *reply)))
        for name, bodies in ("a", (plain, ornate)), ("b", (ornate, plain)):
            self.assert_same(*(self.post("/v1/matches", body | {"creation_id": name}) for body in bodies))
        other = {"creation_id": "a", "players": [ADA | {"rtt_ms": {"london": 5.5}}]}
        self.assertEqual(self.post("/v1/matches", other)["error"]["code"], "creation_id_reused")

    def test_both_values_of_a_token_share_its_ids(self):
        lobby = {"creation_id": "a", "players": [ADA]}
        first = self.post("/v1/matches", lobby)
        text, old = self.file.read_text(), self.tokens["matchmake"]
        new = self.tokens["new"] = secrets.token_hex()
        self.reload(text.replace(old, f'{old}"\nother_token = "{new}'))
        for token in "matchmake", "new":
            self.assert_same(first, self.post("/v1/matches", lobby, token))
        self.reload(text.replace(old, new))
        self.assert_same(first, self.post("/v1/matches", lobby, "new"))
        self.assertEqual(self.post("/v1/matches", lobby)["error"]["code"], "unauthorized")
