"""Keeps an agent's bulk work within the budget: it goes a slice at a time, and waits while the meter says so."""

from __future__ import annotations

import socket
import time
from collections.abc import Callable
from functools import partial

from livesteer.agent.meter import Meter
from livesteer.wire.splice import send_some

# Each step waits for the busiest node, so many small bursts on all nodes cost less than a few long ones.
SLICE_BYTES, _SHARED_UPLOAD_SLICE_BYTES = 4 << 20, 2 << 20
_SLICE_BYTES_MIN = 256 << 10
_SLICE_BYTES_PER_S = 5e8  # of the CPU time that one step allows; a slice takes about half of that
_BUFFERS_MAX = 512
_NAP_S, _SHARED_NAP_S = 0.004, 0.02  # each waking is charged, and frequent ones could take all of a small income
_PAUSE_S_MAX = 1.0


class Pacer:
    def __init__(self, meter: Meter, uploads: bool = False) -> None:
        self._meter = meter
        self._uploads = uploads

    @property
    def shared(self) -> bool:
        """Whether the agent runs on the ranks' cores."""
        return self._meter.shared

    @property
    def slice_bytes(self) -> int:
        """On many nodes some slice falls in every step, so a single one must fit in what a step allows."""
        if not self.shared:
            return SLICE_BYTES
        if self._uploads:  # All nodes take it in the same few steps.
            return _SHARED_UPLOAD_SLICE_BYTES
        return int(min(max(_SLICE_BYTES_PER_S * self._meter.bulk_step_s, _SLICE_BYTES_MIN), SLICE_BYTES))

    def wait(self) -> None:
        """Blocks until a slice is affordable. The wait is bounded, so that the reader can tell it from silence."""
        until = time.monotonic() + _PAUSE_S_MAX
        self._meter.charge_bulk(self._uploads)
        while (pause_s := min(self._meter.bulk_pause_s(self._uploads), until - time.monotonic())) > 0:
            time.sleep(max(pause_s, _SHARED_NAP_S if self.shared else _NAP_S))

    def allocated(self) -> None:
        """On a spare core there is no wait, since spreading the work out only gets in the way of more regrids."""
        if self.shared:
            self.wait()

    def send(self, stream: socket.socket, buffers: list[memoryview]) -> None:
        self.write(partial(send_some, stream), buffers)

    def write(self, write_some: Callable[[list[memoryview]], int], buffers: list[memoryview]) -> None:
        """Write all of them, a slice at a time."""
        pending, room = buffers[::-1], 0
        while pending:
            if room <= 0:
                self.wait()
                room = self.slice_bytes
            batch, size = [], 0
            for buffer in pending[: -_BUFFERS_MAX - 1 : -1]:
                batch.append(buffer[: room - size])
                if (size := size + len(batch[-1])) >= room:
                    break
            sent = write_some(batch)
            room -= sent
            while pending and sent >= len(pending[-1]):
                sent -= len(pending.pop())
            if sent:
                pending[-1] = pending[-1][sent:]
        self._meter.charge_bulk(self._uploads)
