"""A query as the gateway holds it, from its arrival to its one response.

A query is always in one `State`, which says what it waits for and so who holds it. Most take the straight way:

    NEW -> BOARDING -> SENT -> LANDED -> DONE

`queries` decides the moves up to BOARDING, and `flights` those from there on. All go through `Flight.enter`, and
`TRANSITIONS` lists them. Two rules follow from that table:

1. Nothing leaves DONE, so a query has one response.
2. A query that has boarded can get back to the start only through RETURNED. There it drops its plans, and with them
   all that its earlier rounds found. It keeps only what the try has taught it about where to ask.
"""

from __future__ import annotations

import logging
import math
from collections.abc import Hashable
from enum import IntEnum, auto
from operator import attrgetter
from typing import Any

from msgspec import Struct, field

from livesteer.budget.scheduler import Job
from livesteer.budget.window import Window
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.planning import NotReady, Planner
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
_LIGHT_WEIGHT_MAX = 32  # A costlier expression could hold a rank up, so an agent's thread works it out.
_LARGE_BYTES = 1 << 20  # A reply of more than this is large.
_PLAIN_BYTES = 256  # An ordinary question is encoded in less than this.
_LONG_WORDINESS, _LONG_BYTES = 3, 16 << 10  # Arguments are long from 1 KiB for each question, or from so much in all.
logger = logging.getLogger(__name__)


class State(IntEnum):
    NEW = auto()
    PLANNING = auto()  # A view is making the query's plan in a thread, or it waits for its turn at the `Planner`.
    PARKED = auto()  # There is no step yet that its client may be shown.
    QUEUED = auto()  # It is in its connection's line, until `admission` has room for it.
    BOARDING = auto()  # It has been let in, and waits for the next batch of its lane.
    FOLLOWING = auto()  # It will get the answer of an equal query, its leader.
    SENT = auto()  # It has gone down the tree, and its tally collects the answers.
    STRANDED = auto()  # It still collects them, but from nodes or ranks that are held up, so it has given up its room.
    LANDED = auto()  # It has left its batch, to reply, go another round or start again.
    RETURNED = auto()  # It starts again.
    DONE = auto()


NEW, PLANNING, PARKED, QUEUED, BOARDING, FOLLOWING, SENT, STRANDED, LANDED, RETURNED, DONE = State
_PLACED = {PLANNING, PARKED, QUEUED, BOARDING, DONE}
TRANSITIONS: dict[State, set[State]] = {
    NEW: _PLACED,
    PLANNING: _PLACED,
    PARKED: _PLACED | {RETURNED},  # It returns if one of its objects has been declared anew.
    QUEUED: _PLACED,
    BOARDING: {SENT, STRANDED, FOLLOWING, RETURNED, DONE},  # It fails if a further round's plan can't be encoded.
    FOLLOWING: {DONE, RETURNED},
    SENT: {LANDED, STRANDED},
    STRANDED: {LANDED},
    LANDED: {DONE, BOARDING, RETURNED},  # It boards again for a further round.
    RETURNED: _PLACED,
    DONE: set(),
}


class Item(Struct, eq=False, gc=False):
    """One view of one object. Items of one `kind` cost alike, for what their plans guess."""

    spec: ObjectSpec
    key: str
    path: str
    kind: Hashable
    plan: Plan  # Each round has its own.
    derives: bool = False  # True if it calls the simulation's function for a derived field.
    number: int = 0


class Bill(Struct, eq=False, gc=False):
    """What one try of a query holds, and what it has been seen to cost."""

    job: Job
    guessed_bytes: float = 0.0
    likely_bytes: float = 0.0  # Earlier answers of its kind suggest this size.
    is_open: bool = False  # True while the scheduler counts the job as running.
    share: tuple[Window, Hashable, float] | None = None  # This is a window, the user there, and how much it holds.
    costs_s: dict[int, float] = {}  # Each question took so long on its busiest node.
    landed_bytes: int = 0
    is_whole: bool = False  # True if all nodes' costs are in.
    is_settled: bool = False  # True if the scheduler has been told of the costs so far.


_NO_BILL = Bill(Job("", None, None, 0.0))


