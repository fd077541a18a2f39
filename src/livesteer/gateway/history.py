"""The history of a run's commands, as clients see it."""

from __future__ import annotations

from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.model.entries import LOST, SCHEDULE, Command, Entry
from livesteer.model.errors import BadRequest
from livesteer.wire import api, codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog

HISTORY_MAX, HISTORY_BYTES_MAX = 10_000, 8 << 20
_decode_command = codec.decoder(Command).decode


async def read_history(log: CommandLog, request: api.History) -> api.Records:
    if not 1 <= request.limit <= HISTORY_MAX or (request.after or 0) < 0:
        raise BadRequest(f"history takes a limit from 1 to {HISTORY_MAX}, after an index of 0 or more")
    await log.refresh()
    if request.scheduled:
        return await _still_to_run(log, request)
    head = log.head
    after = max(head - request.limit, 0) if request.after is None else request.after
    count = wanted = max(min(request.limit, head - after), 0)
    entries = await log.entries(after, count, HISTORY_BYTES_MAX)
    while request.after is None and len(entries) < count:  # the newest are the ones to keep
        count = max(min(len(entries), count * 7 // 8), 1)
        entries = await log.entries(after := head - count, count, HISTORY_BYTES_MAX)
    known = {it.index: it for it in await log.outcomes(after, len(entries))} if entries else {}
    commands = {entry.index: _decode_command(entry.body) for entry in entries}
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
    records = [api.Record(it.index, _decode_command(it.body), log.action_of(it.index)) for it in entries]
    return api.Records(request.id, records, log.head, cut)
