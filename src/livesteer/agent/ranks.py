"""The agent's side of its node's board and of the ranks' outboxes and lists of objects."""

from __future__ import annotations

import contextlib
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from livesteer.agent.portions import in_portions
from livesteer.budget.allowance import Allowance
from livesteer.frames import board, outbox
from livesteer.frames.board import Board
from livesteer.frames.outbox import Outbox
from livesteer.frames.reader import RankReader
from livesteer.grant.grant import Funds
from livesteer.model import bits
from livesteer.model.catalogue import Catalogue, newest
from livesteer.views import batch as batches
from livesteer.wire import codec, tree

_decode_catalogue = codec.decoder(Catalogue).decode
_FUNDS = slice(5, 5 + len(Funds.__struct_fields__))


class LastBoundary(NamedTuple):
    """The ranks' last boundary that had a ballot. Frames from `regular_from` on are fresh, if that isn't 0."""

    step: int = -1
    time: float = 0.0
    step_s: float = 0.0
    counted_at: float = 0.0
    regular_from: int = 0
    funds: Funds = Funds()
    shares: tuple[float, ...] = ()

    @property
    def allowance(self) -> Allowance:
        budget = round(self.funds.income / 0.85, 6)
        return Allowance(self.funds.ballot, budget, 2 * budget, self.shares, budget / 2, budget / 4, self.counted_at)


class NodeRanks:
    def __init__(self, folder: Path, gateways: int) -> None:
        self.board: Board | None = None
        self.outboxes: dict[int, Outbox] = {}  # by rank
        self.attempt = 0
        self._folder, self._gateways = folder, gateways
        self._catalogue, self._catalogue_word = Catalogue(), 0

    def follow(self, attempt: int, readers: list[RankReader]) -> bool:
        """Open what these ranks have made, and give each a place. True if anything has changed."""
        if attempt != self.attempt:
            self.close()
            self.attempt, self._catalogue, self._catalogue_word = attempt, Catalogue(), 0
            for kind in ("board", "outbox", "objects"):
                for path in self._folder.glob(f"{kind}-*"):
                    if int(path.name.split("-")[1]) < attempt:
                        path.unlink(missing_ok=True)
        elif len(self.outboxes) == len(readers):
            return False
        known = len(self.outboxes)
        for reader in readers:
            with contextlib.suppress(OSError, ValueError):  # that rank has had no room for it yet
                if reader.rank not in self.outboxes:
                    box = Outbox(self._folder, attempt, reader.rank, create=False)
                    self.board = self.board or Board(self._folder, attempt, self._gateways)
                    self.outboxes[reader.rank] = box
        if self.board and len(self.outboxes) > known:
            for place, rank in enumerate(sorted(self.outboxes)[: board.RANKS_MAX]):
                self.outboxes[rank].ints[outbox.PLACE] = place + 1
            self.board.ints[board.PLACES], self._catalogue_word = min(len(self.outboxes), board.RANKS_MAX), 0
        return len(self.outboxes) > known

    def close(self) -> None:
        for box in self.outboxes.values():
            box.close()
        self.board, self.outboxes = None, {}

    def note_watched(self) -> None:
        if self.board:
            self.board.floats[board.WATCHED_UNTIL] = monotonic() + tree.WATCHED_S

    def note_followed(self) -> None:
        if self.board:
            self.board.floats[board.FOLLOWED_UNTIL] = monotonic() + tree.FOLLOWED_S

    def state(self) -> LastBoundary:
        words = self.board.read_state() if self.board else ()
        if not words or not words[3]:
            return LastBoundary()
        return LastBoundary._make((*words[:5], Funds(*words[_FUNDS]), words[_FUNDS.stop :]))

    def catalogue(self) -> Catalogue:
        if self.board and (word := self.board.ints[board.CATALOGUE]) != self._catalogue_word:
            self._catalogue_word = word
            files: dict[bytes, None] = {}
            for rank in self.outboxes:
                with contextlib.suppress(FileNotFoundError):
                    files[(self._folder / f"objects-{self.attempt}-{rank}").read_bytes()] = None
            self._catalogue = newest(list(map(_decode_catalogue, files))) if files else self._catalogue
        return self._catalogue

    def take_answers(self) -> list[tree.Answers]:
        """What the ranks have left, put together where it is from one boundary and for the same batches."""
        groups: dict[tuple[int, ...], tuple[float, int, list[int], list[memoryview]]] = {}
        taken = []
        for rank, box in self.outboxes.items():
            if box.ints[outbox.TAKEN] != box.ints[outbox.WRITTEN] and (left := box.read()):
                taken.append((box, len(left)))
                for label, data in left:
                    _, _, ranks, buffers = groups.setdefault((*label[:6], label[7]), (label[6], label[8], [], []))
                    ranks.append(rank)
                    buffers.append(data)
        funds, messages = self.state().funds if groups else None, []
        for (gateway, *numbers, step, index), (time, ordinal, ranks, buffers) in groups.items():
            asked, answered = (numbers[0], numbers[1]), (numbers[2], numbers[3])
            mark, members = tree.Mark(tree.BOUNDARY, step, time, index, ordinal), bits.pack(bits.of(ranks))
            records = [memoryview(batches.join(batches.fit(buffers)))]
            message = tree.Answers(gateway, self.attempt, tree.BOUNDARY, asked, answered, members, records, mark, funds)
            message.allowance = self.state().allowance
            messages.append(message)
        for box, count in taken:
            box.take(count)
        return in_portions(messages, self.board) if messages and self.board else messages
