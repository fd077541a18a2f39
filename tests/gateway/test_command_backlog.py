"""Commands are not acked far faster than they apply."""

import asyncio

import pytest

from livesteer import aio
from tests.support.still_solver import start_file


@pytest.mark.parametrize(
    ("reaction_s", "free_calls"),
    [(0.08, 0), (0.08, 20), (0.0, 0)],
    ids=["one to a step", "priced as free, so that only the limit on open commands holds", "many to a step"],
)
def test_a_burst_leaves_no_backlog_of_hundreds_of_steps(start_cluster, reaction_s, free_calls):
    cluster = start_file(start_cluster, "reacting.py", reaction_s, free_calls, budget=1)

    async def burst():
        """How many were acked, and the step at which the last of those applied."""
        async with aio.connect(cluster.folder, timeout=5) as run:
            sent = [run["grid"].set(levels=it) for it in range(900)]
            acked = [it for it in await asyncio.gather(*sent, return_exceptions=True) if not isinstance(it, Exception)]
            return len(acked), (await acked[-1].wait(timeout=120)).step

    with cluster.connect(timeout=60) as run:
        for levels in range(20):
            first = run["grid"].set(levels=levels).wait().step
    acks, last = asyncio.run(burst())
    assert last - first < 200
    assert acks < 200 or not reaction_s
