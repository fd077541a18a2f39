"""Charges the agent's CPU time to the ranks' budget, when it runs on their cores."""

from __future__ import annotations

import os
import threading
from time import monotonic, process_time

from livesteer.frames import control, mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.reader import RankReader
from livesteer.model.budget import FRAME_INTERVAL_S, burst_s

_PAUSE_S_MAX = 30.0
_REST_S_MAX = 0.05


class Meter:
    """The ranks put the greatest charge on any node into the ballot, and all agents see the credit that is left.

    An agent never holds work back, since its frames would expire and its bursts would miss those of other nodes.
    It says how long the debt takes to pay, and the gateway waits that long before it sends more.
    """

    def __init__(self, box: Mailbox, shared: bool | None) -> None:
        self._box, self._setting = box, shared
        self.shared = False
        self.stalled = False  # the step is stuck, so there is nothing to slow down
        self._lock = threading.Lock()  # bulk streams charge from threads
        self._cpu_s = process_time()

    def place(self, readers: list[RankReader]) -> None:
        """Work out whether a core is left over for the agent."""
        own, theirs = os.sched_getaffinity(0), set()
        for reader in readers:
            try:
                theirs |= os.sched_getaffinity(reader.ints[control.PID])
            except OSError:
                theirs |= own
        spare = own - theirs or len(theirs) > len(readers)
        self.shared = not spare if self._setting is None else self._setting
        self._box.floats[mailbox.CROWDED_CORES] = len(theirs) if len(theirs) < len(readers) else 0
        self._cpu_s = process_time()

    def charge(self, for_frames: bool = False) -> None:
        """What frames cost here counts in the ranks' account for them, which sets how many are kept."""
        if self.shared:
            with self._lock:
                cpu_s, self._cpu_s = self._cpu_s, process_time()
                self._box.floats[mailbox.AGENT_CPU_S] += self._cpu_s - cpu_s
                if for_frames:
                    self._box.floats[mailbox.AGENT_FRAMES_S] += self._cpu_s - cpu_s

    def pause_s(self, readers: list[RankReader], reserve_s: float = 0.0) -> float:
        """How long until the credit is back up to `reserve_s`, which lets one kind of work yield to another."""
        if not self.shared or not readers or self.stalled:
            return 0.0
        self.charge()
        self._box.ints[mailbox.WORKED] += 1
        floats = readers[0].floats
        if not floats[control.SHARE] or readers[0].ints[control.ENDED]:
            return 0.0
        unseen_s = self._box.floats[mailbox.AGENT_CPU_S] - floats[control.AGENT_CPU_SEEN_S]
        debt_s = unseen_s + reserve_s - floats[control.CREDIT_S]
        since_s = monotonic() - floats[control.COUNTED_AT]
        return min(max(debt_s / floats[control.SHARE] - since_s, 0.0), _PAUSE_S_MAX)

    def rest_s(self, readers: list[RankReader]) -> float:
        """Waking is dearer than answering, so as credit runs low the agent asks for fewer and larger batches."""
        if not self.shared or not readers or not (floats := readers[0].floats)[control.SHARE]:
            return 0.0
        spent = 1 - floats[control.CREDIT_S] / (floats[control.SHARE] * burst_s(floats[control.STEP_S]))
        longest_s = min(max(floats[control.STEP_S], FRAME_INTERVAL_S) / 2, _REST_S_MAX)
        return longest_s * min(max(2 * spent - 0.2, 0.0), 1.0)
