"""Turns: a run is steered for a few steps and bare for the next few, and the load's clock stops in the bare ones.

The ranks work the turns out from a seed, so switching needs no message between them. Turns differ in length at random,
so that they can't keep time with a regrid. Rank 0 tells the load of each switch. Cutting the bare turns out of the
record then leaves one unbroken run under the whole load, and comparing the two kinds of turn gives what it cost.
"""

from __future__ import annotations

import asyncio
import json
import math
import multiprocessing
import queue
import random
import socket
import threading
import time
from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import cycle
from typing import Any, NamedTuple, Protocol

from bench.sweeps import spin
from bench.timeline.marks import Marks
from livesteer import Param

TICK_S = 0.001
TURN_S, TURN_STEPS_MIN = 0.2, 4


class Plan(NamedTuple):
    """What a client sets in the solver's parameters `turns`. They begin with the step after that."""

    seed: int = 0
    steps: int = 0  # in all the turns together
    length: int = TURN_STEPS_MIN  # of a turn, or one more
    control: bool = False  # the steered turns are bare too
    planted_s: float = 0.0  # of CPU time that each rank wastes at each boundary of those
    fetch_s: float = 0.0  # for which a rank blocks at a step whose arrays are asked for, as in a copy from a device

    @classmethod
    def fitted(cls, seed: int, seconds: float, step_s: float, turn_s: float = TURN_S) -> Plan:
        """Turns whose steered half lasts a little longer than `seconds`."""
        length = max(round(turn_s / step_s), TURN_STEPS_MIN)
        return cls(seed, round(2.1 * seconds / step_s) + 4 * length, length)

    def order(self) -> Iterator[bool]:
        """Whether each step is in a steered turn."""
        draw, left = random.Random(self.seed), self.steps
        for steered in cycle((False, True)):
            count = min(self.length + draw.getrandbits(1), left)
            yield from [steered] * count
            if not (left := left - count):
                return


def plan_params() -> dict[str, Param]:
    return {name: Param(value) for name, value in Plan()._asdict().items()}


class Switch(NamedTuple):
    step: int  # the first of a turn
    steered: bool
    bare_s: float  # the time in all bare turns so far


class Noise(Protocol):
    """Finds the part of each of rank 0's steps that says nothing about steering."""

    def begin(self) -> None: ...

    def end(self, comm: Any) -> list[float]: ...


def _native_steps(steering: Any) -> int:
    """How many have ended within the native step. Peers and releases up to 0.3.0 have none."""
    return int(getattr(getattr(steering, "_boundary", None), "plain_steps", 0))


class TurnTaker:
    """A rank's side. The solver calls the library at a boundary only if `steers` is true, and then calls `passed`."""

    def __init__(self, follower: str, comm: Any, sweeps: Noise | None = None, marks: Marks | None = None) -> None:
        self.steers = True
        self._follower = follower if comm.rank == 0 else ""
        self._comm = comm
        self._sweeps = sweeps
        self._marks = marks
        self._first_step = self._last_step = -1
        self._link: socket.socket | None = None
        self._plan = Plan()
        self._order: Iterator[bool] = iter(())
        self._in_steered_turn = True
        self._bare_s = self._switched_at = 0.0
        self._collectives: list[tuple[int, Sequence[str]]] = []  # the causes of each steered step's, in this plan
        self._native_before = 0  # so many steps had ended in the native step before this plan

    def fetch_s(self, step: int) -> float:
        return self._plan.fetch_s * (step <= self._last_step)

    def passed(self, step: int, params: Mapping[str, Any], steering: Any = None, causes: Sequence[str] = ()) -> None:
        """`params` are the solver's `turns`. The budget of `steering` earns nothing in bare turns.

        `causes` are those of the collectives that this step has had inside steering's calls.
        """
        if self._marks:
            self._marks.passed(step, self.steers)
        if self.steers and self._follower and step <= self._last_step:
            self._collectives.append((step, causes))
        if self.steers and params["seed"] != self._plan.seed:
            self._plan = Plan(*(params[name] for name in Plan._fields))
            self._order = self._plan.order()
            self._first_step, self._last_step = step + 1, step + self._plan.steps
            self._native_before, self._collectives = _native_steps(steering), []
            if self._sweeps:
                self._sweeps.begin()
            if self._marks:
                self._marks.begin()
        elif self._in_steered_turn and not self.steers:
            spin(self._plan.planted_s)
        planned, steered_before = next(self._order, None), self.steers
        self.steers = planned is None or (planned and not self._plan.control)
        if (planned is not False) != self._in_steered_turn:
            self._in_steered_turn = planned is not False
            self._switch(step + 1)
        if step == self._last_step:
            if self._marks:
                self._marks.end(self._comm.rank)
            imbalance_s = self._sweeps.end(self._comm) if self._sweeps else []
            native = (_native_steps(steering) - self._native_before) / (len(self._collectives) or 1)
            figures = {"imbalance_s": imbalance_s, "collectives": self._collectives, "native": native}
            self._send({"first": self._first_step} | figures)
        if hasattr(steering, "stop_clock"):  # peers and releases up to 8e48277 have no such clock
            if not self.steers:
                steering.stop_clock()
            elif not steered_before:
                steering.start_clock()

    def _switch(self, step: int) -> None:
        now = time.monotonic()
        self._bare_s += (now - self._switched_at) * self._in_steered_turn
        self._switched_at = now
        self._send(Switch(step, self._in_steered_turn, self._bare_s))

    def _send(self, message: Any) -> None:
        if self._follower:
            if not self._link:
                host, _, port = self._follower.rpartition(":")
                self._link = socket.create_connection((host, int(port)))
                self._link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._link.sendall(json.dumps(message).encode() + b"\n")


