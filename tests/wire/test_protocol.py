"""Parts with one protocol number trust each other, so the number must rise with what they exchange."""

from __future__ import annotations

import enum
import hashlib
import importlib
import json
import pkgutil
import struct
from pathlib import Path
from typing import Any

import msgspec
from msgspec import inspect

from livesteer import frames, wire
from livesteer.model.catalogue import query_key
from livesteer.model.release import PROTOCOL, Release
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api, codec, tree

PINNED = Path(__file__).with_name("protocols.json")
SHARED_MEMORY = ("board", "control", "head", "mailbox", "outbox", "receipts", "persistent")


def shape(kind: Any, seen: dict[str, Any]) -> Any:
    """All of a type that decides its bytes. Each struct is described once, in `seen`."""
    if isinstance(kind, inspect.StructType):
        if (name := f"{kind.cls.__module__}.{kind.cls.__name__}") not in seen:
            seen[name] = None
            fields = [(it.encode_name, it.required, shape(it.type, seen)) for it in kind.fields]
            seen[name] = [kind.tag, kind.array_like, fields]
        return name
    if isinstance(kind, inspect.UnionType):
        return sorted([shape(it, seen) for it in kind.types], key=str)
    if isinstance(kind, inspect.Type):
        parts = [getattr(kind, it, None) for it in ("type", "item_type", "key_type", "value_type", "cls", "values")]
        return [type(kind).__name__, *(shape(it, seen) for it in (*parts, *getattr(kind, "item_types", ())) if it)]
    if isinstance(kind, enum.EnumType):
        return [it.value for it in kind]
    return getattr(kind, "__name__", None) or sorted(map(str, kind))


def fingerprint() -> str:
    """Of every struct that the wire or shared memory carries, and of the places of shared memory's words."""
    names = [f"{wire.__name__}.{it.name}" for it in pkgutil.iter_modules(wire.__path__)]
    seen: dict[str, Any] = {}
    for module in map(importlib.import_module, [*names, *(f"{frames.__name__}.{it}" for it in SHARED_MEMORY)]):
        for name, value in vars(module).items():
            if isinstance(value, type) and issubclass(value, msgspec.Struct) and value.__module__ == module.__name__:
                shape(inspect.type_info(value), seen)
            elif isinstance(value, struct.Struct):
                seen[f"{module.__name__}.{name}"] = value.format
            elif type(value) is int and name.isupper() and module.__name__.startswith(frames.__name__):
                seen[f"{module.__name__}.{name}"] = value
    seen["query_key"] = query_key(ObjectSpec("water", "parameters"))  # A change to it once hid a node's objects.
    return hashlib.sha256(json.dumps(seen, sort_keys=True).encode()).hexdigest()[:16]


def test_the_protocols_number_rises_when_a_message_changes():
    found = fingerprint()
    assert json.loads(PINNED.read_text()).get(str(PROTOCOL)) == found, (
        f"A message or shared memory has changed. Raise PROTOCOL in model/release.py, and add it to {PINNED.name} "
        f"with {found}. Never change a row that is there."
    )


def test_the_fingerprint_sees_a_new_field(monkeypatch):
    before = fingerprint()
    longer = msgspec.defstruct("Stamp", [("more", int, 0)], bases=(tree.Stamp,), module=tree.__name__)
    monkeypatch.setattr(tree, "Stamp", longer)
    assert fingerprint() != before


def test_what_names_a_release_is_the_same_in_every_release():
    release = Release(7, "9.0")
    assert codec.decode(codec.encode(tree.Hello("n", False, 7, "9.0")))[:5] == ["Hello", "n", False, 7, "9.0"]
    assert codec.decode(codec.encode(tree.Call(release))) == ["Call", [7, "9.0"]]
    assert codec.decode(codec.encode(tree.Denied("why", True))) == ["Denied", "why", True]
    assert codec.decode(codec.encode(api.Login(0, "t", release)))["release"] == [7, "9.0"]
