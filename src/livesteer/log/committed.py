"""What the command log holds, as far as one gateway has read it. `CommandLog` adds to this, and keeps it up to date."""

from __future__ import annotations

import logging
from itertools import pairwise

from livesteer.log import chain
from livesteer.log.history import History
from livesteer.log.records import BORN_FIRST, EPOCH_BITS, Damaged, tag_of
from livesteer.log.state import State
from livesteer.log.store import Store
from livesteer.model.cluster import Topology
from livesteer.model.entries import ENTRY_BYTES_MAX, Branching, Checkpoint, Entry, Hold, Outcome, Progress
from livesteer.model.lineage import Lineage

logger = logging.getLogger(__name__)


async def snapshot_state(store: Store, run_id: str) -> State:
    """The state at the snapshot, once the records up to it are known to be sound. The records can replace it."""
    try:
        snapshot = await store.load_snapshot()
        state = State.restore(snapshot) if snapshot else None
    except Damaged as error:
        logger.warning("the command log is read from its start: %s", error)
        state = None
    if state is None:
        return State.empty(run_id)
    is_sound = state.crc is not None and (store.is_audited or await store.crc(state.position) == state.crc)
    if not is_sound:
        async for _ in chain.pages(store.read, run_id):  # This names the first record that is damaged.
            pass
    if tag_of(await store.record_at(state.position) or b"") == state.link:
        return state if is_sound else State.empty(run_id)
    raise Damaged(
        f"the command log's snapshot follows a record {state.position} that the log lacks: it was lost or rolled back; "
        "restore it, or start a new run"
    )


