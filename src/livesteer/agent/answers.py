"""Answers questions from a node's frames."""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import Any

from msgspec import Raw

from livesteer.agent.frames import NodeFrame, NodeFrames
from livesteer.frames.reader import FrameLost
from livesteer.model.view import VIEW_ERRORS, blame, load_view
from livesteer.wire import codec, tree

PARTIAL_BYTES_MAX = 24 << 20
_PIN_S_MIN, _PIN_COSTS = 0.25, 4
logger = logging.getLogger(__name__)

# Answers a question about the node: (ask, arguments) -> (partial or None, the packed ranks that it speaks for).
Service = Callable[[tree.Ask, dict[str, Any]], tuple[Any, bytes]]


class Answerer:
    def __init__(self, node: str, frames: NodeFrames) -> None:
        self.services: dict[str, Service] = {}  # by view path
        self.answered = self.lost = 0
        self._node, self._frames = node, frames
        self._unconfirmed: list[tuple[NodeFrame, tree.Part]] = []
        self._parts: list[tree.Part] = []

    def pin(self, asks: list[tree.Ask]) -> None:
        """Keep the frames of questions that have been too slow for one before."""
        lease_s = 0.0
        for ask in asks:
            if ask.pin and (frame := self._frames.frame(ask.attempt, ask.serial)):
                lease_s = lease_s or max(_PIN_S_MIN, _PIN_COSTS * sum([it.cost_s for it in asks]))
                frame.pin(ask.key, min(lease_s, ask.timeout_s))

    def answer(self, ask: tree.Ask) -> tree.Part:
        """The part may be sent only once `take_parts` has confirmed it."""
        part = tree.Part(ask.id, b"")
        self._parts.append(part)
        self.answered += 1
        try:
            if ask.attempt != self._frames.attempt:
                raise FrameLost
            if service := self.services.get(ask.view):
                partial, part.ranks = service(ask, codec.decode(ask.args))
                part.found = partial is not None
            elif frame := self._frames.frame(ask.attempt, ask.serial):
                self._unconfirmed.append((frame, part))
                part.ranks, part.lost, partial = frame.ranks, frame.ranks != self._frames.ranks, None
                if (pieces := frame.pieces(ask.key)) is not None:
                    part.found = True
                    partial, part.area = load_view(ask.view).answer(pieces, codec.decode(ask.args))
            else:
                raise FrameLost
            if partial is not None:
                data = partial if type(partial) is Raw else Raw(codec.encode(partial))
                if len(data) > PARTIAL_BYTES_MAX:
                    raise ValueError(f"its answer of {len(data)} bytes is over the limit of {PARTIAL_BYTES_MAX}")
                part.partials = [data]
        except FrameLost:
            part.lost = True
        except VIEW_ERRORS as error:
            logger.debug("a view raised", exc_info=True)
            part.error = blame(f"the view raised on {self._node}", error)
        return part

    def take_parts(self) -> list[tree.Part]:
        """The answers so far. Any that came from a frame which has since been overwritten is withdrawn."""
        confirmed = None
        for frame, part in self._unconfirmed:
            if frame is confirmed or frame.reads.intact():
                confirmed = frame
            else:
                self._frames.discard(frame)
                self.lost += 1
                part.ranks, part.partials, part.area, part.error, part.found, part.lost = b"", [], 0, "", False, True
        parts, self._parts, self._unconfirmed = self._parts, [], []
        return parts
