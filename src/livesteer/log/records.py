"""What is stored: a chain of records, numbered from 1. A record's number is its *position*.

A record holds decisions, never requests. Reading a log back therefore depends on no limit or rule, and a later
release that changes one still gets the same history. The structs here are the stored format: add fields at the
end, with defaults, and name a new kind in `Record.kinds` for anything that an older release would misread.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from hashlib import blake2b

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.cluster import Topology
from livesteer.model.deferred import InForce
from livesteer.model.entries import (
    FORMAT,
    LOST,
    Branching,
    Checkpoint,
    Command,
    Entry,
    Hold,
    Outcome,
    Progress,
    chain,
    genesis,
    unknown_kind,
)
from livesteer.model.errors import Unavailable
from livesteer.model.lineage import Lineage

MARKED_FORMAT = 3  # the first with revisions and marks of closing
FIRM_CLOSINGS_FORMAT = 4  # the first whose closings only `close()` repeats
LISTED_CLOSINGS_FORMAT = 6  # the first whose snapshots list the closings from before that
TAG_BYTES = 8
EPOCH_BITS = 36  # a client's birth is a position, with the epoch above these bits
EPOCHS = 1 << 53 - EPOCH_BITS  # so that a birth is exact in JavaScript
BORN_FIRST = 1  # the birth of a name that may be older than every record
LOST_BODY = msgspec.msgpack.encode(Command("", LOST, {}, parts=(Command("", LOST, {}),)))


class Damaged(Unavailable):
    """The store doesn't hold the history that it should. Waiting won't help."""


class Refusal(Struct, frozen=True, array_like=True):
    code: str
    message: str
    retry_after_s: float | None = None
    entries: tuple[int, ...] = ()  # A conflict has the indices of the entries that stand in the way.


class Decision(Struct, frozen=True, array_like=True):
    """One sequence number of one client, used up: by the body of the next entry, or by a refusal."""

    client: str
    seq: int
    digest: bytes  # TAG_BYTES long
    result: bytes | Refusal


class Control(Struct, frozen=True, omit_defaults=True):
    """The run's attempts and forks. A record that changes any of it carries all of it."""

    attempt: int = 1
    nonces: tuple[str, ...] = ()  # of the newest attempts; the last began `attempt`
    sealed: bool = False
    budget: float | None = None
    skipped: frozenset[int] = frozenset()
    moved: tuple[tuple[int, int, int], ...] = ()  # (first index, last index, step), oldest fork first
    deferred: tuple[tuple[int, int, int], ...] = ()  # moves since format 3, which come before the actions of their step
    rewrites: dict[int, int] = {}  # by attempt: the first entry whose outcome it moved or revised
    last_step: int | None = None  # at which the attempt closed
    budget_changes: int = 0
    budget_over: str = ""  # the `Cluster.budget_id` of the start in which `budget` was set
    passed: tuple[tuple[int, int], ...] = ()  # (first index, last index) that a resume had to repeat, up to a closing's
    holds: tuple[Hold, ...] = ()
    # An earlier release's resume had yet to come to these skips. Each has the schedule that its entry cancelled, or 0.
    skipping: dict[int, int] = {}
    topology: Topology | None = None  # after the newest replacement of a host
    abandoned: int = 0  # an attempt that has lost a node for good, so the next need not wait for its end
    restores: tuple[int, ...] = ()  # for each epoch that is over, how many entries the next began with
    epochs: tuple[int, ...] = (0,)  # the names of those that this log has been through, the present one last
    last_old_attempt: int = 0  # as far as the newest restore knew
    gap: tuple[int, int] = (0, 0)  # the first and last entry of the newest Gap
    lost_names: tuple[int, ...] = ()  # of the newest entries in Gaps, by `name_of`
    whole_epoch: int = 0  # one in which a client has been told that there is no Gap, so that none may follow
    branch: str = ""  # the run's id, if it is a branch of the one that began the log
    # For each attempt since the first track, record or alarm: its number, and the attempt and step of its checkpoint.
    origins: tuple[tuple[int, int, int], ...] = ()
    retested: frozenset[int] = frozenset()  # Alarms' firings that were skipped with what may have caused them.
    kept: frozenset[int] = frozenset()  # An earlier release's resume kept these, though it skipped a possible cause.
    reopened: int = 0  # The entries up to this one are from before the newest skip or branch, and so for other values.
    changes: tuple[tuple[int, int], ...] = ()  # What `reopened` has been, each with the first step that skips changed.
    # Earlier releases kept this in place of `branched`, with a pair for each skipped entry that had changed the run.
    undoing: dict[int, tuple[int, int]] = {}
    parted: tuple[int, int] | None = None  # Format 5 kept one such pair, for all the skips of a branch.
    revoked: frozenset[str] = frozenset()  # the digests of tokens, which no copy of the run's folder can bring back
    of_gap: Lineage | None = None  # as the newest Gap left it, whose entries are from its checkpoint's epochs
    retried_after: int = 0  # The lowest skip since format 6, after which a rejection may be tried anew.
    branching: Branching | None = None
    branched: tuple[tuple[int, int], ...] = ()  # Each has a parent's last attempt, and its first step that isn't ours.
    added: tuple[int, ...] = ()  # These entries are additions.
    idle: frozenset[int] = (
        frozenset()
    )  # These are skipped, but did nothing in their turns, so a checkpoint may hold them.
    uncancelled: dict[int, int] = {}  # Each of these schedules has the index of its cancellation, which is skipped.
    taken_over: tuple[int, ...] = ()  # These epochs have ended in take-overs, one after the other.

    @property
    def continued(self) -> tuple[int, ...]:
        """The earlier epochs whose clients go on in this one, since it has all of their commands."""
        return self.taken_over if self.taken_over[-1:] == self.epochs[-2:-1] else ()

    @property
    def lineage(self) -> Lineage:
        lineage = Lineage(self.branch, self.of_gap.turns if self.of_gap else ())
        since = self.epochs.index(lineage.turns[-1][1]) if lineage.turns else 0
        for count, epoch in zip(self.restores[since:], self.epochs[since + 1 :], strict=True):
            lineage = lineage.then(count, epoch)
        return lineage

    @property
    def ends(self) -> list[tuple[int, int]]:
        """Where saved skips have ended a past. The attempts up to each one hold only for the steps before its step."""
        undone = [it for index, it in self.undoing.items() if index in self.skipped]
        return [*undone, *filter(None, [self.parted]), *self.branched]

    def skips_reached_by(self, progress: Progress | None) -> set[int]:
        """Those of `skipping` that the last attempt came to, as only its checkpoint knows, and their firings."""
        reached = self.skipping.keys() & progress.skipped if progress and progress.attempt == self.attempt else set()
        return reached and reached | self.retested.intersection(self.skipping)

    def kept_from(self, epoch: int) -> float:
        """How many of the entries that the log had in that epoch are still its own."""
        return min(self.restores[self.epochs.index(epoch) :], default=math.inf) if epoch in self.epochs else 0

    def amend(self, outcome: Outcome) -> Outcome:
        """A saved outcome, as it stands after the moves and skips."""
        for moves, closing in ((self.moved, False), (self.deferred, True)):
            for first, last, step in moves:
                if first <= outcome.index <= last:
                    outcome = replace(outcome, closing=closing, moved=True)
                    if (outcome.step or 0) < step:  # or it has been revised to the step that it really had
                        outcome = replace(outcome, step=step, time=None, revised=False)
        if outcome.index in self.skipped:
            return outcome.as_skipped()
        if outcome.closing and not outcome.moved and any(first <= outcome.index <= last for first, last in self.passed):
            return replace(outcome, early=True)
        return outcome

    def at_end(self, outcome: Outcome) -> Outcome:
        """For clients: an attempt that has closed before it caught up lacks what the earlier one had applied."""
        if self.last_step is None or outcome.step is None or outcome.step <= self.last_step:
            return outcome
        if outcome.status in ("skipped", "rejected", "deleted", "cancelled"):
            return outcome
        error = f"the run ended at step {self.last_step}; it applies at step {outcome.step} if the run is resumed"
        return Outcome(outcome.index, None, "not_applied", error=error, action=outcome.action)


