"""Keeps an agent's bulk work within the budget.

The budget saves up credit over a few steps. If those are long, it could pay for most of a large gather at once, which
would then add more than the budget for as long as it lasted. So a gather from a spare core also keeps an even pace.
"""

from __future__ import annotations

import math
import socket
import threading
import time
from typing import TYPE_CHECKING, Any

from livesteer.agent.meter import SPARE_WEIGHT
from livesteer.frames import control, mailbox
from livesteer.model.budget import KINDS

if TYPE_CHECKING:
    from livesteer.agent import Agent

# Each step waits for the busiest node, so many small bursts on all nodes cost less than a few long ones.
SLICE_BYTES, SHARED_SLICE_BYTES = 4 << 20, 256 << 10
_BUFFERS_MAX = 512
_BYTE_S = 5e-10  # the upper end of what was measured: bytes that are sent with no copy still cross the memory bus
_ALLOCATED_BYTE_S = 1e-10  # the time that it takes to clear
_NAP_S, _SHARED_NAP_S, _PAUSE_S_MAX = 0.004, 0.02, 1.0  # a rest can end early, so look again this often
_HEAD_START_S = 0.5


class EvenPace:
    """Amounts are in seconds of an agent's work. A pause earns only a head start, but trials' rests are made up for."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._credit_s, self._spent_at, self._rate = 0.0, -math.inf, math.inf

    def spend(self, work_s: float, rate: float, step_s: float) -> None:
        """`rate` is the share of a core to keep to."""
        with self._lock:
            now, self._rate = time.monotonic(), rate
            gap_s = now - self._spent_at
            most_s = self._rate * (_HEAD_START_S + (2 * step_s if gap_s < 2 * _PAUSE_S_MAX else 0.0))
            self._credit_s, self._spent_at = min(self._credit_s + self._rate * gap_s, most_s) - work_s, now

    @property
    def debt_s(self) -> float:
        """How long until more may be sent."""
        return self._spent_at - self._credit_s / self._rate - time.monotonic()


class Pacer:
    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._owed_s = 0.0  # an amount that is lost or repeated in a race does no harm
        self._even = EvenPace()

    @property
    def slice_bytes(self) -> int:
        return SHARED_SLICE_BYTES if self._agent.meter.shared else SLICE_BYTES

    def wait(self, least_s: float = 0.0) -> None:
        """Blocks until a slice is affordable. The wait is bounded, so that the reader can tell it from silence."""
        meter, until = self._agent.meter, time.monotonic() + _PAUSE_S_MAX
        if least_s > 0:
            time.sleep(min(least_s, _PAUSE_S_MAX))
        meter.charge(mailbox.BULK_S)
        while meter.pause_s(readers := self._agent.frames.readers, mailbox.BULK_S) > 0 and time.monotonic() < until:
            # Each waking is charged, and frequent ones could take all of a small income.
            debt_s = min(meter.debt_s(readers, mailbox.BULK_S), until - time.monotonic())
            time.sleep(max(debt_s, _SHARED_NAP_S if meter.shared else _NAP_S))

    def allocated(self, size: int) -> None:
        """On a spare core this is paid for with the next bytes sent, and by size: a virtual machine's host can take
        forty times as long as the clearing does, and spreading that out only gets in the way of more regrids."""
        if self._agent.meter.shared:
            self.wait()
        else:
            self._owed_s += size * _ALLOCATED_BYTE_S

    def send(self, stream: socket.socket, buffers: list[memoryview]) -> None:
        """Send all of them, a slice at a time."""
        pending, room = buffers[::-1], 0
        while pending:
            if room <= 0:
                self.wait(self._even.debt_s)
                room = self.slice_bytes
            batch, size = [], 0
            for buffer in pending[: -_BUFFERS_MAX - 1 : -1]:
                batch.append(buffer[: room - size])
                if (size := size + len(batch[-1])) >= room:
                    break
            sent = stream.sendmsg(batch)
            room -= sent
            self._charge(sent)
            while pending and sent >= len(pending[-1]):
                sent -= len(pending.pop())
            if sent:
                pending[-1] = pending[-1][sent:]

    def _charge(self, sent: int) -> None:
        meter, readers = self._agent.meter, self._agent.frames.readers
        owed_s, self._owed_s = self._owed_s, 0.0
        work_s = 0.0 if meter.shared else sent * _BYTE_S + owed_s
        meter.charge(mailbox.BULK_S, work_s)
        if work_s and math.isfinite(meter.income(readers)[0]):  # or else there is no step to protect
            self._even.spend(work_s, _even_rate(readers[0].floats), readers[0].floats[control.STEP_S])


def _even_rate(floats: Any) -> float:
    """Savings may make up for what other work takes from the income, but only double it.

    All steering is then charged at most one and a half times the budget's aim.
    """
    income, price = floats[control.BULK + control.RATE], floats[control.BULK + control.PRICE]
    others = sum(floats[at] for at, kind in enumerate(KINDS, control.SHARES) if kind != "bulk")
    return float(income + min(others / price, income)) / SPARE_WEIGHT
