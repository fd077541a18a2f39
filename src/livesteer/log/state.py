"""The state that the records add up to, in bounded memory.

The client table is a cache with a horizon. When a client is dropped, the horizon moves up to its last record. A
stranger born before the horizon is taken for a new client only if its name is surely not among those dropped. When the
table's answers take too much room, the least recent clients shed theirs, which are then read back from the records.
"""

from __future__ import annotations

import re
import struct
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Iterable

import google_crc32c
import msgspec
from msgspec import Struct

from livesteer.log import forgotten, records
from livesteer.log.acting import Acting, Move
from livesteer.log.records import TAG_BYTES, Control, Damaged, Decision, Record, Refusal
from livesteer.model.entries import ALARM, RAN, RECORD, Branching, Checkpoint, Entry, Outcome, genesis, unknown_kind
from livesteer.wire.api import PIPELINE_MAX

CLIENTS_MAX = 16_384
# So many actions that have run or been cancelled are kept. Older ones are looked up in the records.
# The outcomes of additions and of alarms' firings are always kept, since ranks and gateways act on them.
ACTIONS_MAX = 16_384
_WHOLE_ACTIONS_FORMAT = 7  # the first whose snapshots keep those
CHECKPOINTS_MAX = 1024
CLIENT_BYTES_MAX = 8 << 20
SNAPSHOT_EVERY_BYTES = 4 << 20
RECORD_WEIGHT = 1024  # A record counts for so much beyond its bytes, so a snapshot comes at least every 4,096 records.

BLOB_KEY = msgspec.msgpack.encode("blob")
# How the body of a record, an alarm, a `forget` or an alarm's firing begins.
_ORDER = re.compile(rb".{1,3}\xa3key\xa0\xa4name(\xa6record|\xa5alarm|\xa6forget|\xa3all\xa4args.\xa5alarm)", re.DOTALL)
_RECEIPT = struct.Struct(f"<{TAG_BYTES}sQ")  # A receipt is a digest and an index, which is 0 for a refusal.
StoredAnswer = tuple[bytes, int | Refusal]


class ClientState(Struct, array_like=True, gc=False):
    seq: int = 0
    position: int = 0  # The client's last record is at this position.
    receipts: bytearray = msgspec.field(default_factory=bytearray)  # The last receipt is for `seq`.
    refusals: dict[int, Refusal] = {}
    refusal_bytes: int = 0

    def receipt(self, seq: int) -> StoredAnswer | None:
        offset = len(self.receipts) - (self.seq - seq + 1) * _RECEIPT.size
        if offset < 0:
            return None
        digest, index = _RECEIPT.unpack_from(self.receipts, offset)
        return digest, index or self.refusals[seq]

    def has_shed(self, seq: int) -> bool:
        return max(self.seq - PIPELINE_MAX, 0) < seq <= self.seq - len(self.receipts) // _RECEIPT.size

    def add(self, decision: Decision, index: int) -> None:
        self.seq = decision.seq
        self.receipts += _RECEIPT.pack(decision.digest, index)
        if isinstance(decision.result, Refusal):
            self.refusals[self.seq] = decision.result
            self.refusal_bytes += _weight(decision.result)
        del self.receipts[: -PIPELINE_MAX * _RECEIPT.size]
        if dropped := self.refusals.pop(self.seq - PIPELINE_MAX, None):
            self.refusal_bytes -= _weight(dropped)

    @property
    def size(self) -> int:
        return len(self.receipts) + self.refusal_bytes


def _weight(refusal: Refusal) -> int:
    return len(refusal.message) + 200


def _latest(actions: Iterable[Outcome]) -> int:
    return max([it.step for it in actions if it.step is not None], default=-1)


