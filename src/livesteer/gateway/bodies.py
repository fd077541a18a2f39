"""Turns what a client submits into the body of an entry, or refuses it with the cause."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Sequence
from contextlib import suppress
from copy import copy
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer import commands
from livesteer.commands import reach
from livesteer.gateway import control, monitors, track_monitors
from livesteer.gateway.blob_store import BlobStore
from livesteer.gateway.command_bills import CommandBills
from livesteer.gateway.past import defining
from livesteer.gateway.placing import with_regions_placed, write_margin
from livesteer.gateway.run_state import RunState
from livesteer.model.coordinates import brief
from livesteer.model.definitions import define, with_definitions
from livesteer.model.entries import (
    ADVANCE,
    ALARM,
    CANCEL,
    CHECKPOINT,
    DEFINE,
    ENTRY_BYTES_MAX,
    FOLLOW,
    FORGET,
    FORMAT,
    GROUP,
    KINDS,
    MONITOR_KINDS,
    PAUSE,
    PROCEED,
    RECORD,
    SAVE,
    SCHEDULE,
    SCHEDULED_BYTES_MAX,
    TRACK,
    Blob,
    Command,
)
from livesteer.model.errors import BadRequest, Unauthorized
from livesteer.model.footprint import may_meet_forcings
from livesteer.model.monitors import Monitor, Monitors
from livesteer.model.spec import ObjectSpec
from livesteer.model.units import units_of
from livesteer.wire import api, blobs, codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_Args = TypeVar("_Args", bound=Struct)
_LONG_GROUP_BYTES = 8 << 10  # A longer one may take a tenth of a second to check, if its regions are polygons.
_PAUSING: dict[str, Any] = {PAUSE: api.Pause, ADVANCE: api.Advance, PROCEED: api.Proceed}


class _Checked(NamedTuple):
    """The first commands of a group, as they were found by these declarations and definitions."""

    calls: list[api.Call]
    specs: dict[str, ObjectSpec]
    definitions: Sequence[Monitor]
    parts: list[Command]


class BodyEncoder:
    def __init__(self, log: CommandLog, run_state: RunState, blobs: BlobStore, bills: CommandBills) -> None:
        self._log, self._run_state, self._blobs, self._bills = log, run_state, blobs, bills
        self._has_arrays = True  # Those of additions stay with their client, which checks their values itself.
        self._ahead: _Checked | None = None  # `check_ahead` leaves it for the `make` that follows.

    def is_long_group(self, request: api.Submit) -> bool:
        is_group = not (request.object or request.uploads or request.void) and request.command in (GROUP, SCHEDULE)
        return is_group and len(codec.encode(request.args)) > _LONG_GROUP_BYTES

    async def check_ahead(self, request: api.Submit) -> None:
        """Check a group's commands, each in a turn of the loop. It refuses nothing, and `make` must follow at once."""
        run_state, size = self._run_state, 0
        call = api.Call("", request.command, request.args, request.incarnation)
        with suppress(BadRequest):
            call = _within(call, _read(call, api.Schedule).action) if call.command == SCHEDULE else call
            checked = _Checked(_calls_of(call), run_state.specs, run_state.expected_monitors().of(DEFINE), [])
            try:
                for it in checked.calls:
                    checked.parts.append(self._for_object(it, []))
                    size = _size_with(size, checked.parts[-1])
                    await asyncio.sleep(0)
            finally:
                self._ahead = checked

    def make(self, user: str, request: api.Submit) -> tuple[Command, bytes]:
        if self._log.sealed:
            raise BadRequest("the run has ended, and takes no more commands")
        if len(request.note) > api.NOTE_CHARS_MAX:
            raise BadRequest(f"a note has {api.NOTE_CHARS_MAX} characters at most, not {len(request.note)}")
        call = api.Call(request.object, request.command, request.args, request.incarnation)
        blobs.check_together(list(map(blobs.size_of, request.uploads)))
        command = self._command(call, request.uploads)
        if not command.key and command.name in MONITOR_KINDS:
            command = monitors.admit(self._run_state, command)
        is_forget = not command.key and command.name == FORGET
        monitor = self._run_state.expected_monitors().live.get(command.args["name"]) if is_forget else None
        if monitor and (why := monitor.not_for(user)):
            raise Unauthorized(why)  # The ranks test it again, since the name may change hands on its way.
        if not command.key and command.name == SCHEDULE:
            self._bills.check_debt(user, command.parts[0])
        holds = request.based_on is not None and command.name in (SCHEDULE, ALARM) and bool(command.parts)
        spares = () if request.override else tuple(may_meet_forcings(command, request.based_on is not None))
        command = replace(command, format=FORMAT, note=request.note, holds=holds, spares=spares)
        command = replace(command, user=user, client=request.client, seq=request.seq, logged_at=time.time())
        body = codec.encode(replace(command, after_step=self._run_state.step_to_follow(request.seen)))
        if len(body) > ENTRY_BYTES_MAX:
            raise BadRequest(f"the command takes {len(body)} bytes, and the limit is {ENTRY_BYTES_MAX}")
        return command, body

    async def additions(self, user: str, asked: list[api.Addition]) -> list[Command]:
        """As a branch is to log them. That has no budget while it catches up, and other monitors than this run has."""
        made: list[Command] = []
        encoder, run_state = copy(self), copy(self._run_state)
        encoder._run_state, run_state.budget = run_state, lambda: math.inf
        encoder._has_arrays = False
        definitions = {it.name: it for it in run_state.monitors.of(DEFINE)}
        run_state.monitors = Monitors(definitions)
        run_state.monitors_after = lambda _: []
        for place, it in enumerate(asked, 1):
            try:
                if not (it.call.object or it.call.command in (DEFINE, TRACK, RECORD, ALARM, FOLLOW)):
                    raise BadRequest("only a command of an object, a `follow` or a monitor can be added")
                command = encoder._command(it.call, it.uploads)
                if not command.key and command.name in MONITOR_KINDS:
                    monitors.check_name(run_state, command)
                command = replace(command, format=FORMAT, user=user, logged_at=time.time(), cost_us=0, at_step=it.step)
                if len(codec.encode(command)) > ENTRY_BYTES_MAX:
                    raise BadRequest(f"a command may take {ENTRY_BYTES_MAX} bytes")
            except BadRequest as error:
                raise BadRequest(f"addition {place} of {len(asked)}: {error}") from None
            made.append(command)
            if not command.key and command.name in MONITOR_KINDS:
                run_state.monitors.apply(0, command, -1)
            await asyncio.sleep(0)  # A thousand would hold up all other clients.
        return made

    def _command(self, call: api.Call, uploads: list[Blob]) -> Command:
        if call.object:
            return self._for_object(call, uploads)
        if call.command == GROUP:
            return self._group(_calls_of(call), uploads)
        if call.command == FOLLOW:
            return control.follow(self._run_state, self._blobs, _read(call, api.Follow), call.incarnation, uploads)
        if call.command == SCHEDULE:
            schedule = _read(call, api.Schedule)
            return self._schedule(replace(schedule, action=_within(call, schedule.action)), uploads)
        if uploads:
            raise BadRequest(f"{call.command[:100]} takes no large array")
        if call.command in _PAUSING:
            return control.pausing(self._run_state, call.command, _read(call, _PAUSING[call.command]))
        if call.command == SAVE:
            _read(call, api.Save)
            return Command("", SAVE, {}, effects=(CHECKPOINT,))
        if call.command == CANCEL:
            return Command("", CANCEL, {"index": _read(call, api.Cancel).index})
        if call.command == DEFINE:
            asked = _read(call, api.Define)
            spec = with_definitions(self._run_state.spec(asked.object), self._run_state.expected_monitors().of(DEFINE))
            return define(spec, asked.name, asked.expression, asked.unit)
        if call.command in (RECORD, ALARM):
            return self._kept_view(call)
        if call.command == TRACK:
            return track_monitors.make(self._run_state, call)
        if call.command == FORGET:
            return Command("", FORGET, {"name": _read(call, api.Forget).name})
        raise BadRequest(f"the run has no command {brief(call.command)}; its own are {', '.join(sorted(KINDS))}")

    def _for_object(self, call: api.Call, uploads: list[Blob]) -> Command:
        spec = self._run_state.spec(call.object)
        spec.check_incarnation(call.incarnation)
        if "where" in call.args:  # It may use a definition that has only just been logged.
            spec = with_definitions(spec, self._run_state.expected_monitors().of(DEFINE))
        args = with_regions_placed(spec, call.command, call.args, self._run_state.specs.values())
        args, effects = commands.prepare(spec, call.command, args, uploads)
        for blob in uploads if self._has_arrays else ():
            self._blobs.vouch(spec, call.command, args, blob)
        declared = spec.commands[call.command]
        traits: dict[str, Any] = {"effects": tuple(effects), "checked": declared.checked, "builtin": declared.builtin}
        traits |= {"blob": uploads[0], "more_blobs": tuple(uploads[1:])} if uploads else {}
        traits |= {"surveyed": reach.needs_survey(spec, call.command, args, uploads), "queued": declared.queued}
        traits["margin"] = write_margin(spec, args) if declared.builtin else ()
        command = Command(spec.key, call.command, args, **traits)
        return replace(command, units=units_of(spec, command))

    def _group(self, calls: list[api.Call], uploads: list[Blob]) -> Command:
        """An upload's `param` is its command's place from 0, a dot, and the name."""
        parts: list[Command] = []
        known, size = self._checked_ahead(calls), 0
        for place, call in enumerate(calls):
            prefix = f"{place}."
            own = [replace(it, param=it.param.removeprefix(prefix)) for it in uploads if it.param.startswith(prefix)]
            try:
                parts.append(known[place] if place < len(known) and not own else self._for_object(call, own))
                size = _size_with(size, parts[-1])
            except BadRequest as error:
                raise BadRequest(f"command {place + 1} of {len(calls)}: {error}") from None
        command = Command("", GROUP, {}, parts=tuple(parts))
        if len(command.uploads) != len(uploads):
            raise BadRequest("an upload belongs to none of the commands")
        return command

    def _checked_ahead(self, calls: list[api.Call]) -> list[Command]:
        """What `check_ahead` has made of the first of these, if nothing has changed that it went by."""
        ahead, self._ahead, run_state = self._ahead, None, self._run_state
        if not ahead or ahead.specs is not run_state.specs or codec.encode(ahead.calls) != codec.encode(calls):
            return []
        return ahead.parts if ahead.definitions == run_state.expected_monitors().of(DEFINE) else []

    def _kept_view(self, call: api.Call) -> Command:
        if len(self._log.with_orders) >= defining.LOGGED_MAX:
            raise BadRequest(f"a run may log {defining.LOGGED_MAX} commands about records and alarms in all")
        if call.command == RECORD:
            return defining.record(self._run_state, _read(call, api.NewRecord))
        asked = _read(call, api.NewAlarm)
        return defining.alarm(self._run_state, asked, self._group([_within(call, it) for it in asked.then], []).parts)

    def _schedule(self, schedule: api.Schedule, uploads: list[Blob]) -> Command:
        """Only the ranks can say for certain that its moment has passed, so that is left to them."""
        moment = {name: at for name in ("at_step", "at_time") if (at := getattr(schedule, name)) is not None}
        if len(moment) != 1 or not all(map(math.isfinite, moment.values())):
            raise BadRequest("a schedule needs either at_step, a whole number, or at_time, a finite model time")
        if not schedule.action.object and schedule.action.command != GROUP:
            raise BadRequest("only a command of an object, or a group of those, can be scheduled")
        if (size := sum(map(blobs.size_of, uploads))) > SCHEDULED_BYTES_MAX:
            raise BadRequest(f"its arrays take {size} bytes, and schedules may hold {SCHEDULED_BYTES_MAX >> 20} MiB")
        action = self._command(schedule.action, uploads)
        cost_us = self._bills.action_us(action)
        return Command("", SCHEDULE, moment, parts=(replace(action, cost_us=cost_us),))


def _calls_of(group: api.Call) -> list[api.Call]:
    return [_within(group, it) for it in _read(group, api.Group).commands]


def _size_with(size: int, part: Command) -> int:
    """Of a group so far. It raises once no entry could hold that, so that the rest need not be checked."""
    if (size := size + len(codec.encode(part))) > ENTRY_BYTES_MAX:
        raise BadRequest(f"the group takes {size} bytes up to here, and the limit is {ENTRY_BYTES_MAX}")
    return size


def _within(outer: api.Call, call: api.Call) -> api.Call:
    """A group's or schedule's incarnation holds for each of its commands that gives none."""
    return replace(call, incarnation=outer.incarnation) if call.incarnation is None else call


def _read(call: api.Call, kind: type[_Args]) -> _Args:
    args: Any = call.args
    try:
        return msgspec.convert(args, kind)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the arguments of {call.command} are wrong: {error}") from None
