"""How much a run works against itself in a phase: the links that it drops, and the answers that it makes in vain."""

from __future__ import annotations

import asyncio
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec

import livesteer
import livesteer.aio
from bench.turns import LoadClock

LOOK_EVERY_S = 3.0
_COUNTERS = "tree_links_lost", "queries_sent", "queries_retried"


class Rises:
    """Adds up counts that start again from 0 when their process does."""

    def __init__(self) -> None:
        self.total: Counter[str] = Counter()
        self._last: dict[tuple[str, str], float] = {}

    def note(self, process: str, name: str, count: float) -> None:
        before = self._last.get((process, name), count)
        self.total[name] += int(count - before if count >= before else count)
        self._last[process, name] = count


async def count(connection: Path, clock: LoadClock, end: float) -> Counter[str]:
    """From now until then. Each gateway is asked often, since it may be killed. The agents are woken only twice."""
    rises, given = Rises(), msgspec.json.decode(connection.read_bytes())

    async def look(path: Path, nodes: bool) -> None:
        with suppress(livesteer.SteeringError):
            async with livesteer.aio.connect(path, timeout=LOOK_EVERY_S) as run:
                status = await run.status(nodes=nodes)
            for name in _COUNTERS:
                rises.note(status.gateway, name, status.counters.get(name, 0))
            for node in [it for it in status.nodes if it.detail]:
                rises.note(node.name, "links_made", node.detail["links_made"])

    with TemporaryDirectory() as folder:
        paths = [Path(folder, f"{at}.json") for at in range(len(given["gateways"]))]
        for path, gateway in zip(paths, given["gateways"], strict=True):
            path.touch(0o600)
            path.write_bytes(msgspec.json.encode(given | {"gateways": [gateway]}))
        await look(connection, nodes=True)
        while clock.now() < end:
            await asyncio.gather(*[look(it, nodes=False) for it in paths])
            await clock.until(min(clock.now() + LOOK_EVERY_S, end))
        await asyncio.gather(look(connection, nodes=True), *[look(it, nodes=False) for it in paths])
    return rises.total


def figures(counts: Counter[str], queries: int) -> dict[str, Any]:
    return {
        "station_links_lost": counts["tree_links_lost"],
        "agent_links_made": counts["links_made"],
        "answers_per_query": round(counts["queries_sent"] / queries, 3) if queries else None,
        "queries_retried": counts["queries_retried"],
    }


def describe(links: dict[str, Any]) -> str:
    return (
        f"gateways lost {links['station_links_lost']} links, and agents linked anew {links['agent_links_made']} times, "
        f"with any that a fault caused; {links['answers_per_query']} answers were made for each query, and "
        f"{links['queries_retried']} queries started again"
    )
