"""The two questions that a gather puts to the nodes through the tree, and how their answers merge."""

from __future__ import annotations

from typing import Any, ClassVar

from msgspec import Struct

from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve, stored_inputs
from livesteer.model.params import check, offer
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import check_alike
from livesteer.model.view import Plan, View
from livesteer.views.common import FIELD, REGION, cover_of
from livesteer.wire import bulk, tree

PIN, KEEP = "livesteer.views.gather:PinView", "livesteer.views.gather:KeepView"
LATE_STEPS = 2  # for which the budget may keep a renewal waiting
FIELDS_MAX = 8  # of stored ones, each of which costs the ranks a buffer while it is pinned
_PIN_S = 1e-3


class Offer(Struct, frozen=True, array_like=True):
    """A node's answer: its portion, or else the steps at which it has the field pinned already, or neither yet."""

    portion: bulk.Portion | None
    pinned: list[tree.Mark] = []
    lacking_bytes: int = 0  # of the buffers that its ranks will use in place of pinned ones


def coarse_level(spec: ObjectSpec, max_level: int | None) -> int | None:
    """A gather's `max_level`, or None if it leaves nothing out."""
    if max_level is not None and max_level < 0:
        raise BadRequest(f"max_level must be 0 or more, not {max_level}")
    return None if max_level is None or max_level >= spec.levels - 1 else max_level


class KeepView(View):
    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return [offer for partial in partials for offer in partial]


class PinView(KeepView):
    params: ClassVar = {"region": REGION}

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        if not spec.traits.spatial:
            raise BadRequest(f"{spec.name} has no fields to gather; ask for its values")
        fields = args["fields"]
        if not fields or len(set(fields)) < len(fields):
            raise BadRequest(f"name each field to gather once; {offer('fields', spec.fields)}")
        for field in fields:
            check(spec, {"field": FIELD}, {"field": field})
        if (stored := len(stored_inputs(spec, fields))) > FIELDS_MAX:
            raise BadRequest(f"this gather reads {stored} stored fields, and the limit is {FIELDS_MAX}")
        checked = args | check(spec, self.params, {"region": args["region"]})
        checked["sources"] = [resolve(spec, field).source for field in fields]
        del checked["max_level"], checked["box_bytes_max"]
        max_level = coarse_level(spec, args["max_level"])
        if not spec.traits.boxes:
            return Plan(checked, cost_s=_PIN_S)
        check_alike(spec, stored_inputs(spec, fields))
        if stagger := resolve(spec, fields[0]).placed:
            checked["stagger"] = stagger
        if max_level is not None and stagger and not spec.nested:
            raise BadRequest(f"{fields[0]} is staggered, so a patch can't be coarsened alone; leave out max_level")
        if max_level is not None or args["box_bytes_max"]:
            checked["boxes"] = {"max_level": max_level, "box_bytes_max": args["box_bytes_max"]}
        # Covers describe the newest step, so they say nothing about who holds an earlier one.
        # A coarse cell's centre may be on a node that has no fine cell in the region.
        is_anywhere = args["join"] or max_level is not None
        return Plan(checked, None if is_anywhere else cover_of(spec, checked["region"]), None, _PIN_S)
