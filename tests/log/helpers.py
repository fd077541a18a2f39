"""Clients that keep their own record of what the log told them, and a check of the log against it."""

from __future__ import annotations

import asyncio
import random
from collections.abc import Sequence

from livesteer.log import CommandLog, Forgotten, Refusal, Submission
from livesteer.model.entries import Entry, Outcome, Progress, chain, genesis
from livesteer.model.errors import Unavailable

NO = Refusal("bad_request", "no such field")


def command(client: str, seq: int, born: int = 0, refusal: Refusal | None = None, pad: int = 0) -> Submission:
    name = f"{client} {seq} ".encode()
    return Submission(client, born, seq, name, None if refusal else name + bytes(pad), refusal)


async def fill(log: CommandLog, count: int, steps: Sequence[int] = ()) -> None:
    """Logs `count` commands, and saves `steps` for the first of them."""
    await asyncio.gather(*(log.submit(command("filler", seq)) for seq in range(1, count + 1)))
    await log.save_outcomes(log.attempt, [Outcome(index, step) for index, step in enumerate(steps, 1)])


async def checkpoint(log: CommandLog, step: int, steps: Sequence[int], skipped: Sequence[int] = ()) -> Progress:
    index = len(steps)
    return Progress(log.run_id, step, index, await log.hash_at(index), list(enumerate(steps, 1)), list(skipped))


async def all_entries(log: CommandLog) -> list[Entry]:
    await log.refresh()
    entries: list[Entry] = []
    while page := await log.entries(len(entries), 1000, 1 << 20):
        entries += page
    return entries


class Sender:
    """Pipelines commands, and sends those in doubt again to any gateway."""

    def __init__(self, name: str, logs: Sequence[CommandLog], seed: int = 0, window: int = 4) -> None:
        self.name, self.acks = name, []
        self._logs, self._random, self._window = logs, random.Random(f"{name} {seed}"), window
        self.doubts = 0

    async def send(self) -> None:
        """One window of commands, until all are acked."""
        last = len(self.acks) + self._window
        while len(self.acks) < last:
            log = self._random.choice(self._logs)
            futures = [log.submit(command(self.name, seq)) for seq in range(len(self.acks) + 1, last + 1)]
            for answer in await asyncio.gather(*futures, return_exceptions=True):
                if not isinstance(answer, int):
                    assert isinstance(answer, Unavailable) and not isinstance(answer, Forgotten), answer
                    self.doubts += 1
                    break
                self.acks.append(answer)


async def check_log(log: CommandLog, senders: Sequence[Sender]) -> None:
    """The log is dense and chained, and holds each acked command once, in order, where its ack said."""
    entries, hash = await all_entries(log), genesis(log.run_id)
    for index, entry in enumerate(entries, 1):
        hash = chain(hash, entry.body)
        assert (entry.index, entry.hash) == (index, hash)
    assert len({entry.body for entry in entries}) == len(entries) == sum(len(sender.acks) for sender in senders)
    for sender in senders:
        assert sender.acks == sorted(sender.acks)
        for seq, index in enumerate(sender.acks, 1):
            assert entries[index - 1].body == command(sender.name, seq).body


async def skip(log, *indices):
    """As a branch does."""
    await log._enqueue(lambda draft: draft.skip(set(indices), ()))
