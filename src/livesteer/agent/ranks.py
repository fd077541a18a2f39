"""The agent's side of its node's board and of the ranks' outboxes and lists of objects."""

from __future__ import annotations

import contextlib
import math
from collections import defaultdict
from collections.abc import Callable
from functools import lru_cache
from itertools import product, takewhile
from pathlib import Path
from time import monotonic

from livesteer.agent.portions import WHOLE_BYTES_MAX, in_portions
from livesteer.frames import board, outbox
from livesteer.frames.board import Board, LastBoundary
from livesteer.frames.outbox import Outbox
from livesteer.frames.reader import RankReader
from livesteer.model import bits
from livesteer.model.catalogue import Catalogue, newest, with_former
from livesteer.views import batch as batches
from livesteer.wire import codec, tree

_decode_catalogue = codec.decoder(Catalogue).decode
_SHORT_S = 1.0
_AHEAD_MAX, _AHEAD_BYTES_MAX = 8, 1 << 20  # So many labels, each of this size, may wait in an outbox for slower ranks.
_FRAMELESS_S = 3.0  # Every client waits for steps during this hold, so it is short, and is renewed while it is needed.


@lru_cache(8)
def _packed(ranks: tuple[int, ...]) -> bytes:
    return bits.pack(bits.of(ranks))


_SHORTAGES = {tree.SHORT: board.SHORT_UNTIL, tree.HOGGED: board.HOGGED_UNTIL, tree.FLOODED: board.FLOODED_UNTIL}


