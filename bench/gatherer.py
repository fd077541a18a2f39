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

    async def once(self, water: Any) -> None:
        began, size, tables = time.perf_counter(), 0, []
        self.begun += 1
        field = "age" if self.witness else "level"
        async with aclosing(water.stream(field, streams=self.streams, progress=False)) as chunks:
            async for chunk in chunks:
                await self.clock.running()
                self.chunks.append((self.clock.now(), chunk.value.nbytes))
                size += chunk.value.nbytes
                tables.append(chunk.patches)
                if chunk.step != chunks.step or (self.witness and (chunk.value != chunk.step).any()):
                    self.faults.append(f"a chunk from {chunk.node} is not all from step {chunks.step}")
        seconds = time.perf_counter() - began
        if not tiles(water.spec, np.concatenate(tables)):
            self.faults.append(f"the patches of step {chunks.step} don't tile the domain")
        self.whole.append({"bytes": size, "seconds": seconds, "resumed": chunks.resumed})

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