class Flight(Struct, eq=False, gc=False):
    """All of its items are asked in one batch, and so answered from one step."""

    caller: Caller
    request: api.Query | api.QueryAll
    respond: Respond
    arrived_at: float
    deadline: float
    path: str | None  # This names a view that isn't declared, for the gateway's own use.
    first_asked_at: float = math.inf  # If it repeats an earlier query, a lasting frame from that one's time will do.
    state: State = NEW

    # What `plan` has made of the request.
    items: list[Item] = []
    name: bytes = b""  # Equal queries have equal names.
    fields: list[str] = []  # It may read these stored fields, which are named as `object.field`.
    builtin: bool = True  # True if its views can share a batch, and ranks can answer them.
    opaque: bool = False  # True if its plans can't tell what it costs.

    # What belongs to this try.
    bill: Bill = field(default_factory=lambda: _NO_BILL)
    let_in_at: float = 0.0
    work_s: float = 0.0  # This was its weight when it was let in.
    reserved_bytes: int = 0  # So much of the gateway's memory is kept for its reply.
    followers: list[Flight] = []
    tally: Tally | None = None  # It has one while it is SENT or STRANDED.
    rounds: int = 0
    absent: int = 0  # An earlier round went ahead without these ranks.

    # What its plans and earlier tries have taught it.
    tries: int = 0
    held_up: bool = False  # True if it started again long after it was let in. Then it gives way to new queries.
    slow: bool = False  # True if it may hold up an agent's event loop. Then it has a batch and a thread to itself.
    needs_frame: bool = False
    awaits_turn: bool = False  # True from when the `Planner` is asked until it has given all of the plans.
    losses: int = 0  # So many frames have vanished under it.
    lost_serial: int = 0  # This is the newest frame that won't do.
    pin: int = tree.UNPINNED  # The agents must hold its frame in this way.

    def enter(self, state: State) -> None:
        """A move that the table lacks is a bug. It is logged and made anyway, so the client still gets a response."""
        if state not in TRANSITIONS[self.state]:
            logger.error("a query went from %s to %s", self.state.name, state.name, stack_info=True)
        self.state = state
        if state is RETURNED:
            self.items = []
            self.rounds = self.absent = 0

    def learn_from(self, leader: Flight) -> None:
        """Take over what a leader's try has taught it. Otherwise its followers would each learn the same in turn."""
        self.slow |= leader.slow
        self.needs_frame |= leader.needs_frame
        self.losses = max(self.losses, leader.losses)
        self.lost_serial = max(self.lost_serial, leader.lost_serial)
        self.pin = max(self.pin, leader.pin)

    @property
    def reply_bytes(self) -> int:
        return sum([item.plan.reply_bytes for item in self.items])

    @property
    def is_large(self) -> bool:
        return self.reply_bytes > _LARGE_BYTES

    def plan(self, run_state: RunState, nodes: int, planner: Planner, can_wait: bool = False) -> None:
        """Check it against the declarations as they are now. Raises NotReady, BadRequest, or what a view does."""
        if self.awaits_turn:
            planner.check_turn(self.caller.user)
        request: Any = self.request
        questions = (request,) if type(request) is api.Query else request.questions
        items: list[Item] = []
        fields: list[str] = []
        size = 0
        builtin = True
        opaque = False
        name = b"" if self.path else codec.encode([run_state.undefinings, *map(_ASKED, questions)])
        # Long arguments, such as a polygon's corners, make a query costlier.
        wordiness = (len(name) // (_PLAIN_BYTES * len(questions) or 1)).bit_length()
        is_long = self.awaits_turn = wordiness >= _LONG_WORDINESS or len(name) > _LONG_BYTES
        for question in questions:
            spec, key, path, view = run_state.find_view(question.object, question.view, self.path)
            if question.key != key:
                check_key(question.key, key)
            if view.plans_slowly and can_wait and not view.is_ready(spec, question.args, nodes):
                self.items = []
                raise NotReady
            args = question.args
            if is_long and not (items or view.in_ranks):
                planner.check_turn(self.caller.user)
            plan = (
                planner.plan(self.caller.user, spec, path, view, args, nodes)
                if is_long
                else view.plan(spec, args, nodes)
            )
            plan = view.among(spec, plan, run_state.everyone.bit_count())
            size += plan.reply_bytes
            # A field's function is the simulation's own code, and so is its own view: no plan knows what they cost.
            if not view.in_ranks:
                items.append(Item(spec, key, path, (key, path, self.caller.user), plan))
                if not self.path:
                    fields += [f"{spec.name}.{name}" for name, it in spec.fields.items() if not it.derive]
                builtin = False
                self.needs_frame = self.slow = True
                continue
            read = plan.args.get("field")
            region = args.get("region")
            stored, derived, weight = _reads(spec, plan.args)
            fields += [f"{spec.name}.{name}" for name in stored]
            # A built-in view's cost also depends on these, which its plan may not allow for.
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
        self.items = items
        self.fields = fields
        self.awaits_turn = False
        self.name = name
        self.builtin = builtin
        self.opaque = opaque or not builtin
        if size > batches.QUERY_BYTES_MAX:
            raise BadRequest(batches.too_large(size, batches.QUERY_BYTES_MAX))

    def accepts(self, attempt: int, mark: tree.Mark, is_last: bool) -> bool:
        """Whether its client may be shown this step. `is_last` says that the run has ended there."""
        seen = self.request.seen
        step = mark.step
        if attempt < seen.attempt or mark.index < seen.index:
            return False
        return (step >= seen.step or attempt > seen.attempt > 0) and (step >= self.request.step_min or is_last)


def _reads(spec: ObjectSpec, args: dict[str, Any]) -> tuple[tuple[str, ...], tuple[str, ...], float]:
    """A built-in view's stored fields, those that the simulation's functions derive, and its expressions' weight."""
    read = args.get("field")
    listed = args.get("fields", ())
    where = args.get("where")
    if listed == () and not where:
        formula = resolve(spec, read) if type(read) is str else None
        return (formula.stored, formula.calls, formula.weight) if formula else ((), (), 1.0)
    texts = [read, *(spec.fields if listed is None else listed)]
    formulas = [resolve(spec, it) for it in texts if type(it) is str and it.strip()]
    if type(where) is str and (tested := condition(spec, where)):
        formulas.append(tested)
    stored = tuple([name for it in formulas for name in it.stored])
    return (
        stored,
        tuple([name for it in formulas for name in it.calls]),
        sum([it.weight for it in formulas if it.program], 1.0),
    )
