"""The collectives of Saltmarsh's ranks: slowed as between machines, and counted by what caused them.

On one machine a reduction takes microseconds, which hides what each one that steering adds costs on a cluster.
Only the socket transport is changed, which is the one that `stage` and `apart` use.
"""

from __future__ import annotations

import sys
import time
from collections import Counter
from collections.abc import Callable, Container
from types import FrameType
from typing import Any

_STEERING = ("livesteer.", "saltmarsh.steered")
_PLUMBING = "livesteer.rank.collectives"


class Collectives:
    """Makes each collective of this process take `delay_s` longer. Rank 0 notes those inside steering's calls."""

    def __init__(self, delay_s: float) -> None:
        from saltmarsh.comm.sockets import SocketCommunicator

        self._causes: list[str] = []
        for name in ("_reduce", "broadcast"):
            setattr(SocketCommunicator, name, self._slowed(getattr(SocketCommunicator, name), delay_s))

    def take(self) -> list[str]:
        """The causes of those since the last call."""
        causes, self._causes = self._causes, []
        return causes

    def _slowed(self, collective: Callable[..., Any], delay_s: float) -> Callable[..., Any]:
        def slowed(comm: Any, *given: Any, **named: Any) -> Any:
            result = collective(comm, *given, **named)
            if comm.rank == 0 and (cause := cause_of(sys._getframe(1))):
                self._causes.append(cause)
            if delay_s:
                time.sleep(delay_s)
            return result

        return slowed


def cause_of(frame: FrameType | None) -> str:
    """The innermost function of steering that led here, or nothing if the solver made the call for itself."""
    while frame:
        module = frame.f_globals.get("__name__", "")
        if module.startswith(_STEERING) and not module.startswith(_PLUMBING):
            return f"{module.rpartition('.')[2]}.{frame.f_code.co_name}"
        frame = frame.f_back
    return ""


def per_step(noted: list[tuple[int, list[str]]], steps: Container[int]) -> dict[str, Any]:
    """Of the steered steps among `steps`. One collective of each takes the place of the solver's own reduction."""
    inside = [causes for step, causes in noted if step in steps]
    counts = Counter(cause for causes in inside for cause in causes)
    if not counts:
        return {}
    by_cause = {cause: round(count / len(inside), 3) for cause, count in counts.most_common()}
    return {"collectives": by_cause, "collectives_added": round(counts.total() / len(inside) - 1, 3)}
