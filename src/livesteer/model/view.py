"""Views: questions that are answered where the data is, and merged on the way up."""

from __future__ import annotations

from copy import copy
from functools import cache
from pkgutil import resolve_name
from typing import Any, ClassVar

from msgspec import Struct
from msgspec.structs import replace

from livesteer.model import crs, outlines
from livesteer.model.errors import BadRequest, Overloaded, SteeringError
from livesteer.model.outlines import is_nested
from livesteer.model.params import bind, check
from livesteer.model.spec import ObjectSpec, Param

# A view is the simulation's own code, and must not end the role that runs it. Rust's panics are no Exceptions.
SHORT_OF_MEMORY = "since the job is too near its memory limit"
VIEW_ERRORS = BaseException
KNOWN = "finer levels are known"  # in the arguments of a plan from `View.in_one_round`
_GUESS = "guess of the finer levels"  # no parameter has such a name
_GLOBE = "ellipsoid of the mesh"


class Abort(BaseException):
    """Raised while reading pieces, to give up a whole batch. It passes through views that catch Exception."""


class TooSlow(Abort):
    """The batch would hold up an agent's event loop, so it is to be asked again in a thread."""


class TooSoon(Overloaded):
    """Raised by `conclude` if this step can give no answer, but one that follows will."""


class Plan(Struct, frozen=True):
    """A checked query, as a gateway sends it down."""

    args: dict[str, Any]  # in wire form; all that `answer`, `merge` and `finish` are given
    cover: int | None = None  # the cover tiles that can contribute; None asks every node
    needed: int | None = None  # once areas add up to this, the answer is whole whoever else is silent
    cost_s: float = 2e-4  # a rough guess at the CPU time on the busiest node
    reply_bytes: int = 1 << 16  # an upper estimate of the reply's size, which a gateway reserves


class Again(Struct, frozen=True):
    """Returned by `finish` to ask all nodes once more, with other arguments."""

    plan: Plan


Result = dict[str, Any] | Again