class LoadClock:
    """Unix time less the time in bare turns. The load's processes share one."""

    def __init__(self) -> None:
        self._bare_s = multiprocessing.RawValue("d", 0.0)
        self._stopped_at = multiprocessing.RawValue("d", math.inf)

    def follow(self, switch: Switch) -> None:
        self._bare_s.value = switch.bare_s
        self._stopped_at.value = math.inf if switch.steered else time.time()

    def now(self) -> float:
        return min(self._stopped_at.value, time.time()) - self._bare_s.value

    async def until(self, reading: float, exact: bool = False) -> float:
        """Returns the Unix time at which the clock had that reading. An `exact` wait ends by spinning."""
        while True:
            stopped_at = self._stopped_at.value
            due = reading + self._bare_s.value
            early_s = due - time.time()
            if due > stopped_at:
                await asyncio.sleep(max(early_s, TICK_S))
            elif early_s <= 0:
                return due
            else:
                await asyncio.sleep(early_s + TICK_S if not exact else early_s - TICK_S if early_s > 2 * TICK_S else 0)

    async def running(self) -> None:
        while self._stopped_at.value < math.inf:
            await asyncio.sleep(TICK_S)


class Follower:
    """The load's side: it hears rank 0's switches at `address`, and keeps the load's clock by them."""

    def __init__(self, address: str = "") -> None:
        self.address = address
        self.clock = LoadClock()
        self.switches = [Switch(0, True, 0.0)]
        self.ended: queue.Queue[dict[int, float]] = queue.Queue()  # at the end of a plan, each step's imbalance
        self.collectives: list[tuple[int, list[str]]] = []  # by then, the causes of each steered step's
        self.native_share = 0.0  # and the share of those that rank 0 ended within the native step
        self._heard_at = [0.0]

    def cut(self, at: float) -> float:
        """A Unix time, less the bare turns that had ended by then. A reply that comes within one has waited for it."""
        return at - self.switches[bisect_right(self._heard_at, at) - 1].bare_s

    def hear(self, switch: Switch, at: float) -> None:
        self.switches.append(switch)
        self._heard_at.append(at)
        self.clock.follow(switch)

    def listen(self, listener: socket.socket) -> None:
        with suppress(OSError), listener.accept()[0] as link, link.makefile("rb") as stream:
            for message in map(json.loads, stream):
                if isinstance(message, dict):
                    self.collectives, self.native_share = message["collectives"], message["native"]
                    self.ended.put(dict(enumerate(message["imbalance_s"], message["first"])))
                else:
                    self.hear(Switch(*message), time.time())
        self.clock.follow(self.switches[-1]._replace(steered=True))  # the solver has gone, so let the load end


@contextmanager
def following(host: str = "127.0.0.1", port: int = 0) -> Iterator[Follower]:
    with socket.create_server((host, port)) as listener:
        follower = Follower(f"{host}:{listener.getsockname()[1]}")
        threading.Thread(target=follower.listen, args=[listener], daemon=True).start()
        try:
            yield follower
        finally:
            listener.shutdown(socket.SHUT_RDWR)
