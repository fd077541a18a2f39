"""Commands that apply one to a step are not acked far faster than that."""

import asyncio

from livesteer import aio
from tests.support.still_solver import start_file


def test_a_burst_leaves_no_backlog_of_hundreds_of_steps(start_cluster, tmp_path):
    cluster = start_file(start_cluster, "reacting.py", budget=1)

    async def count_acks():
        async with aio.connect(cluster.folder, timeout=5) as run:
            sent = [run["grid"].set(levels=it) for it in range(900)]
            return sum(not isinstance(it, Exception) for it in await asyncio.gather(*sent, return_exceptions=True))

    with cluster.connect(timeout=60) as run:
        for levels in range(20):
            run["grid"].set(levels=levels).wait()
    assert asyncio.run(count_acks()) < 200
