"""What each kind of request has been seen to cost."""

from __future__ import annotations

import math

_KINDS_MAX, _LEAP, _PEAK_KEPT = 4096, 3.0, 0.9


class Prices:
    """It learns ratios to the requests' own guesses, for each kind and for each size, in steps of four.

    A small request is mostly fixed costs, so it says little about a large one.
    """

    def __init__(self, warms_up: bool = False) -> None:
        """If it `warms_up`, as by importing or compiling, a second time that is less replaces the first."""
        self._warms_up = warms_up
        self._kinds: dict[object, dict[int, tuple[float, float, bool]]] = {}  # usual, recent peak, and if timed once

    def price(self, kind: object, guess: float) -> float | None:
        """None until a request of this kind has been timed that was at least as large."""
        if not (sizes := self._kinds.get(kind)):
            return None
        if (size := _size(guess)) not in sizes and (size := min([it for it in sizes if it > size], default=0)) == 0:
            return None
        return guess * sizes[size][0]

    def learn(self, kind: object, guess: float, cost: float) -> None:
        """A time is the longest of any rank's, and so often some hiccup. A leap counts only if another was recent."""
        if kind not in self._kinds and len(self._kinds) >= _KINDS_MAX:
            del self._kinds[next(iter(self._kinds))]
        sizes, size, ratio = self._kinds.setdefault(kind, {}), _size(guess), cost / max(guess, 1e-9)
        usual, peak, once = sizes.get(size, (ratio, ratio, False))
        if once and self._warms_up and ratio < usual:
            usual = peak = ratio
        usual = 0.75 * usual + 0.25 * min(ratio, max(_LEAP * usual, peak))
        sizes[size] = usual, max(ratio, _PEAK_KEPT * peak), size not in sizes


def slow_price(price: float, shared: bool) -> float:
    """Of a second that an agent spends on a slow view. On the ranks' cores, little of that fits into their slack."""
    return max(price, 1.0) if shared else price


def _size(guess: float) -> int:
    """From 1."""
    return math.frexp(max(guess, 1e-9) * 4e9)[1] // 2
