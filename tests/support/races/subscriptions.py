"""The helpers that tests/races/test_subscriptions.py shares with other tests."""

import asyncio
from itertools import pairwise

LANES = ["", "boundary"]


def watching(user, view="sum", pause_s=0.0, **options):
    """The list that its replies will be put in."""
    replies = []

    async def follow():
        async for reply in user.run["row"].subscribe(view, field="level", **options):
            replies.append(reply)
            await asyncio.sleep(pause_s)

    user.process.create_task(follow())
    return replies


def gaps(replies):
    return [new.step - old.step for old, new in pairwise(replies)]
