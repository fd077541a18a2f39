"""Does an agent's work for a usual step of the boundary lane, with no Python: one batch down, and the answers up.

An agent wakes with cold caches, in which Python is five times slower than usual, and its ranks pay for that. The
fast path decides nothing, and only repeats what the agent has just done. It stages batches like the last one. It sends
answers if all ranks have left the same labels, and none of the words that reports are made from has changed since
before the agent's last look. Everything else goes to the agent. See journal/courier.md.
"""

from __future__ import annotations

import asyncio
import math
import os
from collections.abc import Callable
from typing import Any

from msgspec import Raw

from livesteer._native import Rounds
from livesteer.agent import portions
from livesteer.agent.meter import Meter
from livesteer.agent.ranks import NodeRanks
from livesteer.budget import clock
from livesteer.budget.allowance import Allowance
from livesteer.frames import control
from livesteer.frames.board import CATALOGUE, Board
from livesteer.frames.reader import RankReader
from livesteer.model import bits
from livesteer.wire import codec, tree
from livesteer.wire.link import Link

_READ_BYTES = 128 << 10
_LOCAL_BYTES_MAX = 4 << 20  # Within a machine these take a millisecond, so nothing is gained by portions.
_WHOLES_A_GATEWAY, _WHOLES_MAX = 2, 8  # Cutting answers into portions takes the agent a third longer, so it can wait.
_STAGING_S, _SHORT_STAGING_S = 4.0, 0.25  # Then the agent takes a batch itself, and renews the signals that it implies.
_REPORTED = (control.NEWEST, control.HAVE, control.APPLIED, control.ENDED, control.PAUSED)
_HOLE = os.urandom(16)


class FastPath(Rounds):
    """native/fast_path.c does the rounds. It calls `rung` for any other boundary, and says whether a new rank rang."""

    __slots__ = ("_described", "_meter", "_ranks", "_watched")

    _link: Link | None
    _rings: memoryview | None
    _outboxes: tuple[memoryview, ...] | None
    _boundaries: int

    def __init__(self, ranks: NodeRanks, meter: Meter, rung: Callable[[bool], None]) -> None:
        self._ranks = ranks
        self._meter = meter
        self._rung = rung
        self._between_lots = meter.charge  # This may move the agent, so that no one core pays for all of the bytes.
        self._time = asyncio.get_running_loop().time
        self._clocks = vars(clock)
        self._batch_type = tree.Batch
        self._inbox = memoryview(bytearray(_READ_BYTES))
        self._described: tuple[Any, ...] = ()  # What `_template` was made from.
        self._watched: tuple[Any, Any, tuple[memoryview, ...]] = (None, None, ())  # Readers, a board, and their words.

    def take_over(self, link: Link) -> None:
        """Stand between the agent's new link and its transport."""
        if self._link:
            self._link.transport.set_protocol(self._link)
        transport = link.transport
        stream = not transport.get_extra_info("sslcontext") and transport.get_extra_info("socket")
        self.stop_sending()
        self._link = link
        self._decode = link.decode
        self._is_between_messages = False
        self._plain_socket = stream.fileno() if stream else -1
        wholes = min(_WHOLES_A_GATEWAY * self._ranks.gateways, _WHOLES_MAX)
        self._bytes_max = _LOCAL_BYTES_MAX if stream else wholes * portions.WHOLE_BYTES_MAX
        self._is_closing = transport.is_closing
        self._unsent_bytes = transport.get_write_buffer_size
        transport.set_protocol(_Intake(self, link))

    def stage_like(self, batch: tree.Batch, board: Board) -> None:
        self._rings = board.staging
        self._attempt = batch.attempt
        self._is_short = batch.short
        self._stages_until = self._time() + (_SHORT_STAGING_S if batch.short else _STAGING_S)

    def stop_staging(self) -> None:
        self._rings = None

    def note_words(self, readers: list[RankReader]) -> None:
        """Call it before the agent reads them."""
        board = self._ranks.board
        assert board
        if self._watched[0] is not readers or self._watched[1] is not board:
            words = [it.ints[word : word + 1] for it in readers for word in _REPORTED]
            words += [it.control.receipts.newest for it in readers]
            self._watched = readers, board, (*words, board.ints[CATALOGUE : CATALOGUE + 1], board.state_checksum)
        self.watch(self._watched[2])

    def send_until(self, until: float) -> None:
        """Call it once the agent has reported all that it found after `note_words`, and has charged for that."""
        ranks, board = self._ranks, self._ranks.board
        if not board or not self._link:
            return
        allowance = ranks.state().allowance
        if (described := (ranks.attempt, allowance, *ranks.outboxes)) != self._described:
            self._described = described
            self._template = _template(ranks.attempt, bits.pack(bits.of(ranks.outboxes)), allowance)
        self._outboxes = tuple([it.memory for it in ranks.outboxes.values()])
        self._table = board.cores
        self._record, self._share, self._words_by_core = self._meter.terms()
        self._sends_until = until

    @property
    def is_sending(self) -> bool:
        return self._outboxes is not None

    def await_look(self) -> None:
        """The agent is to look at the next boundary, even if that is a usual one."""
        self._sends_until = -math.inf

    def stop_sending(self) -> None:
        self._outboxes = None

    def take_count(self) -> int:
        """Of how many boundaries it has sent answers to batches, since this was last called."""
        count, self._boundaries = self._boundaries, 0
        return count


class _Intake(asyncio.BufferedProtocol):
    """A transport's protocol, through which bytes reach the fast path with no Python on the way."""

    def __init__(self, fast_path: FastPath, link: Link) -> None:
        vars(self).update(
            get_buffer=fast_path.get_buffer,
            buffer_updated=fast_path.buffer_updated,
            data_received=fast_path.data_received,
            connection_lost=link.connection_lost,
        )


def _template(attempt: int, ranks: bytes, allowance: Allowance) -> tuple[bytes, ...]:
    """The encoding of a boundary's answers, cut wherever they differ from the next boundary's."""
    hole: Any = Raw(_HOLE)
    mark = tree.Mark(tree.BOUNDARY, hole, hole, hole, hole)
    answers = tree.Answers(hole, attempt, hole, (hole, hole), (hole, hole), ranks, [hole], mark, allowance)
    return tuple(codec.encode(answers).split(_HOLE))
