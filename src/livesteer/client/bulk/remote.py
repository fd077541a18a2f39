"""A client's bulk connections, through whichever gateways answer. Everything here blocks, and runs in threads."""

from __future__ import annotations

import contextlib
import socket
import threading
from collections.abc import Callable
from time import monotonic
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from livesteer.client.places import Place
from livesteer.model.entries import Blob
from livesteer.model.errors import Ended, Overloaded, RankDied, SteeringError, Unavailable
from livesteer.wire import api, blobs, bulk, resending, secure

READY_S = 2.0  # a gateway says Ready before it does anything else
_NEAR_S = 0.01
_SHUN_S = 10.0
_RETRY_S, _STUCK_S = 0.1, 0.55

Result = TypeVar("Result")


class Remote:
    """Reads a gather's chunks, or uploads an array, and moves to another gateway if one fails."""

    def __init__(self, places: list[Place], token: str) -> None:
        self.ways = len(places)
        self.near = False
        self._nodes = 0  # that hold some of the gather
        self.given_up = threading.Event()
        self._ready_s = 0.0  # how long the last Ready took
        self._places, self._token = places, token
        self._sending: tuple[Place, socket.socket, float] | None = None  # an upload, and when it last moved
        self._stuck_s = _STUCK_S
        self._shunned_until = dict.fromkeys(places, 0.0)

    def pin(self, request: bulk.Pin, timeout_s: float) -> bulk.Manifest:
        """A gateway may lack nodes that others reach, so those are tried too. The one that did it comes first then."""
        deadline = monotonic() + timeout_s
        manifest, place = self._pin(request, timeout_s)
        for other in [it for it in self._places if it is not place and self._shunned_until[it] < monotonic()]:
            if manifest.missing and (left_s := deadline - monotonic()) > _RETRY_S:
                with contextlib.suppress(OSError, SteeringError):
                    second = self._ask_pin(request, left_s, other)
                    if not second.missing:
                        manifest, second, place = second, manifest, other
                    self.keep(bulk.Keep(second.gather, second.attempt, second.mark.serial, end=True))
        self._places = sorted(self._places, key=lambda it: it is not place)
        self._nodes = len(manifest.portions)
        return manifest

    def _pin(self, request: bulk.Pin, timeout_s: float) -> tuple[bulk.Manifest, Place]:
        def ask(turn: int, left_s: float) -> tuple[bulk.Manifest, Place]:
            return self._ask_pin(request, left_s, place := self._choose(turn)), place

        return self._persist(ask, timeout_s)

    def _ask_pin(self, request: bulk.Pin, left_s: float, place: Place) -> bulk.Manifest:
        with self._open(replace(request, timeout_s=min(left_s, api.TIMEOUT_S_MAX)), place) as stream:
            while not isinstance(answer := bulk.receive(stream), bulk.Manifest):  # Ready, while nodes prepare
                if self.given_up.is_set():
                    raise Unavailable("the gather was stopped")
            return answer

    def read(self, request: bulk.Read, turn: int) -> socket.socket:
        return self._open(request, self._choose(turn))

    def ping(self, turn: int) -> None:
        self._open(bulk.Ping(), self._choose(turn)).close()

    def keep(self, request: bulk.Keep) -> None:
        for turn in range(self.ways):
            with (
                contextlib.suppress(OSError, Unavailable, Overloaded),
                self._open(request, self._choose(turn)) as stream,
            ):
                bulk.expect(stream, bulk.Done)
                return

    def upload(self, param: str, array: np.ndarray, timeout_s: float) -> Blob:
        """Returns once the array is synced on a majority of gateways."""
        blob, data = blobs.describe(param, array)

        def send(turn: int, left_s: float) -> None:
            deadline = monotonic() + left_s
            with self._open(bulk.Upload(blob), place := self._choose(turn)) as stream:
                stream.settimeout(min(left_s, blobs.PATIENCE_S))
                rest = memoryview(data)
                while rest:
                    if self.given_up.is_set() or monotonic() > deadline:
                        raise TimeoutError(f"{param} was still being sent")
                    self._sending = place, stream, monotonic()
                    rest = rest[_send_some(stream, rest[: blobs.BLOCK_BYTES]) :]
                while True:  # Ready comes again and again while bytes arrive, and while the gateways sync
                    if self.given_up.is_set() or monotonic() > deadline:
                        raise TimeoutError(f"{param} was still being stored")
                    self._sending = place, stream, monotonic()
                    if isinstance(bulk.receive(stream), bulk.Done):
                        return

        try:
            self._persist(send, timeout_s)
        finally:
            self._sending = None
        return blob

    def leave_if_stuck(self, has_left: Callable[[Place], bool]) -> None:
        """From any thread: break off an upload that stands still at a gateway which the client has given up on.

        On a slow link that can happen to every gateway in turn, so each time it waits longer.
        """
        if self._sending:
            place, stream, moved_at = self._sending
            if monotonic() > moved_at + self._stuck_s and has_left(place):
                self._sending, self._stuck_s = None, 2 * self._stuck_s
                bulk.interrupt(stream)

    def _persist(self, attempt: Callable[[int, float], Result], timeout_s: float) -> Result:
        deadline, turn = monotonic() + timeout_s, 0
        while True:
            try:
                return attempt(turn, max(deadline - monotonic(), 0.05))
            except (RankDied, Ended):
                raise
            except (OSError, Unavailable, Overloaded) as error:
                turn += 1
                wait_s = getattr(error, "retry_after", _RETRY_S * (turn >= self.ways))
                if monotonic() + wait_s + _RETRY_S > deadline or self.given_up.wait(wait_s):
                    if isinstance(error, SteeringError):
                        raise
                    raise Unavailable(f"no gateway did it within {timeout_s:g} s: {error}") from error

    def _choose(self, turn: int) -> Place:
        places = [place for place in self._places if self._shunned_until[place] < monotonic()] or self._places
        return places[turn % len(places)]

    def _open(self, request: Any, place: Place) -> socket.socket:
        began = monotonic()
        with contextlib.ExitStack() as stack:
            try:
                patience_s = bulk.patience_s(READY_S, self._ready_s)
                keys = place.keys.with_large_records() if isinstance(request, bulk.Read) else place.keys
                stream = stack.enter_context(secure.connect_blocking(keys, place.address, patience_s))
                if isinstance(request, bulk.Read):
                    resending.narrow(stream, self._nodes)
                bulk.greet(stream, self._token, request)
                bulk.expect(stream, bulk.Ready)
            except OSError as error:
                self._shunned_until[place] = monotonic() + _SHUN_S
                raise Unavailable(f"the gateway {place.address} can't be reached: {error}") from error
            stack.pop_all()
        self._ready_s = monotonic() - began
        self.near = self.near or self._ready_s < _NEAR_S
        return stream


def _send_some(stream: socket.socket, data: memoryview) -> int:
    """Full buffers are no fault for as long as the gateway says that bytes arrive."""
    try:
        return stream.send(data)
    except TimeoutError:
        patience_s = stream.gettimeout()
        stream.settimeout(_RETRY_S)
        bulk.expect(stream, bulk.Ready)
        with contextlib.suppress(TimeoutError):
            while True:
                bulk.expect(stream, bulk.Ready)
        stream.settimeout(patience_s)
        return 0
