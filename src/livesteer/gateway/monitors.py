"""Refuses a monitor before it is logged, if its name is taken or the budget can't carry it. The ranks settle races."""

from __future__ import annotations

import math
from hashlib import blake2b

from msgspec.structs import replace

from livesteer.budget import monitors as budget
from livesteer.gateway.run_state import RunState
from livesteer.model.coordinates import brief
from livesteer.model.entries import DEFINE, FORGET, RECORD, Command
from livesteer.model.errors import BadRequest, Overloaded, Unavailable
from livesteer.model.monitors import NAME_CHARS_MAX, NOUNS
from livesteer.wire import api, codec

RETRY_AFTER_S = 30.0  # Only a change of the budget, or of the other monitors, makes room.
_ROUNDED = 0.999  # The ranks' copy of the budget has fewer digits.


def admit(run_state: RunState, command: Command) -> Command:
    """Returns it as it is to be logged: with the budget that has room for it, if the ranks have yet to take that up."""
    check_name(run_state, command)
    if command.name in (DEFINE, FORGET):
        return command
    if command.cost_us + turns_us(run_state, command) > room_us(run_state):
        raise overload(run_state, command, "ask for less, or less often")
    return replace(command, args=command.args | {"budget": run_state.budget()}) if _is_raised(run_state) else command


def check_name(run_state: RunState, command: Command) -> None:
    name = command.args["name"]
    if not (type(name) is str and 0 < len(name) <= NAME_CHARS_MAX and name.isprintable() and name == name.strip()):
        raise BadRequest(
            f"a name is 1 to {NAME_CHARS_MAX} printable characters with no space at either end, not {brief(name)}"
        )
    if name in (".", ".."):
        raise BadRequest(f"{name!r} can't be a name, since no address could hold it")
    if objection := run_state.expected_monitors().objection(command):
        raise BadRequest(objection)
    if (spec := run_state.specs.get(command.args.get("object", ""))) and name in spec.fields.keys() - spec.defined:
        raise BadRequest(f"the name {name!r} is taken by a field of {spec.name}")


def name_of(asked: api.Question | api.NewRecord | api.NewAlarm) -> bytes:
    """Its key in `RunState.timed_views`."""
    return blake2b(codec.encode((asked.object, asked.view, asked.args))).digest()


def room_us(run_state: RunState) -> float:
    """What one more monitor may cost the busiest core at each step."""
    allowance, step_s = run_state.allowance, run_state.vitals.step_s
    if not (allowance.period and 0 < step_s < math.inf):
        raise Unavailable("the run has not timed its steps yet, so it can't tell what the budget would carry")
    expected = run_state.expected_monitors()
    thinned = [it for it in expected.of(RECORD) if it.index == allowance.thinned_from] if allowance.thinned_from else []
    if thinned and not _is_raised(run_state):  # Whatever they were expected to cost, they have filled the room.
        return 0.0
    return budget.room_us(run_state.budget(), step_s, expected.cost_us)


def _is_raised(run_state: RunState) -> bool:
    """Whether the ranks have yet to take up a higher budget."""
    return run_state.allowance.budget < _ROUNDED * run_state.budget()


def turns_us(run_state: RunState, command: Command) -> float:
    """What all monitors would share with this one, which goes by the one that is due most often."""
    others = [it.command for it in run_state.expected_monitors().live.values() if it.kind != DEFINE and it.is_served]
    every: int = min([it.args.get("every", 1) for it in (command, *others)])
    return budget.TURN_US * max(run_state.allowance.crowding, 1.0) / every


def overload(run_state: RunState, command: Command, cure: str) -> Overloaded:
    cost_us = command.cost_us + turns_us(run_state, command)
    return Overloaded(
        f"this {NOUNS[command.name]} would take about {cost_us / 1e3:.2g} ms of each step, and the budget has "
        f"{room_us(run_state) / 1e3:.2g} ms left for tracks, records and alarms; {cure}, forget another, or raise the "
        "budget",
        RETRY_AFTER_S,
    )
