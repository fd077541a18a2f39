"""A query as the gateway holds it, from its arrival to its one response."""

from __future__ import annotations

from msgspec import Struct

from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tally
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, load_view
from livesteer.wire import api, codec, tree


class Item(Struct, eq=False, gc=False):
    """One view of one object. Items of one `kind` cost alike, for what their plans guess."""

    spec: ObjectSpec
    key: str
    path: str
    kind: object
    plan: Plan  # of this round
    number: int = 0


class Flight(Struct, eq=False):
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
    needs_frame: bool = False
    followers: list[Flight] = []  # equal queries that will get the same answer
    tally: Tally | None = None
    tries: int = 0
    rounds: int = 0
    losses: int = 0  # of frames
    lost_serial: int = 0  # the newest frame that won't do
    absent: int = 0  # the ranks that an earlier round went ahead without
    # What it holds, from when it leaves the queue: memory for its reply, a share of the window, and credit.
    reserved_bytes: int = 0
    share: float = 0.0
    cost_s: float = 0.0
    sent: bool = False  # so that credit has been spent
    part: int = 0  # of the window
    work_s: float = 0.0  # as estimated then

    def plan(self, run_state: RunState, nodes: int) -> None:
        """Check it against the declarations as they are now. Raises BadRequest, or whatever a view's `plan` does."""
        request, items, stock = self.request, [], True
        questions = request.questions if isinstance(request, api.QueryAll) else (request,)
        for question in questions:
            spec = run_state.spec(question.object)
            if not self.path and question.view not in spec.views:
                raise BadRequest(f"{spec.name} has no view {question.view[:100]!r}; it has {', '.join(spec.views)}")
            path = self.path or spec.views[question.view].path
            view = load_view(path)
            plan = view.plan(spec, question.args, nodes)
            # A derived field is the simulation's own code, and so is its own view: no plan knows what they cost.
            field = plan.args.get("field")
            kind = (path, field if isinstance(field, str) else None) if view.in_ranks else (path, self.caller.user)
            items.append(Item(spec, run_state.keys[spec.name], path, kind, plan))
            stock &= view.in_ranks
        self.items, self.stock, self.rounds, self.absent = items, stock, 0, 0
        self.needs_frame |= not stock
        self.name = b"" if self.path else codec.encode([(it.object, it.view, it.args) for it in questions])

    def accepts(self, attempt: int, mark: tree.Mark, is_last: bool) -> bool:
        """Whether its client may be shown this step. `is_last` says that the run has ended there."""
        seen = self.request.seen
        if attempt < seen.attempt or mark.index < seen.index:
            return False
        return attempt > seen.attempt > 0 or (
            mark.step >= seen.step and (mark.step >= self.request.step_min or is_last)
        )
