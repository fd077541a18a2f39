"""One process of a peer: `python -m bench.peers SYSTEM FOLDER ROLE ARGUMENT`. The benchmark starts these itself."""

import asyncio
import gc
import json
import os
import sys
from pathlib import Path

import uvloop

import saltmarsh
from bench.peers.inband import InbandServer, Rank
from bench.peers.sst import SstRank, SstServer
from bench.sweeps import Sweeps
from saltmarsh.launcher import under_mpiexec


async def serve(kind: type[InbandServer], folder: Path) -> None:
    while not (folder / "ranks").exists():
        await asyncio.sleep(0.02)
    server = await kind.open(folder / "ranks")
    await server.prepare(folder)
    await server.listen(folder / "connection.json")
    gc.freeze()
    await server.follow_ranks()


if __name__ == "__main__":
    system, folder, role, argument = sys.argv[1], Path(sys.argv[2]), sys.argv[3], json.loads(sys.argv[4])
    rank, server = {"in-band": (Rank, InbandServer), "sst": (SstRank, SstServer)}[system]
    if role == "ranks":
        hook = rank(folder, argument.pop("follower", ""), Sweeps(argument.pop("pad_ms", 0) / 1e3))
        start = saltmarsh.run if under_mpiexec() else saltmarsh.launch
        start(saltmarsh.Options(**argument | {"pin": tuple(argument["pin"])}), hook)
    else:
        os.sched_setaffinity(0, argument)
        uvloop.run(serve(server, folder))
