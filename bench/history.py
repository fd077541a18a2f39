"""The gauges and tracks that a flood exercise holds beside its load, and what they have missed."""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

import livesteer
import livesteer.aio
from bench.tracks import FIVE

GAUGES, EVERY, SHAPE = 1000, 10, (500, 500)
USERS = 40
# By load: among how many the gauges are shared out.
RECORDS = {"tracks": 0, "history": 1, "history-apart": GAUGES, "exercise": USERS}
_TIMEOUT_S = 300.0
_AT_ONCE = 50


@contextmanager
def held(connection: Path, kind: str, seed: int, row: dict[str, Any]) -> Iterator[None]:
    """Does nothing for another load. The figures are put in `row` at the end."""
    names = asyncio.run(_define(connection, RECORDS[kind], seed, row)) if kind in RECORDS else []
    yield
    if kind in RECORDS:
        asyncio.run(_count_and_forget(connection, names, row))


async def _define(connection: Path, records: int, seed: int, row: dict[str, Any]) -> list[str]:
    """Returns the names of those that the run has taken."""
    async with livesteer.aio.connect(connection, timeout=_TIMEOUT_S) as run:
        water, names, refusals = run["water"], [], []
        points = np.random.default_rng(seed).uniform(water.spec.domain[:2], water.spec.domain[2:], (GAUGES, 2))

        async def define(name: str, sent: Any) -> None:
            try:
                outcome = await (await sent).wait()
                names.append(name) if outcome.status == "applied" else refusals.append(outcome.error)
            except livesteer.Overloaded as error:
                refusals.append(str(error))

        gauges = {f"gauge {number}": at for number, at in enumerate(_shared_out(points, records))}
        every = 1 if records == USERS else EVERY
        for some in _in_groups(list(gauges)):
            args = {name: {"field": "depth", "at": gauges[name]} for name in some}
            await asyncio.gather(*[define(it, run.record(it, "water", "probe", args[it], every=every)) for it in some])
        for name, (field, how) in FIVE.items():
            await define(name, water.track(name, field, how=how, shape=SHAPE))

        async def join(user: int, x: float, y: float) -> None:
            line = {"x": "depth * u", "y": "depth * v", "start": (x, y), "end": (x, y + 500)}
            await define(f"flux {user}", run.record(f"flux {user}", "water", "flux", line))
            near = {"field": "depth", "region": (x, y, x + 500, y + 500)}
            await define(f"alarm {user}", run.alarm(f"alarm {user}", "water", "max", near, above=1e6))

        await asyncio.gather(*[join(user, *at) for user, at in enumerate(0.9 * points[: USERS * (records == USERS)])])
        row |= {"orders_refused": len(refusals)} | ({"refusal": refusals[0]} if refusals else {})
        return names


async def _count_and_forget(connection: Path, names: list[str], row: dict[str, Any]) -> None:
    async with livesteer.aio.connect(connection, timeout=_TIMEOUT_S) as run:
        tracks = [await run["water"].tracked(name, stride=50, allow_partial=True) for name in names if name in FIVE]
        if missing := [gap for it in tracks for gap in it.missing]:
            raise RuntimeError(f"a track lacks ranks: {missing}")
        gauges = [await run.series(name) for name in names if name not in FIVE]
        row["gauge_values"] = sum([it.values.size for it in gauges])
        row["gaps"] = len({gap for it in gauges for gap in it.gaps})
        row["steps_missed"] = max([it.steps_missed for it in tracks], default=0)
        for some in _in_groups(names):
            await (await asyncio.gather(*map(run.forget, some)))[-1].wait()


def _shared_out(points: np.ndarray, records: int) -> list[np.ndarray]:
    return list(points) if records == len(points) else np.split(points, records) if records else []


def _in_groups(names: list[str]) -> list[list[str]]:
    return [names[at : at + _AT_ONCE] for at in range(0, len(names), _AT_ONCE)]
