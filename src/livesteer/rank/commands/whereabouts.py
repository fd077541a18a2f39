"""Where the points were that a command chose by id, so that a repeat which reaches others is found.

An outcome keeps a digest of their positions, which allows for no rounding. If the points are few it keeps the positions
too. A repeat has then reached the same ones if each position has only been rounded, by little, and no other point
is as near to where it was.
"""

from __future__ import annotations

import zlib

import numpy as np
from msgspec.structs import replace

from livesteer.commands.reach import POSITIONS_MAX
from livesteer.model.entries import Outcome
from livesteer.rank.collectives.comm import Communicator, anywhere
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.objects.objects import Points
from livesteer.wire import codec

_ROUNDING_MAX = 5e-3  # A position may be rounded by this share of the domain's longest side.
_UNITS = 10.0 ** np.arange(-20, 21)  # It may be rounded to a multiple of any of these.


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
            is_comparable and (np.array_equal(before, positions) or self._are_rounded(points, before, positions))
        )

    def add_to(self, result: Result) -> Result:
        if not (digests := [it for it in self._digests.values() if it]):
            return result
        if self._saved and all(self._is_same.values()):
            return replace(result, reached=self._saved.reached, positions=self._saved.positions)
        positions = np.concatenate(list(self._positions.values()))
        kept = tuple(positions.ravel().tolist()) if len(positions) <= POSITIONS_MAX else ()
        return replace(result, reached=zlib.crc32(codec.encode(digests)) or 1, positions=kept)

    def _are_rounded(self, points: object, before: np.ndarray, now: np.ndarray) -> bool:
        if not (_is_rounding(now, before) | _is_rounding(before, now)).all():
            return False
        is_clear = True
        if isinstance(points, Points):
            moved = _squared(now, before)
            is_clear = bool(
                moved.max() <= (_ROUNDING_MAX * np.ptp(np.reshape(points.spec.domain, (2, -1)), 0).max()) ** 2
            )
            own = points.rows.positions[~points.rows.ghost]
            for was, at, squared in zip(before[:, : own.shape[1]], now[:, : own.shape[1]], moved, strict=True):
                is_clear &= bool((own[_squared(own, was) <= squared] == at).all())
        return not anywhere(self._comm, not is_clear)


def _is_rounding(rough: np.ndarray, fine: np.ndarray) -> np.ndarray:
    """For each coordinate: whether it is the other with fewer decimal digits, as nearly as float32 can tell."""
    with np.errstate(all="ignore"):
        rough, fine = rough[..., None], fine[..., None]
        slack = np.finfo(np.float32).eps * np.abs(fine)
        is_multiple = np.abs(np.rint(rough / _UNITS) * _UNITS - rough) <= slack
        return (is_multiple & (np.abs(rough - fine) <= _UNITS / 2 + slack)).any(-1)


def _squared(some: np.ndarray, others: np.ndarray) -> np.ndarray:
    with np.errstate(all="ignore"):
        return np.square(some - others).sum(1)
