"""Where the points were that a command chose by id, so that a repeat which reaches others is found.

An outcome keeps a digest of their positions, which allows for no rounding. If the points are few it keeps the positions
too. A repeat has then reached the same ones if each is still the nearest of its set to where it was.
"""

from __future__ import annotations

import zlib

import numpy as np
from msgspec.structs import replace

from livesteer.commands.reach import POSITIONS_MAX
from livesteer.model.entries import Outcome
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.objects.objects import Points
from livesteer.wire import codec


class Whereabouts:
    """For one command or group. `saved` is its outcome in an earlier attempt. A part's last survey counts."""

    def __init__(self, comm: Communicator, saved: Outcome | None) -> None:
        self._comm = comm
        self._saved = saved
        self._digests: dict[int, int] = {}  # Each of these three is by the identity of a part.
        self._positions: dict[int, np.ndarray] = {}
        self._is_same: dict[int, bool] = {}

    def note(self, part: int, points: object, digest: int, positions: np.ndarray) -> None:
        """Collective. `positions` has a row of three for each id, or none at all."""
        self._digests[part] = digest
        self._positions[part] = positions
        start = sum([len(it) for it in list(self._positions.values())[: list(self._positions).index(part)]])
        before = np.reshape(self._saved.positions if self._saved else (), (-1, 3))[start : start + len(positions)]
        is_comparable = 0 < len(before) == len(positions)
        self._is_same[part] = not digest or (
            is_comparable and (np.array_equal(before, positions) or self._are_nearest(points, before, positions))
        )

    def add_to(self, result: Result) -> Result:
        if not (digests := [it for it in self._digests.values() if it]):
            return result
        if self._saved and all(self._is_same.values()):
            return replace(result, reached=self._saved.reached, positions=self._saved.positions)
        positions = np.concatenate(list(self._positions.values()))
        kept = tuple(positions.ravel().tolist()) if len(positions) <= POSITIONS_MAX else ()
        return replace(result, reached=zlib.crc32(codec.encode(digests)) or 1, positions=kept)

    def _are_nearest(self, points: object, before: np.ndarray, now: np.ndarray) -> bool:
        least = np.full(len(before), np.inf)
        if isinstance(points, Points) and not points.is_empty:
            own = points.rows.positions[~points.rows.ghost]
            least[:] = [_squared(own, it[: own.shape[1]]).min(initial=np.inf) for it in before]
        self._comm.minimum(least)
        return bool((_squared(now, before) <= least).all())


def _squared(some: np.ndarray, others: np.ndarray) -> np.ndarray:
    with np.errstate(all="ignore"):
        return np.square(some - others).sum(1)
