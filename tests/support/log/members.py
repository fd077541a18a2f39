"""The helpers that tests/log/test_members.py shares with other tests."""

import asyncio
from contextlib import asynccontextmanager, suppress

from livesteer.log import open_log
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable
from tests.log.helpers import Sender, check_log
from tests.log.members import until


@asynccontextmanager
async def load(members):
    """Yields a function that waits for more acks. At the end a new gateway must find every acked command."""
    logs = [await open_log(members.cluster, members.folder, index) for index in range(3)]
    senders = [Sender(f"client{number}", logs, window=2) for number in range(4)]
    stop = asyncio.Event()

    async def run(sender):
        while not stop.is_set():
            await sender.send()
            with suppress(Unavailable):  # as the simulation would, or the backlog fills
                await logs[0].save_outcomes(1, [Outcome(index + 1, 0) for index in range(logs[0].saved, logs[0].head)])

    async def progress():
        marks = [len(sender.acks) + 6 for sender in senders]

        async def passed():
            return all(len(sender.acks) >= mark for sender, mark in zip(senders, marks, strict=True))

        await until(passed)

    running = asyncio.gather(*map(run, senders))
    try:
        await progress()
        yield progress
        await progress()
        stop.set()
        await running
        logs.append(await open_log(members.cluster, members.folder, 3))
        await check_log(logs[-1], senders)
    finally:
        running.cancel()
        for log in logs:
            await log.close()
