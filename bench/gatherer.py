"""Gathers that check themselves: the patches must tile the domain, and a witness field must hold the step."""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np

import livesteer
from bench.turns import LoadClock

RETRY_S = 0.1
Fetched = tuple[int, np.ndarray, float, dict[str, float]]  # the step, the patches, when it ended, and counts


@dataclass
class Gatherer:
    """Gathers, each checked as it comes."""

    witness: bool
    streams: int | None = None
    clock: LoadClock = field(default_factory=LoadClock)
    begun: int = 0
    chunks: list[tuple[float, int]] = field(default_factory=list)  # when each came, and its bytes
    whole: list[dict[str, float]] = field(default_factory=list)
    failures: Counter[str] = field(default_factory=Counter)
    faults: list[str] = field(default_factory=list)
    folder: str | None = None  # If given, nodes write each gather there.

    async def once(self, water: Any) -> None:
        began, ticks = time.perf_counter(), list[float]()
        self.begun += 1
        options = {"streams": self.streams, "progress": lambda *_: ticks.append(time.perf_counter())}
        fetch = self._store if self.folder else self._stream
        step, patches, ended, facts = await fetch(water, "age" if self.witness else "level", options)
        if not tiles(water.spec, patches):
            self.faults.append(f"the patches of step {step} don't tile the domain")
        self.whole.append(facts | {"seconds": ended - began, "pin_s": ticks[0] - began})

    async def _store(self, water: Any, field: str, options: dict[str, Any]) -> Fetched:
        got = await water.gather(field, out=f"{self.folder}/bench.zarr", overwrite=True, by_nodes=True, **options)
        ended, rows = time.perf_counter(), got.value.chunks[0]
        if self.witness and any((got.value[at : at + rows] != got.step).any() for at in range(0, len(got), rows)):
            self.faults.append(f"the store is not all from step {got.step}")
        return got.step, got.patches, ended, {"bytes": got.nbytes, "resumed": 0}

    async def _stream(self, water: Any, field: str, options: dict[str, Any]) -> Fetched:
        size, tables = 0, []
        async with aclosing(water.stream(field, **options)) as chunks:
            async for chunk in chunks:
                await self.clock.running()
                self.chunks.append((self.clock.now(), chunk.value.nbytes))
                size += chunk.value.nbytes
                tables.append(chunk.patches)
                if chunk.step != chunks.step or (self.witness and (chunk.value != chunk.step).any()):
                    self.faults.append(f"a chunk from {chunk.node} is not all from step {chunks.step}")
        ended = time.perf_counter()
        return chunks.step, np.concatenate(tables), ended, {"bytes": size, "resumed": chunks.resumed}

    async def attempt(self, water: Any) -> None:
        try:
            await self.once(water)
        except livesteer.SteeringError as error:
            self.failures[f"gather {error.code}: {str(error)[:60]}"] += 1
            await asyncio.sleep(RETRY_S)

    async def until(self, water: Any, end: float) -> None:
        """Back to back. The one that is under way when the clock reads `end` is given up."""

        async def repeat() -> None:
            while True:
                await self.attempt(water)

        gathering = asyncio.create_task(repeat())
        await self.clock.until(end)
        gathering.cancel()
        with suppress(asyncio.CancelledError):
            await gathering


def tiles(spec: Any, patches: np.ndarray) -> bool:
    """Whether the areas add up, and no two patches have the same corner."""
    scale = spec.ratio ** (spec.levels - 1 - patches["level"])[:, None]
    width, height = (cells * spec.ratio ** (spec.levels - 1) for cells in spec.cells)
    lo, hi = patches["lo"] * scale, patches["hi"] * scale
    return (hi - lo).prod(1).sum() == width * height and len(np.unique(lo[:, 1] * width + lo[:, 0])) == len(lo)