class Committed:
    """It may lag other gateways' state until `CommandLog.refresh` returns."""

    def __init__(self, store: Store, state: State, run_id: str) -> None:
        self._state = state
        self._history = History(store, state, run_id)

    @property
    def position(self) -> int:
        return self._state.position

    @property
    def branch(self) -> str:
        return self._state.control.branch

    @property
    def checkpoints(self) -> list[Checkpoint]:
        """In the order of their steps."""
        return sorted(self._state.checkpoints.values(), key=lambda it: it.step)

    @property
    def epoch(self) -> int:
        """A name that the newest restore drew at random, or 0."""
        return self._state.control.epochs[-1]

    @property
    def lineage(self) -> Lineage:
        return self._state.control.lineage

    @property
    def birth(self) -> int:
        """What a client that takes its name now gives as `born`. It is never 0, which stands for any epoch."""
        return self.epoch << EPOCH_BITS | self.position or BORN_FIRST

    def may_lack(self, progress: Progress) -> bool:
        """Whether a restore can be why this checkpoint holds more commands than the log."""
        control = self._state.control
        return self.epoch > 0 and (control.restores[-1] == self.head or progress.attempt <= control.last_old_attempt)

    def has_lost(self, epoch: int, index: int) -> bool:
        """Whether a restore has dropped the entry that had this index in that epoch."""
        return index > self._state.control.kept_from(epoch)

    @property
    def head(self) -> int:
        return self._state.head

    @property
    def saved(self) -> int:
        return self._state.saved

    @property
    def attempt(self) -> int:
        return self._state.control.attempt

    @property
    def sealed(self) -> bool:
        return self._state.control.sealed

    @property
    def budget(self) -> float | None:
        return self._state.control.budget

    @property
    def budget_over(self) -> str:
        return self._state.control.budget_over

    @property
    def budget_changes(self) -> int:
        return self._state.control.budget_changes

    @property
    def skipped(self) -> list[int]:
        return sorted(self._state.control.skipped)

    @property
    def with_arrays(self) -> list[int]:
        """The entries that may name large arrays, in order."""
        return self._state.with_arrays

    @property
    def with_orders(self) -> list[int]:
        """The entries that may begin or end a record or an alarm, in order."""
        return self._state.with_orders

    @property
    def origins(self) -> tuple[tuple[int, int, int], ...]:
        return self._state.control.origins

    @property
    def ends(self) -> list[tuple[int, int]]:
        return self._state.control.ends

    @property
    def retested(self) -> frozenset[int]:
        return self._state.control.retested

    @property
    def kept(self) -> frozenset[int]:
        return self._state.control.kept

    @property
    def branching(self) -> Branching | None:
        return self._state.branching

    @property
    def parent(self) -> str:
        """The id of the run that this one is a branch of. Earlier releases' logs know only the first of its line."""
        return (self.branching.parent or self._history.run_id) if self.branching else ""

    @property
    def added(self) -> tuple[int, ...]:
        return self._state.control.added

    def may_run_out_of_turn(self, index: int) -> bool:
        """If it does, its action's outcome stands for its own."""
        return index in self.added or index in self.with_orders

    @property
    def retried_after(self) -> int:
        return self._state.control.retried_after

    @property
    def revised(self) -> list[tuple[int, str]]:
        """The index and new status of each entry whose outcome a resume has changed."""
        return [(index, it.status) for index, it in self._state.revised.items()]

    @property
    def reopened(self) -> int:
        return self._state.control.reopened

    def has_changed(self, index: int, step: int) -> bool:
        """Whether a skip has changed that step, since this entry was logged."""
        return any([index <= head and first <= step for head, first in self._state.control.changes])

    @property
    def last_old_attempt(self) -> int:
        """The newest from before this log was restored or branched off, or 0."""
        return self._state.control.last_old_attempt

    @property
    def last_unique(self) -> int:
        """No restore of this run has given an index up to this one to a second command."""
        control, branching = self._state.control, self.branching
        of_parent = branching.inherited if branching and not branching.takes_over else -1
        ended = [(epoch, count) for (_, epoch), (count, _) in pairwise([(0, 0), *self.lineage.turns])]
        return min([it for epoch, it in ended if epoch not in control.taken_over and it > of_parent], default=self.head)

    def earliest_step(self, index: int) -> tuple[int, float | None]:
        return self._history.earliest_step(index)

    @property
    def last_lost(self) -> int:
        """The last entry that a restored log lacks and its checkpoint holds, or 0."""
        return self._state.control.gap[1]

    @property
    def last_step(self) -> int | None:
        """At which the attempt closed."""
        return self._state.control.last_step

    @property
    def scheduled(self) -> set[int]:
        """The entries whose actions have yet to run."""
        return self._state.scheduled

    @property
    def acted_step(self) -> int:
        """The latest step at which an action has run or been cancelled, in any attempt."""
        return self._state.acted_step

    @property
    def old_closings(self) -> int:
        return self._state.last_closing

    @property
    def holds(self) -> tuple[Hold, ...]:
        return self._state.control.holds

    @property
    def unsure(self) -> tuple[int, int]:
        return self._state.unsure

    @property
    def upgraded(self) -> bool:
        return self._state.upgraded

    @property
    def revoked(self) -> frozenset[str]:
        return self._state.control.revoked

    @property
    def topology(self) -> Topology | None:
        return self._state.control.topology

    @property
    def is_abandoned(self) -> bool:
        return self._state.control.abandoned == self.attempt

    def actions_from(self, step: int) -> dict[int, Outcome]:
        """The newest actions that ran, or were cancelled, at this step or later."""
        return {index: it for index, it in self._state.actions.items() if it.step is not None and it.step >= step}

    async def actions(self, indices: list[int]) -> dict[int, Outcome]:
        """What became of the actions of these schedules, however old."""
        return await self._history.actions(indices)

    def at_end(self, outcome: Outcome) -> Outcome:
        """A saved outcome, as clients are to see it once the run has ended."""
        return self._state.control.at_end(outcome)

    def action_of(self, index: int) -> Outcome | None:
        """What became of the action that this entry scheduled, if it scheduled one."""
        if index in self._state.scheduled:
            return Outcome(index, None, "scheduled", action=True)
        return self._state.actions.get(index)

    async def entries(self, after: int, count_max: int, bytes_max: float = ENTRY_BYTES_MAX) -> list[Entry]:
        """The entries that follow `after`. The first is returned whatever its size."""
        return await self._history.entries(after, count_max, bytes_max)

    def is_recent(self, index: int) -> bool:
        """Whether this entry and its outcome can be had without reading the store, or are still to come."""
        return self._history.is_recent(index)

    async def hash_at(self, index: int) -> bytes:
        return await self._history.hash_at(index)

    async def outcomes(self, after: int, count_max: int) -> list[Outcome]:
        """The saved outcomes that follow `after`, as they stand after any forks."""
        return await self._history.outcomes(after, count_max)

    async def saved_in_format_1(self) -> int:
        return await self._history.saved_in_format_1()

    def has_answered(self, client: str, seq: int) -> bool:
        """If so, to submit it again logs nothing."""
        return (known := self._state.clients.get(client)) is not None and seq <= known.seq
