"""The two questions that a gather puts to the nodes through the tree, and how their answers merge."""

from __future__ import annotations

from typing import Any, ClassVar

from msgspec import Struct

from livesteer.model.errors import BadRequest
from livesteer.model.params import check
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, View
from livesteer.views.common import FIELD, REGION, plan_region
from livesteer.wire import bulk, tree

PIN, KEEP = "livesteer.views.gather:PinView", "livesteer.views.gather:KeepView"
LATE_STEPS = 2  # for which the budget may keep a renewal waiting
_PIN_S = 1e-3


class Offer(Struct, frozen=True, array_like=True):
    """A node's answer: its portion, or else the steps at which it has the field pinned already, or neither yet."""

    portion: bulk.Portion | None
    pinned: list[tree.Mark] = []
    lacking_bytes: int = 0  # of the buffers that its ranks will use in place of pinned ones


class KeepView(View):
    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return [offer for partial in partials for offer in partial]


class PinView(KeepView):
    params: ClassVar = {"field": FIELD, "region": REGION}

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        if spec.kind == "parameters":
            raise BadRequest(f"{spec.name} has no fields to gather; ask for its values")
        checked = args | check(spec, self.params, {name: args[name] for name in self.params})
        if spec.kind == "points":
            return Plan(checked, cost_s=_PIN_S)
        plan = plan_region(spec, checked, nodes, _PIN_S)
        # Covers describe the newest step, so they say nothing about who holds an earlier one.
        return Plan(plan.args, None if args["join"] else plan.cover, None, plan.cost_s)
