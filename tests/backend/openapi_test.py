"""The server and docs/openapi.yaml agree, both ways."""

import os
import re
import subprocess

import jsonschema

import contract
from mesh import MeshTest

SCOPES = [None, "read", "matchmake", "operate"]


def broken_copies(request, schema):
    """Each with one thing that the schema forbids."""
    yield request | {"surprise": 1}
    for key in schema.get("required", []):
        yield {name: value for name, value in request.items() if name != key}
    for key, rule in schema["properties"].items():
        yield request | {key: {"of the wrong": "type"}}
        if "maxLength" in rule:
            yield request | {key: "x" * (rule["maxLength"] + 1)}
        if "maximum" in rule:
            yield request | {key: rule["maximum"] + 1}
        if "minItems" in rule:
            yield request | {key: []}


class OpenApi(MeshTest):
    def test_the_routes_are_the_documents(self):
        served = subprocess.check_output([os.environ["LIST_ROUTES"]], text=True)
        served = {tuple(re.sub(r"/[A-Z]+", "/*", line).split()) for line in served.splitlines()}
        documented = {
            (method, re.sub(r"\{\w+\}", "*", path), operation.get("x-scope", "none"))
            + tuple(parameter["name"] for parameter in operation.get("parameters", []))
            for (method, path), operation in contract.OPERATIONS.items()
        }
        self.assertEqual(served, documented)
        for schema in contract.resolved(contract.DOCUMENT["components"]["schemas"]).values():
            jsonschema.Draft202012Validator.check_schema(schema)

    def test_each_call_needs_its_scope(self):
        for (method, path), operation in contract.OPERATIONS.items():
            for scope in SCOPES[: SCOPES.index(operation.get("x-scope"))]:
                status, _ = self.call("london", method, path.format(match="0" * 32, relay="paris-1"), scope=scope)
                self.assertEqual(status, 403 if scope else 401, path)

    def test_what_a_schema_forbids_is_refused(self):
        match = self.create()
        about_player = {"order_id": "a", "player": 0}
        requests = {
            "/v1/matches": {"players": [{"rtt_ms": {"london": 5}}]},
            match + "/fill": {"order_id": "a", "rtt_ms": {"london": 5}},
            match + "/kick": about_player,
            match + "/reissue": about_player,
            match + "/replace": about_player,
            match + "/spectator-tickets": {},
            match + "/command": {"order_id": "a", "command": "hello"},
        }
        for path, request in requests.items():
            schema = contract.validator(contract.operation_of("POST", path)["requestBody"]["content"]).schema
            for broken in broken_copies(request, schema):
                self.assertEqual(self.refusal("POST", path, broken), "invalid_request", broken)
            self.assertEqual(self.refusal("POST", path, {"order_id": "x" * 300_000}), "too_large")
        for query in ("cursor=abc", "cursor=" + self.ok("GET", "/v1/endings")["next_cursor"][:-2], "limit=1001"):
            self.assertEqual(self.refusal("GET", "/v1/endings?" + query), "invalid_request")

    def test_every_call_answers_as_documented(self):
        match = self.create(reference="lobby", seed=2**64 - 1, sites=["paris", "oslo", "rome"], pin="oslo", record=True)
        self.assertEqual({seat["site"] for seat in self.ok("GET", match)["seats"]}, {"paris", "oslo", "rome"})
        self.ok("POST", match + "/command", {"order_id": "1", "command_base64": "AAEC"})
        watching = self.ok("POST", match + "/spectator-tickets", {"count": 3, "delay_s": 30, "team": 0})
        self.assertEqual(len(set(watching["tickets"])), 3)
        self.assertEqual(self.refusal("POST", match + "/spectator-tickets", {"player": 2}), "no_such_player")
        self.assertEqual(self.refusal("POST", match + "/spectator-tickets", {"player": 0, "team": 0}), "invalid_request")
        self.ok("POST", match + "/reissue", {"order_id": "2", "player": 0})
        self.ok("POST", match + "/replace", {"order_id": "3", "player": 1, "name": "cy", "setup": ""})
        self.ok("POST", match + "/kick", {"order_id": "4", "player": 0})
        self.assertEqual(self.refusal("POST", match + "/kick", {"order_id": "4", "player": 1}), "order_id_reused")
        self.assertEqual(self.refusal("POST", match + "/kick", {"order_id": "5", "player": 2}), "no_such_player")
        self.assertNotEqual(self.call("london", "GET", match + "/result")[0], 200)

        result = self.finish(match)
        self.assertEqual([player["name"] for player in self.ok("GET", match + "/explanation")["players"]], ["ada", "bob", "cy"])
        self.assertIn('Player 1 "cy": unknown\n  It never joined.', self.tidewater("match", "explain", match.rsplit("/", 1)[1]))
        self.assertEqual([(player["name"], player["kicked"]) for player in result["players"]], [("ada", True), ("cy", False)])
        self.assertEqual([former["name"] for former in result["former_players"]], ["bob"])
        self.assertEqual(self.refusal("POST", match + "/kick", {"order_id": "6", "player": 1}), "match_over")
        self.assertEqual(self.refusal("POST", match + "/spectator-tickets"), "match_over")
        self.assertEqual(self.refusal("GET", "/v1/matches/" + "0" * 32), "no_such_match")
        self.assertEqual(self.refusal("GET", "/v1/relays/atlantis"), "no_such_relay")

        roomy = self.create(pin="oslo", players=[{"rtt_ms": {"oslo": 5}}, {"open": True}], empty_timeout_s=600)
        self.ok("POST", roomy + "/fill", {"order_id": "1", "rtt_ms": {"oslo": 5}})
        for path in (match + "/recording", "/v1/endings", "/v1/activity", "/v1/relays/oslo-1", "/metrics", "/healthz", "/readyz"):
            self.ok("GET", path)
        self.host_vandal()
        self.diverge()
        self.call("oslo", "GET", "/v1/activity")
        self.ok("POST", "/v1/ping-tickets")
        self.call("london", "POST", "/v1/relays/bern-1/drain")
        self.call("rome", "POST", "/v1/drain")
        self.assertEqual(self.succeeded, {operation["operationId"] for operation in contract.OPERATIONS.values()})
