"""Answers batches of questions from a node's frames, and questions about the node itself."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable
from functools import lru_cache
from time import monotonic, thread_time
from typing import Any

from msgspec.structs import replace

from livesteer.agent.frames import NodeFrame, NodeFrames
from livesteer.frames import control
from livesteer.model import bits
from livesteer.model.view import VIEW_ERRORS, Abort, TooSlow, blame
from livesteer.views import batch as batches
from livesteer.wire import codec, tree

_PIN_S_MIN = 0.25
_PIN_S_MAX = 10.0
_PIN_COSTS = 4
_AWAITED_S = 1.0
_HURRY_S = 0.1  # A batch may take so long on the event loop, which sends no beat meanwhile.
logger = logging.getLogger(__name__)

# Answers a question about the node: (ask, arguments) -> (partial or None, the packed ranks that it speaks for).
Service = Callable[[tree.Ask, dict[str, Any]], tuple[Any, bytes]]


class Later(Abort):
    """Raised by a service that has work in a thread. That gives its CPU time, and then `service` has the answer."""

    def __init__(self, work: asyncio.Future[float], service: Service) -> None:
        self.work = work
        self.service = service


class Answerer:
    """Evaluates a batch of queries on the ranks' frames. `services` answer those that are about the node itself."""

    def __init__(self, node: str, frames: NodeFrames, frames_are_rare: Callable[[], bool] = bool) -> None:
        self.services: dict[str, Service] = {}  # They are listed by their views' paths.
        self.answered = self.lost = 0
        self._node = node
        self._frames = frames
        self._frames_are_rare = frames_are_rare
        self._awaited: tuple[tree.Batch, float] | None = None  # This has come too late, and is awaited until then.

    def pin(self, batch: tree.Batch, frame: NodeFrame | None = None, least_s: float = _PIN_S_MIN) -> None:
        """Keep the frame of a batch that may be too slow for it."""
        if frame := frame or self._frames.frame(batch.attempt, batch.serial):
            lease_s = min(max(least_s, _PIN_COSTS * batch.cost_s), _PIN_S_MAX)
            for key in filter(None, map(frame.keys.get, batch.covers)):
                frame.pin(key, lease_s)

    def pin_ahead(self) -> None:
        """Keep the newest frames for the next try of a query that keeps coming too late.

        Its own lease would begin only when it arrives, by when the frame may have been replaced. Each pin makes the
        ranks allocate, so frames that come at every step are kept only for a query that has lost two before.
        """
        if not self._awaited or monotonic() > self._awaited[1]:
            return
        batch, frames = self._awaited[0], self._frames
        if self._frames_are_rare() or batch.pin == tree.LEASED:
            newest = frames.least(control.NEWEST)
            for frame in filter(None, [frames.frame(batch.attempt, it) for it in (newest - 1, newest)]):
                self.pin(batch, frame, _AWAITED_S)

    @staticmethod
    def unpin(batch: tree.Batch, frame: NodeFrame) -> None:
        for key in filter(None, map(frame.keys.get, batch.covers)):
            frame.unpin(key)

    def answer(self, batch: tree.Batch) -> list[tree.Answers]:
        """On the event loop. Raises Later."""
        ask = batch.ask
        until = monotonic() + _HURRY_S

        def hurry() -> None:
            if monotonic() > until:
                raise TooSlow

        try:
            if ask and (service := self.services.get(ask.view)):
                if batch.attempt != self._frames.attempt and (self._frames.readers or not ask.beyond):
                    raise Abort
                return self.messages(batch, self._serve(service, ask, self.frame_of(batch) if batch.serial else None))
            return self.messages(batch, self._read_quickly(batch, hurry))
        except Later:
            raise
        except TooSlow:
            return [replace(self.refuse(batch), slow=True)]
        except Abort:
            return self.messages(batch, None)

    def resume(self, batch: tree.Batch, later: Later) -> list[tree.Answers]:
        assert batch.ask
        try:
            return self.messages(batch, self._serve(later.service, batch.ask, None, later.work.result()))
        except Abort:
            return self.messages(batch, None)

    def frame_of(self, batch: tree.Batch) -> NodeFrame:
        """Raises Abort if it is gone, or is not of the step that the gateway will name."""
        frame = self._frames.frame(batch.attempt, batch.serial)
        if not frame or (batch.mark and not tree.is_one_step(frame.mark, batch.mark)):
            raise Abort
        return frame

    @staticmethod
    def read(batch: tree.Batch, frame: NodeFrame, pause: Callable[[], None], bytes_max: int) -> tuple[bytes, bytes]:
        """The records and their ranks. Raises Abort unless the frame is still whole afterwards, errors included."""
        if not frame.reads.reused():  # A rank may have given those pages back, and reading would take them again.
            records = batches.answer(batch.questions, frame.pieces_for, None, pause, bytes_max)
            if frame.reads.intact():
                return records, frame.ranks
        raise Abort

    def own_errors(self, records: bytes) -> bytes:
        """For the records of one query, which any error ends: say that it was on this node."""
        errors = {number: it for number, it in batches.split([records]).items() if it.error}
        named = [batches.record(key, None, 0, f"on {self._node}, {it.error}", it.cost_s) for key, it in errors.items()]
        return b"".join(named) or records

    def messages(self, batch: tree.Batch, answer: tuple[bytes, bytes] | None) -> list[tree.Answers]:
        """One for the ranks that have answered, and one for any whose frames were gone."""
        self.answered += 1
        if batch.ask and (answer is None or batch.pin == tree.LEASED):  # Another node may have lost it this time.
            self._awaited = batch, monotonic() + _AWAITED_S
            self.pin_ahead()
        if answer is None:
            self.lost += 1
            return [self.refuse(batch)]
        records, ranks = answer
        numbers = (batch.number, batch.number)
        data = [memoryview(records)]
        messages = [tree.Answers(batch.gateway, batch.attempt, batch.serial, numbers, numbers, ranks, data)]
        if ranks != self._frames.ranks:
            messages.append(self.refuse(batch, ranks))
        return messages

    def refuse(self, batch: tree.Batch, but: bytes = b"") -> tree.Answers:
        ranks = _without(self._frames.ranks, but)
        return tree.Answers(batch.gateway, batch.attempt, batch.serial, (batch.number, batch.number), (1, 0), ranks)

    def _read_quickly(self, batch: tree.Batch, hurry: Callable[[], None]) -> tuple[bytes, bytes] | None:
        """It tries twice, since a field may only have been edited, or be one that only earlier batches read."""
        for again in (False, True):
            frame = self.frame_of(batch)
            if again and frame.ranks != self._frames.ranks:
                break
            pinned = None
            try:
                if batch.pin == tree.WHILE_READ:
                    self.pin(batch, pinned := frame.apart())
                return self.read(batch, frame, hurry, batches.BATCH_BYTES_MAX)
            except TooSlow:
                raise
            except Abort:
                self._frames.discard(frame)
            finally:
                if pinned:
                    self.unpin(batch, pinned)
        return None

    def _serve(
        self, service: Service, ask: tree.Ask, frame: NodeFrame | None, spent_s: float = 0.0
    ) -> tuple[bytes, bytes]:
        """A service checks the frames that it reads, since it may choose an older one."""
        if frame and ask.key not in frame.keys:
            return b"", frame.ranks
        began = thread_time() - spent_s
        try:
            partial, ranks = service(replace(ask, key=frame.keys[ask.key]) if frame else ask, codec.decode(ask.args))
        except Abort:
            raise
        except VIEW_ERRORS as error:
            logger.debug("a service raised", exc_info=True)
            return batches.record(ask.number, None, error=blame(f"on {self._node}", error)), self._frames.ranks
        return batches.record(ask.number, partial, cost_s=thread_time() - began), ranks


@lru_cache(8)
def _without(ranks: bytes, others: bytes) -> bytes:
    return bits.pack(bits.unpack(ranks) & ~bits.unpack(others))
