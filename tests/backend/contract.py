"""Holds an exchange with a relay to docs/openapi.yaml."""

import pathlib
import re

import jsonschema
import yaml

DOCUMENT = yaml.safe_load((pathlib.Path(__file__).parents[2] / "docs/openapi.yaml").read_text())


def resolved(node):
    """With references filled in, and objects closed: a reply may gain keys only if the document does."""
    if isinstance(node, list):
        return [resolved(item) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, section, kind, name = node["$ref"].split("/")
        return resolved(DOCUMENT[section][kind][name])
    closed = {"additionalProperties": False} if node.get("type") == "object" else {}
    return closed | {key: resolved(value) for key, value in node.items()}


OPERATIONS = {
    (method.upper(), path): operation
    for path, item in resolved(DOCUMENT["paths"]).items()
    for method, operation in item.items()
    if method != "parameters"
}


def operation_of(method, target):
    for (its_method, path), operation in OPERATIONS.items():
        if its_method == method and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", path), target.split("?")[0]):
            return operation
    raise AssertionError(f"the document has no {method} {target}")


def validator(content):
    return jsonschema.Draft202012Validator(content["application/json"]["schema"])


def check(operation, request, status, content_type, reply):
    name = operation["operationId"]
    response = operation["responses"].get(str(status))
    assert response, f"{name} answered {status}: {reply}"
    assert content_type in response["content"], f"{name} answered with {content_type}"
    if content_type == "application/json":
        validator(response["content"]).validate(reply)
    if status >= 400:
        assert reply["error"]["code"] in response["x-codes"], f"{name} answered {status}: {reply}"
    elif "requestBody" in operation and (request is not None or operation["requestBody"].get("required")):
        validator(operation["requestBody"]["content"]).validate(request)