class State(Struct):
    """Also the stored form of a snapshot."""

    link: bytes
    hash: bytes
    position: int = 0
    head: int = 0
    saved: int = 0
    control: Control = Control()
    horizon: int = 0
    client_bytes: int = 0
    unsnapped_bytes: int = 0  # It is 0 just after a record whose writer owes a snapshot.
    clients: dict[str, ClientState] = {}  # It is an OrderedDict, with the least recently active client first.
    scheduled: set[int] = set()  # These entries' actions have yet to run.
    actions: dict[int, Outcome] = {}  # The other actions are listed by entry, the oldest first.
    acted_step: int = -1  # This is the latest step at which an action is known to have run, or been cancelled.
    revised: dict[int, Outcome] = {}  # These replace the outcomes that were first saved for their entries.
    unmarked: int = 0  # So many outcomes were saved before format 3, and so don't say whether closing gave them.
    first_old_skip: int = 0  # This is the first of the skips that were made before format 3.
    last_closing: int = 0  # This is the last entry that a `close()` applied before format 4.
    # These entries ran in a `close()` before format 4, or in formats 1 and 2 may have. Each has its first saved step.
    old_closings: dict[int, int] = {}
    upgraded: bool = False  # True if the log began before format 3.
    kinds: set[str] = set()  # The log's records have named these kinds.
    # It remembers dropped clients' names, as forgotten.py explains.
    dropped: bytearray = msgspec.field(default_factory=bytearray)
    # Snapshots before format 4 have neither of these.
    crc: int | None = None  # This is the CRC-32C of all records.
    with_arrays: list[int] = []  # These entries may name large arrays.
    with_orders: list[int] = []  # These entries may begin or end a record or an alarm.
    acting: Acting = msgspec.field(default_factory=Acting)
    checkpoints: dict[str, Checkpoint] = {}  # They are listed by path, the oldest first.
    doubted: set[str] = set()  # These of them are an earlier attempt's, from steps that this one may yet change.

    def __post_init__(self) -> None:
        self.clients = OrderedDict(self.clients)  # Finding a plain dict's first key slows down as keys are dropped.

    @classmethod
    def empty(cls, run_id: str) -> State:
        return cls(records.first_link(run_id), genesis(run_id), crc=0, acting=Acting(is_whole=True))

    @classmethod
    def restore(cls, snapshot: bytes) -> State:
        state = msgspec.msgpack.decode(records.unseal_bytes(snapshot, "the snapshot"), type=cls)
        if refusal := unknown_kind(state.kinds):
            raise Damaged(f"the command log {refusal}")
        if state.horizon and not state.dropped:  # Snapshots before format 4 don't say which clients were dropped.
            state.dropped = forgotten.every_name()
        if snapshot[0] < records.LISTED_CLOSINGS_FORMAT and (state.upgraded or state.last_closing):
            state.crc = None  # It lacks `old_closings`, so the records are read in its place.
        if not state.acting.is_whole and state.kinds:
            state.crc = None  # It lacks `acting`.
        if snapshot[0] < _WHOLE_ACTIONS_FORMAT and state.control.reopened and len(state.actions) >= ACTIONS_MAX:
            state.crc = None  # It may have dropped the outcome of an addition or a firing.
        state.acting.is_whole = True
        return state

    def snapshot(self) -> bytes:
        return records.seal_bytes(self)

    def apply(self, stored: bytes) -> tuple[Record, list[Entry]]:
        """Takes in the next record, or raises Damaged and changes nothing."""
        record = records.decode_record(stored, self.position + 1, self.link)
        entries = list(record.entries())
        self.position += 1
        self.link = records.tag_of(stored)
        self.crc = google_crc32c.extend(self.crc or 0, stored)
        if BLOB_KEY in stored:
            self.with_arrays += [it.index for it in entries if BLOB_KEY in it.body]
        if not self.kinds.union(record.kinds).isdisjoint((RECORD, ALARM)):
            self.with_orders += [it.index for it in entries if _ORDER.match(it.body)]
        self.head = record.gap.head if record.gap else self.head
        for decision in record.decisions:
            accepted = isinstance(decision.result, bytes)
            self.head += accepted
            self._remember(decision, self.head if accepted else 0)
        if entries:
            self.head = entries[-1].index
            self.hash = entries[-1].hash
        self.saved = (record.gap.saved if record.gap else self.saved) + len(record.outcomes)
        if stored[0] < records.FIRM_CLOSINGS_FORMAT:
            self.last_closing = max([it.index for it in record.outcomes if it.closing], default=self.last_closing)
            may_be_closing = self.control.sealed and stored[0] < records.MARKED_FORMAT
            ran = [it for it in record.all_outcomes() if it.status in RAN and (it.closing or may_be_closing)]
            self.old_closings |= {it.index: it.step or 0 for it in ran}
        self.revised.update({it.index: it for it in record.revisions})
        if self.doubted:
            self._unlist_abandoned(record)
        ran_again = any(it.index in self.actions for it in record.actions)
        for action in record.actions:
            self._note_action(action)
        for saved in record.checkpoints:
            others = [it for it in self.checkpoints.items() if it[0] != saved.path]
            self.checkpoints = dict([*others, (saved.path, saved)][-CHECKPOINTS_MAX:])
            self.doubted = self.doubted.intersection(self.checkpoints) - {saved.path}
        if record.control and record.control.attempt > self.control.attempt:
            self.doubted = set(self.checkpoints)
        self.control = record.control or self.control
        if record.control or ran_again:  # A fork may have undone some actions, or moved them.
            self.acted_step = _latest(self.actions.values())
        self.acted_step = max(self.acted_step, _latest(record.actions))
        self.kinds.update(record.kinds)
        if record.gap and record.gap.in_force:
            self.acting.take_up(record.gap.in_force)
        for entry in entries:
            self.acting.add(entry.index, entry.body, self.outcome_of)
        if self.acting.awaited:
            self.acting.note([*record.all_outcomes(), *record.actions])
        if stored[0] < records.MARKED_FORMAT:
            self._note_older_format()
        self.unsnapped_bytes += len(stored) + RECORD_WEIGHT
        if self.unsnapped_bytes >= SNAPSHOT_EVERY_BYTES:
            self.unsnapped_bytes = 0
        return record, entries

    def _note_older_format(self) -> None:
        self.unmarked = self.saved
        self.first_old_skip = min(self.control.skipped, default=0)
        self.upgraded = True

    @property
    def unsure(self) -> tuple[int, int]:
        """The first and last entry whose outcome may not be what the run made of it, since no revision was kept."""
        return (self.first_old_skip + 1, self.unmarked) if self.first_old_skip else (0, -1)

    @property
    def branching(self) -> Branching | None:
        """Once a branch has applied a command of its own, it has decided all that it inherited, and that stands."""
        control = self.control
        if it := control.branching:
            return msgspec.structs.replace(it, revisable=0) if self.saved > it.inherited else it
        revisable = control.reopened * bool(control.skipped)  # Earlier releases' logs say only this much.
        return Branching(inherited=control.reopened, revisable=revisable, changed_step=0) if control.branch else None

    def amend(self, outcome: Outcome) -> Outcome:
        """An entry's first saved outcome, as it stands after the forks."""
        return self.control.amend(self.revised.get(outcome.index, outcome))

    def outcome_of(self, move: Move) -> Outcome | None:
        """As it stands after the forks."""
        if move.index in self.control.skipped:
            return Outcome(move.index, None, "skipped")
        return self.amend(move.outcome) if move.outcome and not move.outcome.action else move.outcome

    def _note_action(self, action: Outcome) -> None:
        self.actions.pop(action.index, None)
        if action.status == "scheduled":
            if action.index not in self.control.added:  # An addition that is still to run has no outcome.
                self.scheduled.add(action.index)
            return
        self.scheduled.discard(action.index)
        self.actions[action.index] = action
        while len(self.actions) > ACTIONS_MAX + len(self.control.added) + len(self.with_orders):
            oldest = self.actions.pop(next(iter(self.actions)))
            if oldest.index in self.control.added or self._is_of_a_monitor(oldest.index):
                self.actions[oldest.index] = oldest

    def _is_of_a_monitor(self, index: int) -> bool:
        at = bisect_left(self.with_orders, index)
        return self.with_orders[at : at + 1] == [index]

    def _unlist_abandoned(self, record: Record) -> None:
        """An earlier attempt's checkpoint no longer fits once this one has applied, by its step, a command it lacks."""
        firings = [it for it in record.actions if it.index not in self.actions and self._is_of_a_monitor(it.index)]
        for outcome in [it for it in (*firings, *record.outcomes) if it.status != "skipped" and it.step is not None]:
            first_step = (outcome.step or 0) + 1 if outcome.closing else outcome.step or 0  # that has its effect
            self.doubted = {it for it in self.doubted if self.checkpoints[it].step >= first_step}
            for path in [it for it in self.doubted if self.checkpoints[it].index < outcome.index]:
                self.doubted.remove(path)
                del self.checkpoints[path]

    def _remember(self, decision: Decision, index: int) -> None:
        client = self.clients.pop(decision.client, None) or ClientState()
        self.client_bytes -= client.size
        client.add(decision, index)
        client.position = self.position
        self.client_bytes += client.size
        self.clients[decision.client] = client
        while len(self.clients) > CLIENTS_MAX:
            name = next(iter(self.clients))
            oldest = self.clients.pop(name)
            forgotten.add(self.dropped, name)
            self.client_bytes -= oldest.size
            self.horizon = max(self.horizon, oldest.position)
        if self.client_bytes > CLIENT_BYTES_MAX:
            self._shed_answers()

    def _shed_answers(self) -> None:
        """A quarter at a time, since each pass starts with the clients that have none left."""
        for client in self.clients.values():
            if self.client_bytes <= CLIENT_BYTES_MAX * 3 // 4:
                break
            self.client_bytes -= client.size
            client.receipts = bytearray()
            client.refusals = {}
            client.refusal_bytes = 0
