"""Interim maps: those that a track with `keep_every` or `keep_every_time` stores on its way.

One is due at the first step that reaches a multiple of that interval. Every rank works that out from its own account,
so it takes no collective, and a resume can't shift it. The rank leaves a snapshot on its node, which then travels as a
final map does (finals.py). Each account names the multiple before its step, which shows a reader if a map is lacking.
"""

from __future__ import annotations

import math
from collections import deque
from pathlib import Path
from typing import Any

from livesteer.model.beats import intervals_in

FOLDER = "maps"  # in a node's, with a folder for each map and a file there for each rank
WAITING_MAX, WAITING_BYTES_MAX = 2048, 256 << 20  # of one rank's shares in shared memory. Others go to the disk.


def has_maps(args: dict[str, Any]) -> bool:
    return "keep_every" in args or "keep_every_time" in args


def multiple_at(args: dict[str, Any], step: int, time: float | None) -> float:
    """The last that has been reached. It is NaN if that can't be told, as for a track without interim maps."""
    if every := args.get("keep_every"):
        return int(step // every)
    return math.nan if time is None else intervals_in(time, args.get("keep_every_time", math.nan))


def multiple_before(args: dict[str, Any], first_step: int, first_time: float | None) -> float:
    """The last that came before the track began."""
    return -multiple_at(args, -first_step, first_time and -first_time) - 1


class Waiting:
    """One rank's shares in shared memory, oldest first. Its agent removes them once they are stored, or on disk."""

    def __init__(self) -> None:
        self._shares: deque[tuple[Path, int]] = deque()
        self._bytes = 0

    def has_room(self, size: int) -> bool:
        while self._shares and (len(self._shares) >= WAITING_MAX or self._bytes + size > WAITING_BYTES_MAX):
            if self._shares[0][0].exists():
                return False
            self._bytes -= self._shares.popleft()[1]
        return True

    def add(self, path: Path, size: int) -> None:
        self._shares.append((path, size))
        self._bytes += size
