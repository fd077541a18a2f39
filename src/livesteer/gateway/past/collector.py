"""Puts the nodes' answers to each turn together, and asks again for the turns that have not come whole.

Every gateway does this for itself. A turn is whole once every rank has answered it, each once and from one step.
Stations merge answers, so those that were sent again are counted apart from the first ones. A turn is given up only
when a node says that it can never answer it, and never after a time.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import Struct

from livesteer.gateway.run_state import RunState
from livesteer.model import bits
from livesteer.model.errors import SteeringError
from livesteer.past import spans
from livesteer.past.peers import Copies
from livesteer.tree.children import Children
from livesteer.wire import tree
from livesteer.wire.past import Turn

_HELD_BYTES_MAX = 256 << 20  # of the turns that are open, and again of those that wait to be finished
_TURN_BYTES = _HELD_BYTES_MAX // 4096  # what one counts as at least
_PATIENCE_S, _PATIENCE_S_MAX = 0.25, 4.0
_LAST_TURNS_S = 5.0
_WINDOW_MIN, _WINDOW_MAX, _WINDOW_BYTES = 4, 256, 4 << 20  # of one recall


class Answered(Struct, eq=False, gc=False):
    attempt: int
    number: int
    mark: tree.Mark
    ranks: int = 0
    size: int = _TURN_BYTES
    records: list[memoryview] = []


class Collector:
    def __init__(
        self,
        gateway: int,
        children: Children,
        run_state: RunState,
        copies: Copies,
        finish: Callable[[Answered], Awaitable[Turn]],
    ) -> None:
        self._gateway, self._children, self._run_state, self._copies = gateway, children, run_state, copies
        self._finish = finish
        self._clock = asyncio.get_running_loop().time
        self._whole: deque[Answered] = deque()
        self._whole_bytes = 0
        self._has_whole, self._moved = asyncio.Event(), asyncio.Event()
        self._recalls = self._recalled_bytes = 0
        self._begin(0)

    def _begin(self, attempt: int) -> None:
        self._attempt = attempt
        self._open: dict[tuple[int, int], Answered] = {}  # by recall, or 0, and turn
        self._open_bytes = 0
        self._taken: list[spans.Span] = []
        self._frontier = 0  # Each earlier turn is whole, or has been given up.
        self._heard = 0  # It is beyond every turn of which anything has come unasked.
        self._sought = 1  # Each earlier turn is worth a recall, though it may not have been.
        self._moved_at = self._clock()

    @property
    def settled(self) -> tuple[int, int]:
        """An attempt and a turn, before which nothing more will be added to the store."""
        return min([(self._attempt, self._advance()), *[(it.attempt, it.number) for it in self._whole]])

    @property
    def stalled_s(self) -> float:
        """How long the oldest turn that isn't whole has been waited for."""
        return self._clock() - self._moved_at if self._advance() < self._heard else 0.0

    def roster_changed(self) -> None:
        """The last turns may have been lost on the way."""
        if self._run_state.attempt != self._attempt:
            self._begin(self._run_state.attempt)
        self._sought = max(self._heard, self._advance()) + 1

    def take(self, message: tree.Answers) -> None:
        (recall, number), mark = message.asked, message.mark
        if message.attempt != self._attempt or not mark:
            return
        if recall:
            self._recalled_bytes += 1 + sum(map(len, message.records))
            self._sought = max(self._sought, number + 2) if number >= self._heard else self._sought
        elif number >= self._heard:
            self._moved_at = self._moved_at if self._frontier < self._heard else self._clock()
            self._heard = number + 1
        if message.answered == message.asked and self._first_lacking(number) == number:
            self._add(message, mark)

    def give_up(self, lacking: tree.Lacking) -> None:
        if lacking.attempt == self._attempt and lacking.first <= self._advance() < lacking.end:
            self._frontier = lacking.end
            self._moved.set()

    async def drain(self, timeout_s: float) -> None:
        """Give the turns that are on their way a moment to arrive."""
        goal = self._attempt, self._heard
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s - self.stalled_s):
                while self.settled < goal:
                    await self._next_move()

    async def take_last_turns(self) -> None:
        """Before a new attempt makes the nodes forget them."""
        deadline = self._clock() + _LAST_TURNS_S
        while self._run_state.is_whole and self._advance() < self._sought and self._clock() < deadline:
            await asyncio.sleep(_PATIENCE_S / 10)

    async def keep_finishing(self) -> None:
        while await self._has_whole.wait():
            while self._whole:
                with suppress(SteeringError):  # The log can't be read just now.
                    turn = await self._finish(self._whole[0])
                    if self._copies.add(turn, sum([len(it) for due in turn.dues for it in due.results.values()])):
                        self._whole_bytes -= self._whole.popleft().size
                        self._moved.set()
                        await asyncio.sleep(0)
                        continue
                await asyncio.sleep(_PATIENCE_S)
            self._has_whole.clear()

    async def keep_recalling(self) -> None:
        patience_s = _PATIENCE_S
        while True:
            attempt, wanted = self._attempt, max(self._heard, self._sought)
            await asyncio.sleep(patience_s)
            for key in [key for key in self._open if key[1] < self._frontier]:
                self._open_bytes -= self._open.pop(key).size
            is_lacking = attempt == self._attempt and self._advance() < wanted
            is_stuck = is_lacking and self._run_state.is_whole and not await self._catch_up(wanted, patience_s)
            patience_s = min(2 * patience_s, _PATIENCE_S_MAX) if is_stuck else _PATIENCE_S

    async def _catch_up(self, wanted: int, patience_s: float) -> bool:
        """False if a recall has brought nothing."""
        attempt, window = self._attempt, _WINDOW_MIN
        while attempt == self._attempt and (first := self._advance()) < max(wanted, self._sought):
            held = [it for it, _ in (*self._taken, *self._stored) if it > first]
            end, sought = min([first + window, *held]), self._sought
            self._recalls, self._recalled_bytes = self._recalls + 1, 0
            for child in self._children.current:
                child.link.send(tree.Recall(self._gateway, attempt, self._recalls, first, end - first))
            came_bytes = -1
            while came_bytes < (came_bytes := self._recalled_bytes):
                with suppress(TimeoutError):
                    async with asyncio.timeout(patience_s + 2 * self._children.lag_s):
                        while self.settled < (attempt, end):
                            await self._next_move()
            if attempt == self._attempt and self._advance() == first:
                self._sought = 0 if self._sought == sought and self._run_state.is_whole else self._sought
                return False
            has_room = self._frontier >= end and self._recalled_bytes < _WINDOW_BYTES
            window = min(2 * window, _WINDOW_MAX) if has_room else max(window // 2, 1)
        return True

    async def _next_move(self) -> None:
        self._moved.clear()
        await self._moved.wait()

    def _add(self, message: tree.Answers, mark: tree.Mark) -> None:
        if not (turn := self._open.get(message.asked)):
            turn = self._open[message.asked] = Answered(message.attempt, message.asked[1], mark)
            self._open_bytes += turn.size
        ranks, size = bits.unpack_known(message.ranks), sum(map(len, message.records))
        if ranks & turn.ranks or not tree.is_one_step(mark, turn.mark):
            return
        turn.ranks |= ranks
        turn.mark = mark if ranks & 1 else turn.mark  # so that all gateways store the same time
        turn.records += message.records
        turn.size += size
        self._open_bytes += size
        if turn.ranks == self._run_state.everyone:
            self._open_bytes -= self._open.pop(message.asked).size
            if self._whole_bytes < _HELD_BYTES_MAX:
                self._whole.append(turn)
                self._whole_bytes += turn.size
                self._taken = spans.union([*self._taken, (turn.number, turn.number + 1)])
                self._has_whole.set()
                self._advance()
        while self._open_bytes > _HELD_BYTES_MAX:
            self._open_bytes -= self._open.pop(next(iter(self._open))).size

    @property
    def _stored(self) -> list[spans.Span]:
        return self._copies.holdings.turns.get(self._attempt, [])

    def _first_lacking(self, number: int) -> int:
        while (later := spans.first_lacking(self._stored, spans.first_lacking(self._taken, number))) > number:
            number = later
        return number

    def _advance(self) -> int:
        if (frontier := self._first_lacking(self._frontier)) > self._frontier:
            self._frontier, self._moved_at = frontier, self._clock()
        return self._frontier
