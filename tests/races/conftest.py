"""Each race runs the real roles in the simulator, and ends with all of its checks of the promises."""

from __future__ import annotations

import gc
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import pytest

from tests.simulator import checks
from tests.simulator.world import Shape, World


@pytest.fixture
def boot() -> Iterator[Callable[..., World]]:
    """Starts a cluster of the given Shape. Its story is shown if the test fails."""
    worlds: list[World] = []
    with ExitStack() as stack:

        def start(seed: int = 0, **shape: Any) -> World:
            worlds.append(stack.enter_context(World(Shape(**shape), seed)))
            worlds[-1].boot()
            return worlds[-1]

        yield start
        for world in worlds:
            print(*world.story[-200:], sep="\n")
            checks.check(world)
    gc.collect()
