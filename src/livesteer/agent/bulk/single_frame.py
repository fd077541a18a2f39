"""Lets a large gather begin with nothing allocated, by having the ranks keep one frame fewer.

Meanwhile a rank writes each step over the older of its two frames, in place of the pinned buffer. A query that
is under way at that moment loses its frame and is asked again, which is rare only if steps are long. Queries that need
the older frame for longer would never be answered: slow ones, and all of them if ranks drift apart or a node is silent.
So once one is lost well after a step's end, this is no longer bearable, and lasts only until there are reserves.
"""

from __future__ import annotations

import asyncio
from collections import deque

from livesteer.agent.answers import Answerer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.model.spec import ObjectSpec

_STEP_S_MIN, _LACKING_BYTES_MIN = 0.4, 256 << 20
_LOOK_S = 0.1


class SingleFrame:
    """Used on the loop."""

    def __init__(self, frames: NodeFrames, answerer: Answerer) -> None:
        self.bearable = False
        self._frames, self._answerer = frames, answerer
        self._timer: asyncio.TimerHandle | None = None
        self._looks: deque[tuple[int, int]] = deque(maxlen=3)  # the newest frame, and the answers lost so far

    def suits(self, spec: ObjectSpec, fields: list[str], lacking_bytes: int) -> bool:
        """A static field's buffer belongs to both frames, so neither can give it up."""
        if lacking_bytes < _LACKING_BYTES_MIN or any(spec.fields[name].static for name in fields):
            return False
        return bool(self._frames.readers[0].floats[control.STEP_S] >= _STEP_S_MIN)

    def begin(self, until: float) -> None:
        self.end()
        self.bearable = True
        self._look()
        self.extend(until)

    def extend(self, until: float) -> None:
        """To this monotonic time, if it has begun."""
        if self._timer:
            self._tell_ranks(until)

    def end(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._tell_ranks(0.0)
        self._timer, self.bearable = None, False
        self._looks.clear()

    def _tell_ranks(self, until: float) -> None:
        for reader in self._frames.readers:
            reader.floats[control.SINGLE_FRAME_UNTIL] = until

    def _look(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(_LOOK_S, self._look)
        self._looks.append((self._frames.most(control.NEWEST), self._answerer.lost))
        if len(self._looks) == 3:
            (newest_before, _), (_, lost_before), (newest, lost) = self._looks
            self.bearable &= newest != newest_before or lost == lost_before
