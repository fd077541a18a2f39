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
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.past import spans
from livesteer.past.peers import Copies, first_lacking
from livesteer.tree.children import Children
from livesteer.wire import tree
from livesteer.wire.past import Turn

_HELD_BYTES_MAX = 256 << 20  # of the turns that are open, and again of those that wait to be finished
_TURN_BYTES = _HELD_BYTES_MAX // 4096  # what one counts as at least
_PATIENCE_S, _PATIENCE_S_MAX = 0.25, 4.0
LAST_TURNS_S = 5.0  # with no turn coming
RETURN_S = 2.0  # for a link that has just been lost
_WINDOW_MIN, _WINDOW_MAX, _WINDOW_BYTES = 4, 256, 4 << 20  # of one recall


class Answered(Struct, eq=False, gc=False):
    attempt: int
    number: int
    mark: tree.Mark
    ranks: int = 0
    size: int = _TURN_BYTES
    records: list[memoryview] = []


class Collector:
    """Merges the nodes' answers for records and alarms. `_whole` has the steps that all ranks have answered."""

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
        self._earlier: dict[
            int, tuple[int, list[spans.Span]]
        ] = {}  # By attempt, it has its last frontier and `_taken`.
        self._begin(0)

    def _turn_to(self, attempt: int, size: int = 0) -> None:
        self._earlier[self._attempt] = self._advance(), self._taken
        self._begin(attempt, size)

    def _begin(self, attempt: int, size: int = 0) -> None:
        self._attempt = attempt
        self._everyone = (1 << size) - 1  # It is 0 for the attempt that lives.
        self._open: dict[tuple[int, int], Answered] = {}  # by recall, or 0, and turn
        self._open_bytes = 0
        self._taken: list[spans.Span] = []
        self._frontier = 0  # Each earlier turn is whole, or has been given up.
        self._heard = 0  # It is beyond every turn of which anything has come unasked.
        self._doubts = 1  # It is 0 once a recall has brought nothing, and grows whenever another is worth a try.
        self._is_followed = False  # A turn has come unasked since the last doubt, which shows what is lacking.
        self._may_lack = True  # Ranks have been out of reach since the last turn that came unasked.
        self._moved_at = self._clock()

    @property
    def settled(self) -> tuple[int, int]:
        """An attempt and a turn, before which nothing more will be added to the store."""
        return min([(self._attempt, self._advance()), *[(it.attempt, it.number) for it in self._whole]])

    def shared(self) -> dict[int, int]:
        """By attempt, a turn before which each is on the disks of a majority of the gateways, or has been given up."""
        copies, ends = self._copies, {}
        for attempt, (frontier, taken) in (self._earlier | {self._attempt: (self._advance(), self._taken)}).items():
            held = spans.union([*taken, *copies.holdings.turns.get(attempt, [])])
            ends[attempt] = min(frontier, copies.first_unshared(attempt, held))
        return {attempt: end for attempt, end in ends.items() if end}

    @property
    def backlog(self) -> int:
        """How many turns the nodes have taken since the first that is not yet whole here."""
        return max(self._heard - self._advance(), 0)

    @property
    def stalled_s(self) -> float:
        """How long the oldest turn that isn't whole has been waited for."""
        return self._clock() - self._moved_at if self._advance() < self._heard else 0.0

    @property
    def idle_s(self) -> float:
        """How long it is since a turn was last found whole."""
        return self._clock() - self._moved_at

    @property
    def is_heard(self) -> bool:
        """Whether the ranks have taken no turn after the last that is whole, but for those that are on their way."""
        is_lacking = self._advance() < self._heard and (self._run_state.is_idle or self.stalled_s > 4 * _PATIENCE_S)
        return self._run_state.is_whole and not (self._may_lack or is_lacking or self._copies.problem)

    def roster_changed(self, has_new_ways: bool = False) -> None:
        """The last turns may have been lost on the way."""
        if self._run_state.attempt != self._attempt:
            self._turn_to(self._run_state.attempt)
        self._may_lack |= has_new_ways
        self._doubt()

    def take(self, message: tree.Answers) -> None:
        (recall, number), mark = message.asked, message.mark
        if message.attempt != self._attempt or not mark or (self._everyone and not recall):
            return
        if recall:
            self._recalled_bytes += 1 + sum(map(len, message.records))
            if number >= self._frontier:  # It may have come after its recall was given up.
                self._doubts = self._doubts or 1
        elif number >= self._heard:
            self._moved_at = self._moved_at if self._frontier < self._heard else self._clock()
            self._heard, self._is_followed, self._may_lack = number + 1, True, False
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

    async def take_until(self, end: int) -> None:
        """Wait for the turns before this one, which the ranks have taken. Raises Unavailable if some can't be heard.

        Nodes that can all be heard, and yet send none for a while, have lost them. They say so after the next turn.
        """
        goal, moved_at = (self._attempt, end), self._clock()
        while (before := self.settled) < goal:
            with suppress(TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    await self._next_move()
            if self.settled != before or self._whole:
                moved_at = self._clock()
            elif not self._run_state.is_whole:
                raise Unavailable("not every rank is heard")
            elif self._clock() > moved_at + LAST_TURNS_S:
                return
            else:
                self._heard = max(self._heard, end)  # This has them recalled.

    async def take_last_turns(self, hear_nodes: Callable[[], Awaitable[object]]) -> None:
        """Before the nodes forget them. It waits for as long as any come, and for nodes that may yet be heard.

        `hear_nodes` returns once they have answered a question, and so have sent what they were asked for before.
        """
        run_state, settled, deadline = self._run_state, self.settled, self._clock() + LAST_TURNS_S
        self._doubt()
        while self._clock() < deadline:
            if settled != (settled := self.settled) and not self._is_followed:
                deadline = self._clock() + LAST_TURNS_S
            if not run_state.is_whole:
                if run_state.heard == run_state.everyone > 0 and run_state.dead and not run_state.published:
                    return
                if not run_state.settled:
                    deadline = self._clock() + LAST_TURNS_S
                elif self._clock() > run_state.shrunk_at + RETURN_S:
                    return
            elif self._has_all:
                await hear_nodes()
                if self._has_all:
                    return
            await asyncio.sleep(_PATIENCE_S / 10)

    async def take_offer(self, offer: tree.Offer) -> bool:
        """True once each of those turns is stored or given up. Call it on a collector that follows no other attempt."""
        if offer.attempt != self._attempt:
            self._turn_to(offer.attempt, offer.size)
        await self._catch_up(offer.end, _PATIENCE_S_MAX / 4)
        return self.settled >= (offer.attempt, offer.end)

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
            attempt, wanted = self._attempt, self._heard
            await asyncio.sleep(patience_s)
            for key in [key for key in self._open if key[1] < self._frontier]:
                self._open_bytes -= self._open.pop(key).size
            self._take_back()
            is_lacking = attempt == self._attempt and (self._advance() < wanted or self._seeks)
            is_stuck = is_lacking and self._run_state.is_whole and not await self._catch_up(wanted, patience_s)
            patience_s = min(2 * patience_s, _PATIENCE_S_MAX) if is_stuck else _PATIENCE_S

    async def _catch_up(self, wanted: int, patience_s: float) -> bool:
        """False if a recall has brought nothing."""
        attempt, window = self._attempt, _WINDOW_MIN
        while attempt == self._attempt and ((first := self._advance()) < wanted or self._seeks):
            held = [it for it, _ in (*self._taken, *self._stored) if it > first]
            end, doubts = min([first + window, *held, *[wanted] * bool(self._everyone)]), self._doubts
            self._recalls, self._recalled_bytes = self._recalls + 1, 0
            for child in self._children.holders_of(attempt):
                child.link.send(tree.Recall(self._gateway, attempt, self._recalls, first, end - first))
            came_bytes = -1
            while came_bytes < (came_bytes := self._recalled_bytes):
                with suppress(TimeoutError):
                    async with asyncio.timeout(patience_s + 2 * self._children.lag_s):
                        while self.settled < (attempt, end):
                            await self._next_move()
            if attempt == self._attempt and self._advance() == first:
                self._doubts *= self._doubts != doubts or not self._run_state.is_whole
                return False
            has_room = self._frontier >= end and self._recalled_bytes < _WINDOW_BYTES
            window = min(2 * window, _WINDOW_MAX) if has_room else max(window // 2, 1)
        return True

    def _take_back(self) -> None:
        """A full store lets turns go, so that alarms get the new ones. Once it has room, those are recalled."""
        copies = self._copies
        if (
            not copies.problem
            and (first := first_lacking(copies.holdings, self._attempt, self._taken)) < self._frontier
        ):
            on_the_way = [(it.number, it.number + 1) for it in copies.unwritten if it.attempt == self._attempt]
            on_the_way += [(it.number, it.number + 1) for it in self._whole if it.attempt == self._attempt]
            if (first, first + 1) not in on_the_way:
                self._frontier, self._taken = first, spans.union(on_the_way)

    def _doubt(self) -> None:
        self._doubts += 1
        self._is_followed = False

    @property
    def _seeks(self) -> bool:
        """Whether the nodes may hold turns of which nothing has come. An offer says where an earlier attempt's end."""
        return bool(self._doubts) and not self._is_followed and not self._everyone

    @property
    def _has_all(self) -> bool:
        """That the nodes can give."""
        return not self._whole and (not self._doubts or (self._is_followed and self._advance() >= self._heard))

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
        if turn.ranks == (self._everyone or self._run_state.everyone):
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
