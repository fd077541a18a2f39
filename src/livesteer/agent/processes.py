"""What the operating system says of a node's ranks."""

from __future__ import annotations

import psutil

from livesteer.frames import control
from livesteer.frames.reader import RankReader

_HALTED = {psutil.STATUS_ZOMBIE: "dead", psutil.STATUS_STOPPED: "stopped", psutil.STATUS_TRACING_STOP: "stopped"}


def rank_state(reader: RankReader) -> str:
    """One of dead, stopped, waiting (in the ballot's reduction) and working."""
    return _halted(reader.ints[control.PID]) or ("waiting" if reader.ints[control.VOTING] else "working")


def count_running(readers: list[RankReader]) -> int:
    """The ranks that have neither closed the run nor been killed or stopped."""
    return sum(not (reader.ints[control.ENDED] or _halted(reader.ints[control.PID])) for reader in readers)


def _halted(pid: int) -> str:
    try:
        return _HALTED.get(psutil.Process(pid).status(), "")
    except psutil.Error:
        return "dead"