class Gap(Struct, frozen=True, array_like=True):
    """Entries and outcomes that a backup lacked, and whose effects the checkpoint that the run went on from holds."""

    head: int  # the entries up to this one
    hash: bytes  # which that one had
    saved: int  # the outcomes up to this one
    in_force: InForce | None = None  # Formats before 7 don't say.


class Record(Struct, frozen=True, array_like=True):
    link: bytes  # the tag of the record before, or the run's first link
    writer: int
    head: int  # entries before this record
    saved: int  # outcomes before this record
    hash: bytes  # the hash at `head`; empty if the record has no decisions
    decisions: list[Decision]
    outcomes: list[Outcome]
    control: Control | None = None
    actions: list[Outcome] = []  # each replaces what was known of the action that its entry scheduled
    revisions: list[Outcome] = []  # each replaces an entry's saved outcome
    kinds: tuple[str, ...] = ()  # that a reader must know, and no earlier record has named
    gap: Gap | None = None  # Its entries come before those of the decisions.
    checkpoints: list[Checkpoint] = []  # Each replaces any that has its path.

    def entries(self) -> Iterator[Entry]:
        index, hash = self.head, self.hash
        if gap := self.gap:
            yield from (Entry(it, LOST_BODY, gap.hash) for it in range(self.head + 1, gap.head + 1))
            index, hash = gap.head, gap.hash
        for decision in self.decisions:
            if isinstance(decision.result, bytes):
                index, hash = index + 1, chain(hash, decision.result)
                yield Entry(index, decision.result, hash)

    def all_outcomes(self) -> list[Outcome]:
        if not self.gap:
            return self.outcomes
        return [Outcome(index, None, "lost") for index in range(self.saved + 1, self.gap.saved + 1)] + self.outcomes


