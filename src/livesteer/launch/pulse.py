"""A sign of life by way of the run's folder, which a node that is off the steering network may still reach.

Only the first node's agent writes it, since one node's steps show that all are stepping. `tend` reads it.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from pathlib import Path
from threading import Thread
from typing import NamedTuple

from livesteer.model.cluster import Cluster

BEAT_S = 1.0


class Pulse(NamedTuple):
    """Only changes in these mean anything."""

    beat: int
    ballots: int  # The ranks hold these while they step, or are paused.


def read_pulse(folder: Path, node: str) -> Pulse | None:
    with suppress(OSError, ValueError, TypeError):
        return Pulse(*map(int, _path(folder, node).read_bytes().split()))
    return None


async def keep_pulse(folder: Path, cluster: Cluster, node: str, ballots: Callable[[], int]) -> None:
    """It writes on a thread, since the folder may hang."""
    writer = Thread()
    for beat in count():
        if node != cluster.nodes[0]:
            return
        if not writer.is_alive():
            writer = Thread(target=_write, args=(_path(folder, node), Pulse(beat, ballots())), daemon=True)
            with suppress(RuntimeError):  # at the limit of threads
                writer.start()
        await asyncio.sleep(BEAT_S)


def _path(folder: Path, node: str) -> Path:
    """A node that was replaced while cut off goes on writing."""
    return folder / f"pulse-{node}"


def _write(path: Path, pulse: Pulse) -> None:
    """In place, where NFS clients look."""
    with suppress(OSError), open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "wb") as file:
        file.write(b"%20d %20d" % pulse)
