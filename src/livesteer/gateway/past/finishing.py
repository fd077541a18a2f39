"""Makes a whole turn's answers into each monitor's result."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from livesteer.gateway.past.book import Book
from livesteer.gateway.past.collector import Answered
from livesteer.gateway.past.run_position import RunPosition
from livesteer.gateway.run_state import RunState
from livesteer.model.catalogue import query_key
from livesteer.model.entries import ALARM, Command
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import VIEW_ERRORS, Plan, blame
from livesteer.model.witnesses import parts_of
from livesteer.past.owed import Reach
from livesteer.views import batch as batches
from livesteer.views import unattended
from livesteer.wire import codec
from livesteer.wire.past import Due, Turn

RESULT_BYTES_MAX = 16 << 20
_IN_ONE_PASS = 50  # of the event loop, so that no query waits behind a thousand gauges
_PLANS_MAX = 4096
LEFT_OUT = "the budget was short"
LISTINGS = ("layout", "rows", "values")
NO_CELL = "its view has no cell or point to test; give it a larger region"


class _Planned(NamedTuple):
    number: int
    spec: ObjectSpec
    path: str
    plan: Plan


class Finisher:
    """`on_alarm` is given each alarm's command and value, and says whether that is beyond its limit."""

    def __init__(
        self, book: Book, run_state: RunState, on_alarm: Callable[[Command, Any], bool], stored: RunPosition
    ) -> None:
        self.lacks: dict[int, str] = {}  # by order: why it had no reply when it was last due, or just before
        self.specs: dict[str, ObjectSpec] = {}  # of the objects that have been asked about
        self._book, self._run_state, self._on_alarm = book, run_state, on_alarm
        self._stored = stored
        self._plans: dict[int, _Planned] = {}
        self._left_out: dict[int, int] = {}  # the monitors that the last turn left out, each with its step
        self.answered = Reach()  # the step of the last turn

    async def finish(self, turn: Answered) -> Turn:
        """Raises Unavailable if it has yet to hear of a monitor or of its object."""
        answers = batches.split([batches.join(turn.records)])
        roll, dues, count = codec.decode(answers[unattended.ROLL].partials[0]), [], 0
        left_out = {}
        for earlier, previous, spacing, indices in roll["dues"]:
            dues.append(due := Due(earlier, previous, spacing, stride=roll.get("stride", 0)))
            for order in np.frombuffer(indices, "<i8").tolist():
                if order not in self._book.commands:
                    await self._book.learn_of(order)
                is_left_out = roll["left_out"] or 0 < roll["records_left_out"] <= order
                result = due.results[order] = LEFT_OUT if is_left_out else self._result(order, answers)
                if isinstance(result, str):
                    self.lacks[order] = result
                elif roll["is_short"] and (
                    due.previous > self.answered.step or self._left_out.get(order) == due.previous
                ):
                    self.lacks[order] = LEFT_OUT
                elif self.lacks:
                    self.lacks.pop(order, None)
                if is_left_out:
                    left_out[order] = turn.mark.step
                if not (count := count + 1) % _IN_ONE_PASS:
                    await asyncio.sleep(0)
        self._left_out = left_out
        self.answered = Reach(turn.attempt, turn.mark.step, turn.mark.time)
        return Turn(turn.attempt, turn.number, turn.mark.step, turn.mark.time, turn.mark.index, dues)

    def _result(self, order: int, answers: dict[int, batches.Answer]) -> bytes | str:
        try:
            command = self._book.commands[order]
            own, *witnesses = parts_of(order, command.args)
            result = self._finish(*own, answers)
            if command.name == ALARM:
                is_empty = result.get("count") == 0 or result.get("value") is None
                if is_empty and any([not self._finish(*it, answers)["count"] for it in witnesses]):
                    return NO_CELL
            if not (command.name == ALARM and self._on_alarm(command, result.get("value"))):
                check_all_listed(command.name, command.args, result)
            data = codec.encode(result)
            return data if len(data) <= RESULT_BYTES_MAX else batches.too_large(len(data), RESULT_BYTES_MAX)
        except VIEW_ERRORS as error:
            if isinstance(error, Unavailable) and not self._run_state.published:
                raise
            return str(error)[:500] if isinstance(error, BadRequest) else blame("its view raised", error)

    def _finish(self, index: int, args: dict[str, Any], answers: dict[int, batches.Answer]) -> dict[str, Any]:
        if not (planned := self._plans.get(index)) or planned.number not in answers:
            planned = self._plans[index] = self._plan(index, args, answers)
        if planned.number not in answers:
            raise BadRequest(f"no rank has {planned.spec.name!r}")
        result = batches.finish(planned.spec, planned.path, planned.plan, answers[planned.number], True)
        if not isinstance(result, dict):
            raise BadRequest("its view asks for a second round, and the step has passed by then")
        return result

    def _plan(self, index: int, args: dict[str, Any], answers: dict[int, batches.Answer]) -> _Planned:
        """For the declaration that the ranks had at that turn, which may have been long ago."""
        declared = self._run_state.former_specs(args["object"])
        if not self._run_state.published:
            declared += [(it, query_key(it)) for it in self._stored.objects if it.name == args["object"]]
        for spec, key in declared:
            if unattended.number_of(index, key) in answers and args["view"] in spec.views:
                self.specs[spec.name] = max(spec, self.specs.get(spec.name, spec), key=lambda it: it.incarnation)
                break
        else:
            spec, key, _, _ = self._run_state.find_view(args["object"], args["view"], None)
            self.specs[spec.name] = spec
        if len(self._plans) >= _PLANS_MAX:
            self._plans.clear()
        return _Planned(unattended.number_of(index, key), *unattended.plan_of(spec, args))


def check_all_listed(kind: str, order: dict[str, Any], result: dict[str, Any]) -> None:
    """A listing stops at its limit. Only a record that was given one may keep what is left."""
    if order["view"] in LISTINGS and "total" in result and (kind == ALARM or "limit" not in order.get("args", ())):
        value = result.get("ids", result.get("value"))
        column = next(iter(value.values()), None) if isinstance(value, dict) else value
        if isinstance(column, np.ndarray) and len(column) < result["total"]:
            raise BadRequest(
                f"{order['view']} lists only {len(column)} of the {result['total']} that match; give the {kind} a "
                "greater limit, or a smaller region" + ", or use max or min" * (kind == ALARM)
            )