class View:
    """Subclass this with `params`, `evaluate` and `merge`, and name the class by import path.

    Agents run `evaluate` on the pieces of all their ranks at one step, stations and gateways run `merge`, and the
    gateway runs `finish`. A partial answer may be made of numbers, text, lists, dicts and NumPy arrays; tuples
    arrive as lists. None means that a node has nothing to add, and is never passed to `merge`.
    """

    params: ClassVar[dict[str, Param]] = {}
    in_ranks: ClassVar[bool] = False  # whether ranks may answer it from their live arrays, as they may built-in views
    plans_slowly: ClassVar[bool] = False  # If so, a gateway holds a query back until the view `is_ready` for it.

    def is_ready(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> bool:
        """Whether `plan` would be quick now. If not, this sees that it soon will be."""
        return True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        """Check a client's arguments against `params`, or raise BadRequest."""
        return Plan(check(spec, self.params, args))

    def among(self, spec: ObjectSpec, plan: Plan, ranks: int) -> Plan:
        """The plan for a run in which so many ranks may each answer, before anything merges what they send."""
        return plan

    def in_one_round(self, spec: ObjectSpec, plan: Plan, covering: bytes) -> Plan:
        """The plan for a record, which can have no second round. `covering` is the outline of any finer levels."""
        return plan

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        """A node's partial answer, and the area that it accounts for towards `Plan.needed`."""
        return self.evaluate(pieces, bind(pieces.spec, self.params, args)), 0

    def evaluate(self, pieces: Any, args: dict[str, Any]) -> Any:
        """A node's partial answer. Here a region in `args` is a Region, and a point a Point."""
        raise NotImplementedError

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        """Combine one or more partial answers into one. Order and grouping are arbitrary."""
        raise NotImplementedError

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Result:
        """Make the reply from any number of partial answers: a dict with `value`, and whatever else helps."""
        return {"value": self.merge(partials, args) if partials else None}

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        """As `finish`, for views that must know `silent`: the cover of the nodes that have not answered."""
        return self.finish(spec, partials, args, whole)


class _Uncovered(View):
    """Gives a simulation's own view masks without the cells that finer levels cover: see `outlines`.

    On a nested mesh a partial answer is the node's outline, and the view's own partial answer once there is a guess.
    """

    def __init__(self, view: View) -> None:
        self.params, self.__doc__, self._view = view.params, view.__doc__, view  # type: ignore[misc]

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        plan = self._view.plan(spec, args, nodes)
        return _guessing(plan, None) if is_nested(spec) else plan

    def in_one_round(self, spec: ObjectSpec, plan: Plan, covering: bytes) -> Plan:
        return (
            replace(plan, args=plan.args | {_GUESS: {"covering": covering}, KNOWN: True}) if is_nested(spec) else plan
        )

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        if _GUESS not in args:
            return self._view.answer(pieces, args)
        partial = None
        if guess := args[_GUESS]:
            pieces = copy(pieces)
            pieces.finer = guess["covering"]
            partial, _ = self._view.answer(pieces, args["own"])
        return [outlines.of_layouts(pieces.grid, pieces.layouts), partial], 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        if _GUESS not in args:
            return self._view.merge(partials, args)
        own = [partial for _, partial in partials if partial is not None]
        return [b"".join([outline for outline, _ in partials]), self._view.merge(own, args["own"]) if own else None]

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        if _GUESS not in args:
            return self._view.finish(spec, partials, args, whole)
        boxes = [outline for outline, _ in partials]
        if KNOWN not in args and (guess := outlines.revise(spec, args[_GUESS], boxes, silent)):
            return Again(_guessing(Plan(args["own"]), guess))
        result = self._view.finish(
            spec, [partial for _, partial in partials if partial is not None], args["own"], whole
        )
        return Again(_guessing(result.plan, args[_GUESS])) if isinstance(result, Again) else result


class _OnGlobe(View):
    """Gives a simulation's own view true areas on a mesh in degrees. Only a gateway can look up the ellipsoid."""

    def __init__(self, view: View) -> None:
        self.params, self.__doc__, self._view = view.params, view.__doc__, view  # type: ignore[misc]

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        return _with_globe(spec, self._view.plan(spec, args, nodes))

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        if _GLOBE in args:
            pieces = copy(pieces)
            pieces.globe = args[_GLOBE]
        return self._view.answer(pieces, _without_globe(args))

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return self._view.merge(partials, _without_globe(args))

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Result:
        result = self._view.finish(spec, partials, _without_globe(args), whole)
        return Again(_with_globe(spec, result.plan)) if isinstance(result, Again) else result


def _with_globe(spec: ObjectSpec, plan: Plan) -> Plan:
    globe = crs.globe_of(spec) if spec.traits.boxes else None
    return replace(plan, args={"own": plan.args, _GLOBE: tuple(globe)}) if globe else plan


def _without_globe(args: dict[str, Any]) -> dict[str, Any]:
    return args["own"] if _GLOBE in args else args


def _guessing(plan: Plan, guess: outlines.Guess | None) -> Plan:
    args = {"own": plan.args, _GUESS: guess}
    return Plan(args, None, None, plan.cost_s, plan.reply_bytes)


@cache
def load_view(path: str) -> View:
    """The view at an import path. Paths come from the simulation's declarations, never from clients."""
    view = resolve_name(path)()
    if not isinstance(view, View):
        raise TypeError(f"{path} is not a subclass of livesteer.View")
    return view if type(view).evaluate is View.evaluate else _Uncovered(_OnGlobe(view))


def blame(what: str, error: BaseException) -> str:
    """Short text that can be sent, whatever the error's own is."""
    return f"{what}: {type(error).__name__}: {error}"[:500].encode(errors="replace").decode()


def node_error(text: str) -> SteeringError:
    """What a node has answered in place of its piece. A lack of memory may pass, and is no fault of the request."""
    return Overloaded(text, 1.0) if SHORT_OF_MEMORY in text else BadRequest(text)
