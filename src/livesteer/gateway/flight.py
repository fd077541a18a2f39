"""A query as the gateway holds it, and the ways in which it can end."""

from __future__ import annotations

import logging
from collections import Counter
from dataclasses import dataclass, field

from livesteer.gateway.caller import Caller, Respond
from livesteer.model.errors import BadRequest, SteeringError
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, blame
from livesteer.tree.tally import Tally
from livesteer.wire import api, tree

Key = tuple[str, str, bytes]  # object, view and encoded arguments
CUT_OFF = "this gateway can reach none of the run's nodes"
_NO_MARK = tree.Mark(0, -1, 0.0, 0)
logger = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class Waiter:
    caller: Caller
    query: api.Query
    respond: Respond
    deadline: float
    path: str | None  # of a view that isn't declared, for the gateway's own use


@dataclass(slots=True, eq=False)
class Flight:
    """One question for the tree. Its first waiter pays, and others may join it."""

    key: Key
    spec: ObjectSpec
    path: str
    first_plan: Plan
    waiters: list[Waiter]
    kind: str = ""  # flights of one kind cost alike, for what their plans guess
    plan: Plan = field(init=False)  # of this round
    tally: Tally | None = None
    mark: tree.Mark = _NO_MARK
    attempt: int = 0
    epoch: int = 0
    tries: int = 0
    frames: int = 0  # that it has tried
    rounds: int = 0
    absent: int = 0  # the ranks that an earlier round went ahead without
    pin: bool = False
    held_up: bool = False  # it has waited for a quiet node since its launch
    doubted: bool = False  # an answer has been held back for that, which happens once at most
    launched_at: float = 0.0
    cost_s: float = 0.0  # of this round
    slot_s: float = 0.0  # the size of its place in the window, while it has one
    slot_bytes: float = 0.0  # and the answer that is expected there
    held_bytes: int = 0  # of the parts that it keeps while it is stranded

    def is_pressed(self, now: float) -> bool:
        """Whether any of its queries has used half of its timeout."""
        return any(it.deadline - now <= it.query.timeout_s / 2 for it in self.waiters)


def kind_of(spec: ObjectSpec, path: str, plan: Plan) -> str:
    """A view of a derived field runs the simulation's own function too, at a cost that no plan knows."""
    name = plan.args.get("field")
    derive = spec.fields[name].derive if isinstance(name, str) and name in spec.fields else None
    return f"{path} {derive}" if derive else path


def fail(waiters: list[Waiter], error: BaseException, counters: Counter[str]) -> None:
    if not isinstance(error, SteeringError):
        logger.warning("a view raised in the gateway", exc_info=error)
        error = BadRequest(blame("the view raised in the gateway", error))
    counters[f"queries_{error.code}"] += len(waiters)
    for waiter in waiters:
        waiter.respond(api.Failure.of(waiter.query.id, error))
