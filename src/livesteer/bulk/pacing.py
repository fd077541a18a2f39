"""Keeps an agent's bulk work within the budget."""

from __future__ import annotations

import socket
import time
from typing import TYPE_CHECKING

from livesteer.frames import mailbox

if TYPE_CHECKING:
    from livesteer.agent import Agent

# Each step waits for the busiest node, so many small bursts on all nodes cost less than a few long ones.
SLICE_BYTES, SHARED_SLICE_BYTES = 4 << 20, 256 << 10
_BUFFERS_MAX = 512
_BYTE_S = 6e-10  # the middle of what was measured: bytes that are sent with no copy still cross the memory bus
_ALLOCATED_BYTE_S = 1e-10  # the time that it takes to clear
_NAP_S, _SHARED_NAP_S, _PAUSE_S_MAX = 0.004, 0.02, 1.0  # a rest can end early, so look again this often


class Pacer:
    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._owed_s = 0.0  # an amount that is lost or repeated in a race does no harm

    @property
    def slice_bytes(self) -> int:
        return SHARED_SLICE_BYTES if self._agent.meter.shared else SLICE_BYTES

    def wait(self) -> None:
        """Blocks until a slice is affordable. The wait is bounded, so that the reader can tell it from silence."""
        meter, until = self._agent.meter, time.monotonic() + _PAUSE_S_MAX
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
        meter, pending, room = self._agent.meter, buffers[::-1], 0
        while pending:
            if room <= 0:
                self.wait()
                room = self.slice_bytes
            batch, size = [], 0
            for buffer in pending[: -_BUFFERS_MAX - 1 : -1]:
                batch.append(buffer[: room - size])
                if (size := size + len(batch[-1])) >= room:
                    break
            sent = stream.sendmsg(batch)
            room -= sent
            owed_s, self._owed_s = self._owed_s, 0.0
            meter.charge(mailbox.BULK_S, 0.0 if meter.shared else sent * _BYTE_S + owed_s)
            while pending and sent >= len(pending[-1]):
                sent -= len(pending.pop())
            if sent:
                pending[-1] = pending[-1][sent:]