def tag(data: bytes) -> bytes:
    return blake2b(data, digest_size=TAG_BYTES).digest()


def first_link(run_id: str) -> bytes:
    return tag(genesis(run_id))


_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(Record)


def seal_bytes(value: Struct, format: int = 0) -> bytes:
    """The stored form of a record or snapshot: the format's number, the value, and a checksum of both."""
    data = bytes([format or FORMAT]) + _ENCODER.encode(value)
    return data + tag(data)


def unseal_bytes(stored: bytes, what: str) -> bytes:
    if tag(stored[:-TAG_BYTES]) != tag_of(stored):
        raise Damaged(f"{what} of the command log fails its checksum; restore the log from a copy")
    if stored[0] > FORMAT:
        raise Damaged(f"{what} of the command log has format {stored[0]}; upgrade Livesteer, which reads {FORMAT}")
    return stored[1:-TAG_BYTES]


def tag_of(stored: bytes) -> bytes:
    """Names a record and, through its link, every record before it."""
    return stored[-TAG_BYTES:]


def decode_record(stored: bytes, position: int, link: bytes | None = None) -> Record:
    try:
        record = _DECODER.decode(unseal_bytes(stored, f"record {position}"))
    except msgspec.ValidationError as error:  # Its checksum holds, so it was written that way.
        raise Damaged(f"record {position} of the command log is from a later release ({error}); upgrade") from error
    if refusal := unknown_kind(record.kinds):
        raise Damaged(f"record {position} of the command log {refusal}")
    if link is not None and record.link != link:
        raise Damaged(
            f"record {position} of the command log doesn't follow the one before: the log belongs to another run, "
            "or was rolled back and written again; restore it, or start a new run"
        )
    return record
