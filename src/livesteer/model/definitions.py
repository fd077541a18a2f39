"""Definitions: fields that clients name. Each is an order that holds its whole program, so it rests on no other.

Only gateways read them. There they are among an object's fields, and reach the nodes as any expression does.
"""

from __future__ import annotations

from collections.abc import Iterable

from msgspec.structs import replace

from livesteer.model.entries import DEFINE, Command
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import program_of
from livesteer.model.monitors import Monitor
from livesteer.model.spec import Field, ObjectSpec

UNIT_CHARS_MAX = 100


def define(spec: ObjectSpec, name: str, expression: str, unit: str) -> Command:
    """Raises BadRequest."""
    if not spec.traits.spatial:
        raise BadRequest(f"{spec.name} is a {spec.traits.noun}, and has no fields")
    if "`" in name:
        raise BadRequest("a definition's name can't have a backquote, since no expression could use it")
    if len(unit) > UNIT_CHARS_MAX or not unit.isprintable():
        raise BadRequest(f"a unit is at most {UNIT_CHARS_MAX} printable characters")
    args = {"name": name, "object": spec.name, "expression": expression, "unit": unit}
    return Command("", DEFINE, args | {"program": program_of(spec, expression)})


def with_definitions(spec: ObjectSpec, definitions: Iterable[Monitor]) -> ObjectSpec:
    """With these in place of any that it had. A field that the solver has declared since keeps its name."""
    fields = {name: field for name, field in spec.fields.items() if name not in spec.defined}
    own = [it for it in definitions if it.object == spec.name and it.name not in fields and spec.traits.spatial]
    if not (own or spec.defined):
        return spec
    for it in own:
        text = it.args["expression"]
        doc = f"{text}, as defined by {it.command.user}."
        fields[it.name] = Field(it.args["unit"], writable=False, derive=text, doc=doc)
    return replace(spec, fields=fields, defined={it.name: bytes(it.args["program"]) for it in own})
