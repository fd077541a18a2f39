"""The history of a run's commands, as clients see it."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.model.entries import ALARM, CANCEL, FOLLOW, LOST, SCHEDULE, Command, Entry, Outcome
from livesteer.model.errors import BadRequest
from livesteer.wire import api, codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog

HISTORY_MAX, HISTORY_BYTES_MAX = 10_000, 8 << 20
_AT_ONCE = 256  # entries, between which the gateway serves others


class Forcings:
    """The `follow` commands that nothing has ended. Each entry is read once, from the first time that anybody asks."""

    def __init__(self, log: CommandLog) -> None:
        self._log, self._reading = log, asyncio.Lock()
        self._begin()

    def _begin(self) -> None:
        self._basis, self._read = (self._log.attempt, self._log.skipped), 0
        self._running: dict[tuple[str, str], tuple[int, int]] = {}  # An object's parameter gives an index and a step.
        self._scheduled: dict[int, Command] = {}  # These will set parameters.

    async def records(self) -> list[api.Record]:
        log = self._log
        async with self._reading:
            if self._basis != (log.attempt, log.skipped):  # A resume may change outcomes.
                self._begin()
            while self._read < log.saved:
                entries = await log.entries(self._read, min(log.saved - self._read, _AT_ONCE), HISTORY_BYTES_MAX)
                for entry, outcome in zip(entries, await log.outcomes(self._read, len(entries)), strict=True):
                    self._take(codec.decode_command(entry.body), outcome)
                self._read += len(entries)
                await asyncio.sleep(0)
            for index, action in (await log.actions([it for it in self._scheduled if it not in log.scheduled])).items():
                for it in _parameters_set_by(self._scheduled.pop(index)):
                    if action.status == "applied" and it in self._running and self._running[it][1] < (action.step or 0):
                        del self._running[it]
            indices = sorted(index for index, _ in self._running.values())
        return [it for index in indices for it in (await _page(log, api.History(0, index - 1, 1))).records]

    def _take(self, command: Command, outcome: Outcome) -> None:
        if outcome.status != "applied":
            return
        kind, parameters = "" if command.key else command.name, _parameters_set_by(command)
        if kind == FOLLOW:
            self._running |= dict.fromkeys(parameters, (outcome.index, outcome.step or 0))
        elif kind == CANCEL:
            self._running = {key: it for key, it in self._running.items() if it[0] != command.args["index"]}
        elif kind == SCHEDULE and parameters:
            self._scheduled[outcome.index] = command
        elif kind != ALARM:  # An alarm's action is logged again when it fires.
            for it in parameters:
                self._running.pop(it, None)


def _parameters_set_by(command: Command) -> list[tuple[str, str]]:
    sets = [it for it in command.of_objects if it.name == "set"]
    return [(it.key, name) for it in sets for name, value in it.args.items() if value is not None]


async def read_history(log: CommandLog, forcings: Forcings, request: api.History) -> api.Records:
    if not 1 <= request.limit <= HISTORY_MAX or (request.after or 0) < 0:
        raise BadRequest(f"history takes a limit from 1 to {HISTORY_MAX}, after an index of 0 or more")
    await log.refresh()
    if request.scheduled:
        return await _still_to_run(log, request)
    if request.forcings:
        return api.Records(request.id, await forcings.records(), log.head)
    return await _page(log, request)


async def _page(log: CommandLog, request: api.History) -> api.Records:
    head = log.head
    after = max(head - request.limit, 0) if request.after is None else request.after
    count = wanted = max(min(request.limit, head - after), 0)
    entries = await log.entries(after, count, HISTORY_BYTES_MAX)
    while request.after is None and len(entries) < count:  # the newest are the ones to keep
        count = max(min(len(entries), count * 7 // 8), 1)
        entries = await log.entries(after := head - count, count, HISTORY_BYTES_MAX)
    known = {it.index: it for it in await log.outcomes(after, len(entries))} if entries else {}
    commands = {entry.index: codec.decode_command(entry.body) for entry in entries}
    actions = await log.actions([index for index, it in commands.items() if not it.key and it.name in (SCHEDULE, LOST)])
    records = []
    for index, by in commands.items():
        own = log.at_end(known[index]) if index in known else None
        if not by.key and by.args.get("ahead") and (ran := log.action_of(index)) and ran.step is not None:
            own = replace(log.at_end(ran), action=False)
        records.append(api.Record(index, by, None if own and own.is_provisional else own))
        if outcome := actions.get(index):
            action = replace(by.parts[0], user=by.user, client=by.client, seq=by.seq, logged_at=by.logged_at)
            records.append(api.Record(index, action, log.at_end(outcome)))
    return api.Records(request.id, records, head, len(entries) < wanted)


async def _still_to_run(log: CommandLog, request: api.History) -> api.Records:
    """Whoever gives no `after` takes the answer for the whole list."""
    entries: list[Entry] = []
    room, indices = HISTORY_BYTES_MAX, sorted(it for it in log.scheduled if it > (request.after or 0))[: request.limit]
    for index in indices:
        if room < 0:
            break
        entries += await log.entries(index - 1, 1)
        room -= len(entries[-1].body)
    if (cut := len(entries) < len(indices)) and request.after is None:
        raise BadRequest(
            f"the schedules take over {HISTORY_BYTES_MAX >> 20} MiB; ask with after=0, then after each answer's last"
        )
    records = [api.Record(it.index, codec.decode_command(it.body), log.action_of(it.index)) for it in entries]
    return api.Records(request.id, records, log.head, cut)
