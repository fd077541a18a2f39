"""A query as the gateway holds it, from its arrival to its one response."""

from __future__ import annotations

from collections.abc import Hashable
from operator import attrgetter
from typing import Any

from msgspec import Struct, field

from livesteer.budget.scheduler import Job
from livesteer.budget.window import Window
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tally
from livesteer.model.catalogue import check_key
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan
from livesteer.views import batch as batches
from livesteer.views.common import condition
from livesteer.wire import api, codec, tree

_ASKED = attrgetter("object", "view", "args")
_LIGHT_WEIGHT_MAX = 32  # A dearer expression could hold a rank up, so an agent's thread works it out.
_LARGE_BYTES, _PLAIN_BYTES = 1 << 20, 256


class NotReady(Exception):
    """A view is still making its plan, in a thread."""


class Item(Struct, eq=False, gc=False):
    """One view of one object. Items of one `kind` cost alike, for what their plans guess."""

    spec: ObjectSpec
    key: str
    path: str
    kind: Hashable
    plan: Plan  # of this round
    derives: bool = False  # it calls the simulation's function for a derived field
    number: int = 0


class Bill(Struct, eq=False, gc=False):
    """What one try of a query holds, and what it has been seen to cost."""

    job: Job
    guessed_bytes: float = 0.0
    likely_bytes: float = 0.0  # as learned from others of its kind
    is_open: bool = False  # from when it is let in, until it lands or is stranded
    sent: bool = False
    share: tuple[Window, Hashable, float] | None = None  # a window, its user there, and how much of it
    costs_s: dict[int, float] = {}  # by question, on the busiest node
    landed_bytes: int = 0
    is_whole: bool = False  # all nodes' costs are in
    is_settled: bool = False  # the scheduler has been told of those


_NO_BILL = Bill(Job("", None, None, 0.0))


class Flight(Struct, eq=False, gc=False):
    """All of its items are asked in one batch, and so answered from one step."""

    caller: Caller
    request: api.Query | api.QueryAll
    respond: Respond
    arrived_at: float
    deadline: float
    path: str | None  # of a view that isn't declared, for the gateway's own use
    items: list[Item] = []
    name: bytes = b""  # equal for equal queries
    stock: bool = True  # its views can share a batch, and ranks can answer them
    slow: bool = False  # it may take too long for an agent's event loop, so it has a batch and a thread to itself
    opaque: bool = False  # its plans can't tell what it costs
    needs_frame: bool = False
    followers: list[Flight] = []  # equal queries that will get the same answer
    tally: Tally | None = None
    tries: int = 0
    let_in_at: float = 0.0  # from the queue, the last time
    held_up: bool = False  # it has started again long after that, so it gives way to new queries
    rounds: int = 0
    losses: int = 0  # of frames
    pin: int = tree.UNPINNED  # what those have shown that it needs
    lost_serial: int = 0  # the newest frame that won't do
    absent: int = 0  # the ranks that an earlier round went ahead without
    bill: Bill = field(default_factory=lambda: _NO_BILL)  # of this try
    reserved_bytes: int = 0  # for its reply
    work_s: float = 0.0  # its weight when it was let in

    @property
    def reply_bytes(self) -> int:
        return sum([item.plan.reply_bytes for item in self.items])

    @property
    def is_large(self) -> bool:
        return self.reply_bytes > _LARGE_BYTES

    def plan(self, run_state: RunState, nodes: int, can_wait: bool = False) -> None:
        """Check it against the declarations as they are now. Raises BadRequest, or whatever a view's `plan` does."""
        request: Any = self.request
        questions = (request,) if type(request) is api.Query else request.questions
        items, size, stock, opaque = [], 0, True, False
        name = b"" if self.path else codec.encode([run_state.undefinings, *map(_ASKED, questions)])
        wordiness = (len(name) // (_PLAIN_BYTES * len(questions) or 1)).bit_length()  # as by a polygon's corners
        for question in questions:
            spec, key, path, view = run_state.find_view(question.object, question.view, self.path)
            if question.key != key:
                check_key(question.key, key)
            if view.plans_slowly and can_wait and not view.is_ready(spec, question.args, nodes):
                self.items = []
                raise NotReady
            plan = view.among(spec, view.plan(spec, args := question.args, nodes), run_state.everyone.bit_count())
            size += plan.reply_bytes
            # A field's function is the simulation's own code, and so is its own view: no plan knows what they cost.
            if not view.in_ranks:
                items.append(Item(spec, key, path, (key, path, self.caller.user), plan))
                stock, self.needs_frame, self.slow = False, True, True
                continue
            read, region = plan.args.get("field"), args.get("region")
            derived, weight = _reads(spec, plan.args)
            # A stock view's cost also depends on these, which its plan may not allow for.
            options = bool(args.get("where")), region if type(region) is str else type(region)
            named = read if type(read) is str and read in spec.fields else None
            kind: Any = key, path, named, int(weight).bit_length(), wordiness, options, derived
            if weight > _LIGHT_WEIGHT_MAX:
                opaque = self.needs_frame = self.slow = True
            items.append(Item(spec, key, path, kind, plan, bool(derived)))
            opaque = opaque or bool(derived) or (spec.traits.spatial and not spec.traits.boxes)
            # Only a mesh's reductions call that function on a few values at a time.
            if derived and (not spec.traits.boxes or plan.reply_bytes > _LARGE_BYTES):
                self.slow = True
        self.items, self.stock, self.rounds, self.absent, self.name = items, stock, 0, 0, name
        self.opaque = opaque or not stock
        if size > batches.QUERY_BYTES_MAX:
            raise BadRequest(batches.too_large(size, batches.QUERY_BYTES_MAX))

    def accepts(self, attempt: int, mark: tree.Mark, is_last: bool) -> bool:
        """Whether its client may be shown this step. `is_last` says that the run has ended there."""
        seen, step = self.request.seen, mark.step
        if attempt < seen.attempt or mark.index < seen.index:
            return False
        return (step >= seen.step or attempt > seen.attempt > 0) and (step >= self.request.step_min or is_last)


def _reads(spec: ObjectSpec, args: dict[str, Any]) -> tuple[tuple[str, ...], float]:
    """The fields that a stock view gets from the simulation's functions, and the weight of its expressions."""
    read, listed, where = args.get("field"), args.get("fields", ()), args.get("where")
    if listed == () and not where:
        formula = resolve(spec, read) if type(read) is str else None
        return (formula.calls, formula.weight) if formula else ((), 1.0)
    texts = [read, *(spec.fields if listed is None else listed)]
    formulas = [resolve(spec, it) for it in texts if type(it) is str and it.strip()]
    if type(where) is str and (tested := condition(spec, where)):
        formulas.append(tested)
    return tuple([name for it in formulas for name in it.calls]), sum([it.weight for it in formulas if it.program], 1.0)
