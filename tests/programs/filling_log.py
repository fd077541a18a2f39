"""Writes commands to a log whose disk is full for a while, and prints what became of each."""

import asyncio
import itertools
import resource
import sys

from livesteer.log import Submission, open_log
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable


async def main():
    log = await open_log(Cluster("run", "", [], [], []), sys.argv[1])
    _, unlimited = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (200_000, unlimited))  # writes fail from here on, as on a full disk
    failures = 0
    for seq in itertools.count(1):
        while True:
            try:
                print(await log.submit(Submission("a", 0, seq, b"%d" % seq, b"%d" % seq + bytes(5000))), flush=True)
                break
            except Unavailable:
                print("full", flush=True)
                failures += 1
                if failures == 5:
                    resource.setrlimit(resource.RLIMIT_FSIZE, (unlimited, unlimited))


asyncio.run(main())
