"""One attempt's ranks: greenlets that meet in collectives, with a communicator that checks they all take part."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import numpy as np

from livesteer.model.cluster import split_address
from livesteer.wire import link, tree
from tests.simulator.loop import Process


@dataclass
class Collective:
    kind: tuple[Any, ...]
    given: list[Any] = field(default_factory=list)
    waiting: list[Callable[[float], None]] = field(default_factory=list)
    done_at: float | None = None
    finished: int = 0

    @cached_property
    def least(self) -> np.ndarray:
        return np.minimum.reduce(self.given)


class Comm:
    """`shared` holds the collectives that are under way, by their number in each rank's sequence."""

    def __init__(self, process: Process, rank: int, size: int, shared: dict[int, Collective], delay_s: float) -> None:
        self.rank, self.size = rank, size
        self.broadcasts = self.calls = 0
        self._process, self._shared, self._delay_s = process, shared, delay_s

    def minimum(self, values: np.ndarray) -> None:
        self._start_minimum(values).Wait()

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        self.broadcasts += 1
        given = self._wait(*self._join(("broadcast", root), data if self.rank == root else None)).given
        return next(item for item in given if item is not None)

    def _start_minimum(self, values: np.ndarray) -> Request:
        joined = self._join(("minimum", len(values)), values.copy())
        return Request(lambda: np.copyto(values, self._wait(*joined).least))

    def _join(self, kind: tuple[Any, ...], value: Any) -> tuple[int, Collective]:
        self.calls += 1
        collective = self._shared.setdefault(self.calls, Collective(kind))
        if collective.kind != kind:
            self._process.scheduler.fail("collectives", f"rank {self.rank} calls {kind}, and others {collective.kind}")
        collective.given.append(value)
        if len(collective.given) == self.size:
            collective.done_at = self._process.time() + self._delay_s
            for wake in collective.waiting:
                wake(self._delay_s)
        return self.calls, collective

    def _wait(self, number: int, collective: Collective) -> Collective:
        process = self._process
        if collective.done_at is None:
            collective.waiting.append(process.waker())
            process.block()
        elif collective.done_at > process.time():
            process.sleep(collective.done_at - process.time())
        collective.finished += 1
        if collective.finished == self.size:
            del self._shared[number]
        return collective


class StartingComm(Comm):
    """Like MPI, it can start a reduction and finish it later."""

    start_minimum = Comm._start_minimum
    independent = True


class OverlappingComm(StartingComm):
    """Like Saltmarsh's sockets, it can have several under way."""

    overlaps, independent = True, False


class Request:
    def __init__(self, wait: Callable[[], Any]) -> None:
        self.Wait = wait

    def Test(self) -> bool:
        return False


def exchange(
    process: Process, address: str, messages: list[Any], decoder: Any, timeout_s: float, keys: Any, working_s: float
) -> Any:
    """Stands in for `livesteer.wire.link.exchange`, the blocking call of rank 0."""
    wake, answers = process.waker(), []
    heard_at, until = process.time(), process.time() + working_s

    def answered(_: link.Link, message: Any) -> None:
        nonlocal heard_at
        heard_at = process.time()
        if not isinstance(message, tree.Beat):
            answers.append(message)
            wake()

    def check_silence() -> None:
        if (left_s := min(heard_at + timeout_s, until) - process.time()) > 1e-6 and not end.is_closing():
            process.call_later(left_s, check_silence)
        else:
            wake()

    def connected() -> None:
        if end.refused:
            wake()
        elif not end.is_closing():
            opened = end.attach(link.Link(decoder, answered, lambda _: wake(), accepted=False))
            for message in messages:
                opened.send(message)

    end = process.network.dial(process, *split_address(address), connected)
    process.call_later(min(timeout_s, working_s), check_silence)
    process.block()
    end.close()
    if not answers:
        raise ConnectionRefusedError(address) if end.refused else TimeoutError(address)
    return answers[0]
