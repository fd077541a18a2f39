"""What each kind of request has been seen to cost."""

from __future__ import annotations

import math
from collections.abc import Hashable

from msgspec import Struct

_KINDS_MAX = 8192
_GAIN = 0.25  # of each reading
LEAP, _PEAK_KEPT = 3.0, 0.9
_IN_A_ROW = 3  # Where a quarter of the readings have some rank's stall, two in a row are common.


class _Weight(Struct, gc=False):
    """Both are ratios to a request's own guess."""

    usual: float
    peak: float  # of recent readings
    first: bool  # there has been only one reading
    retried: bool = False  # and another request has been let in since
    leapt: bool = False  # the last reading was far above those before it, and may have been an exception
    latest: tuple[float, ...] = ()  # the last readings that were given to `clip`


class Weights:
    """A small request is mostly fixed costs and says little about a large one, so sizes are kept apart by fours."""

    def __init__(self) -> None:
        self._weights: dict[tuple[Hashable, int], _Weight] = {}

    def get(self, kind: Hashable, guess: float) -> float | None:
        """None until a request of this kind and size has been measured."""
        weight = self._weights.get((kind, _size(guess)))
        return weight.usual * guess if weight else None

    def deserves_retry(self, kind: Hashable, guess: float) -> bool:
        """Whether its only reading is of a first call, which may have imported or compiled something."""
        weight = self._weights.get((kind, _size(guess)))
        return bool(weight and weight.first and not weight.retried)

    def note_leap(self, kind: Hashable, guess: float) -> None:
        """The last reading is in doubt, so a lower next one replaces it."""
        self._weights[kind, _size(guess)].leapt = True

    def is_in_doubt(self, kind: Hashable, guess: float) -> bool:
        """Whether it has leapt, and no request has been let in since to find out."""
        weight = self._weights.get((kind, _size(guess)))
        return bool(weight and weight.leapt and not weight.retried)

    def note_retry(self, kind: Hashable, guess: float) -> None:
        if weight := self._weights.get((kind, _size(guess))):
            weight.retried = True

    def lower(self, kind: Hashable, guess: float, cost: float) -> None:
        """A reading has proved far too high, and this is the true one."""
        key, ratio = (kind, _size(guess)), cost / max(guess, 1e-9)
        if (known := self._weights.get(key)) and ratio < known.usual:
            self._weights[key] = _Weight(ratio, ratio, known.first, known.retried)

    def clip(self, kind: Hashable, guess: float, cost: float) -> float:
        """What is believed of a reading, for a kind whose cost follows its guess. The rest was some rank's stall.

        A stall only ever adds, so the least of the last few readings has none.
        """
        if not (weight := self._weights.get((kind, _size(guess)))):
            return cost
        weight.latest = (*weight.latest[1 - _IN_A_ROW :], cost / guess)
        least = min(weight.latest) if len(weight.latest) == _IN_A_ROW else min(*weight.latest, weight.usual)
        return min(cost, LEAP * max(least, min(weight.usual, 1.0)) * guess)

    def learn(self, kind: Hashable, guess: float, cost: float, at_once: bool = False) -> None:
        """A cost is the largest of any rank's, and so is often some hiccup.

        So a leap counts only if another was recent, or if the kind's cost is apt to leap and so counts `at_once`.
        A first call may import or compile, so a second that costs less replaces it.
        """
        key, ratio = (kind, _size(guess)), cost / max(guess, 1e-9)
        known = self._weights.pop(key, None)
        if not known or ((known.first or known.leapt) and ratio < known.usual):
            self._weights[key] = _Weight(ratio, ratio, first=not known)
        else:
            usual, peak = known.usual, _PEAK_KEPT * known.peak
            believed = ratio if at_once or ratio <= known.peak else min(ratio, max(LEAP * usual, known.peak))
            usual += _GAIN * (believed - usual)
            self._weights[key] = _Weight(usual, max(ratio, peak), first=False, latest=known.latest)
        if len(self._weights) > _KINDS_MAX:
            del self._weights[next(iter(self._weights))]


def _size(guess: float) -> int:
    return math.frexp(guess)[1] // 2