class NodeRanks:
    """What the agent knows of its ranks. `board` is the memory that all share, and each has an outbox of its own."""

    def __init__(self, folder: Path, gateways: int) -> None:
        self.board: Board | None = None
        self.outboxes: dict[int, Outbox] = {}  # Each rank has one.
        self.attempt = 0
        self._folder = folder
        self.gateways = gateways
        self._catalogue = Catalogue()
        self._catalogue_word = 0
        self._before = Catalogue()  # The last that was read, in any attempt.

    def follow(self, attempt: int, readers: list[RankReader]) -> bool:
        """Open what these ranks have made, and give each a place. True if anything has changed."""
        if attempt != self.attempt:
            self.close()
            self.attempt = attempt
            self._catalogue = Catalogue()
            self._catalogue_word = 0
            for kind in ("board", "outbox", "objects", "persistent"):
                for path in self._folder.glob(f"{kind}-*"):
                    if int(path.name.split("-")[1]) < attempt:
                        path.unlink(missing_ok=True)
        elif len(self.outboxes) == len(readers):
            return False
        known = len(self.outboxes)
        for reader in readers:
            with contextlib.suppress(OSError, ValueError):  # The rank may have had no room for its outbox yet.
                if reader.rank not in self.outboxes:
                    box = Outbox(self._folder, attempt, reader.rank, create=False)
                    self.board = self.board or Board(self._folder, attempt, self.gateways)
                    self.outboxes[reader.rank] = box
        if self.board and len(self.outboxes) > known:
            for place, rank in enumerate(sorted(self.outboxes)[: board.RANKS_MAX]):
                self.outboxes[rank].ints[outbox.PLACE] = place + 1
            self.board.ints[board.PLACES] = min(len(self.outboxes), board.RANKS_MAX)
            self._catalogue_word = 0
        return len(self.outboxes) > known

    def close(self) -> None:
        for box in self.outboxes.values():
            box.close()
        self.board = None
        self.outboxes = {}

    def note_watched(self) -> None:
        if self.board:
            self.board.signal(board.WATCHED_UNTIL, monotonic(), tree.WATCHED_S)

    def note_read(self, fields: list[str], readers: list[RankReader]) -> None:
        """The ranks hear at once of a field that they were not keeping."""
        now = monotonic()
        is_news = any([it.control.read_until(field) < now for it in readers for field in fields])
        for reader, field in product(readers, fields):
            reader.control.note_read(field, now + tree.WATCHED_S)
        if self.board and is_news:
            self.note_watched()
            self.board.ints[board.CALLS] += 1

    def note_followed(self) -> None:
        if self.board:
            self.board.signal(board.FOLLOWED_UNTIL, monotonic(), tree.FOLLOWED_S)
            self.note_watched()

    def note_short(self, shortage: int = tree.SHORT) -> None:
        for bit, word in _SHORTAGES.items():
            if self.board and shortage & bit:
                state = self.state()
                self.board.signal(word, monotonic(), _SHORT_S + state.allowance.answer_steps * state.step_s)

    def note_frames_missed(self) -> None:
        """Have the ranks answer for a while, so that each frame that they keep lasts longer."""
        if self.board:
            self.board.signal(board.FRAMELESS_UNTIL, monotonic(), _FRAMELESS_S + self.state().step_s)

    def note_slow_way(self) -> None:
        """Frames that have been missed would be missed again."""
        if self.board and self.board.floats[board.FRAMELESS_UNTIL] > monotonic():
            self.note_frames_missed()

    def note_new_way(self) -> None:
        if self.board:
            self.board.floats[board.FRAMELESS_UNTIL] = 0.0

    def state(self) -> LastBoundary:
        return self.board.read_state() if self.board else LastBoundary()

    def newest_state(self) -> LastBoundary:
        """With the last step that was answered, if that is later. Every gateway must hear of it, as clients have."""
        state = self.state()
        step, time = next(iter(self.outboxes.values())).last_answered() if self.outboxes else state[:2]
        return state._replace(step=step, time=time) if step > state.step else state

    def catalogue(self) -> Catalogue:
        if self.board and (word := self.board.ints[board.CATALOGUE]) != self._catalogue_word:
            self._catalogue_word = word
            files: dict[bytes, None] = {}
            for rank in self.outboxes:
                with contextlib.suppress(FileNotFoundError):
                    files[(self._folder / f"objects-{self.attempt}-{rank}").read_bytes()] = None
            if files:
                self._catalogue = self._before = with_former(newest(list(map(_decode_catalogue, files))), self._before)
        return self._catalogue

    def take_answers(
        self, is_patient: bool = False, only_turns: bool = False, after_large: Callable[[], object] = int
    ) -> list[tree.Answers]:
        """What the ranks have left, put together where it is from one boundary and for the same batches.

        If it `is_patient`, it leaves the answers of ranks that are a little ahead, to go with the others'.
        With `only_turns` it takes just the monitors' answers that come before any others. `after_large` is called
        after each large copy.
        """
        last_step = self._slowest_step() if is_patient else math.inf
        groups: dict[outbox.Label, list[tuple[int, memoryview]]] = defaultdict(list)
        taken = []
        for rank, box in self.outboxes.items():
            if box.ints[outbox.TAKEN] != box.ints[outbox.WRITTEN]:
                labelled = box.read()
                ahead = [len(data) for label, data in labelled if label[5] > last_step]
                if 0 < len(ahead) <= _AHEAD_MAX and max(ahead) <= _AHEAD_BYTES_MAX:
                    del labelled[-len(ahead) :]
                if only_turns:
                    labelled = list(takewhile(lambda it: it[0][0] == tree.EVERY_GATEWAY, labelled))
                taken.append((box, len(labelled)))
                for label, data in labelled:
                    groups[label].append((rank, data))
        if not groups:
            return []
        messages = self.messages(groups, tree.Answers, after_large)
        for box, count in taken:
            box.take(count)
        return messages

    def messages(
        self,
        groups: dict[outbox.Label, list[tuple[int, memoryview]]],
        kind: type[tree.Answers],
        after_large: Callable[[], object] = int,
    ) -> list[tree.Answers]:
        """Copies the answers that the ranks have left under each label."""
        allowance = self.state().allowance
        messages = []
        for (gateway, *numbers, step, time, index, ordinal), left in groups.items():
            ranks, buffers = zip(*left, strict=True)
            asked = (numbers[0], numbers[1])
            answered = (numbers[2], numbers[3])
            mark = tree.Mark(tree.BOUNDARY, step, time, index, ordinal)
            members = _packed(ranks)
            records = [memoryview(batches.join(batches.fit(buffers)))]
            if len(records[0]) > WHOLE_BYTES_MAX:
                after_large()
            serial = tree.TURN if gateway == tree.EVERY_GATEWAY else tree.PERSISTENT if asked[0] < 0 else tree.BOUNDARY
            messages.append(kind(gateway, self.attempt, serial, asked, answered, members, records, mark, allowance))
        return in_portions(messages, self.board) if self.board else messages

    def _slowest_step(self) -> float:
        """The last that the hindmost ranks have answered. They will ring once they have caught up with any later."""
        if not self.board or len(self.outboxes) > board.RANKS_MAX:
            return math.inf
        finished = self.board.finished[: len(self.outboxes)].tolist()
        if (least := min(finished)) == max(finished):
            return math.inf
        hindmost = [it for it in self.outboxes.values() if finished[it.ints[outbox.PLACE] - 1] == least]
        return max([it.last_answered()[0] for it in hindmost], default=math.inf)
