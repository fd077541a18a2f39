"""What the command log holds.

Entries have dense indices from 1. Each hash covers the one before it, starting from the run's id, so two
holders that agree on (index, hash) agree on every entry up to there. Bodies are stored and sent as the bytes
that were hashed, and never encoded again.

The format grows without a new number in two ways. A struct may gain a field whose default keeps the old meaning, if a
reader that ignores it does no harm. Anything else is a new kind: records and checkpoints name the kinds that they
hold, and a reader refuses one that is not in its `KINDS`.
"""

from __future__ import annotations

import math
import zlib
from collections.abc import Iterable
from enum import StrEnum
from hashlib import blake2b
from typing import Any, Literal, get_args

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.beats import slack_of
from livesteer.model.lineage import Lineage
from livesteer.model.shortfall import Shortfall

# Of logs and checkpoints. 2 added groups and schedules, 3 marks of closing, and 4 causes, units and kinds.
# 5 changed what some commands do, so that no write is dropped or doubled, and a failed handler's writes are put back.
# 6 records where a lone log lives, and makes thin writes and gathers that are put back exact.
# 7 measures what a write loses, has the ranks judge forcings, and ends the log of a run that is taken over.
FORMAT = 7
ENTRY_BYTES_MAX = 256 * 1024
BACKLOG_MAX = 4096  # entries whose step is not saved yet, and so the outcomes that ranks remember
SCHEDULES_MAX = 1000  # whose actions have yet to run
SCHEDULED_BYTES_MAX = 256 << 20  # of their large arrays, which every node holds meanwhile
GROUP, SCHEDULE, CANCEL = "all", "schedule", "cancel"  # the commands of the run itself, whose key is empty
DEFINE, TRACK, RECORD, ALARM, FORGET = "define", "track", "record", "alarm", "forget"  # and those of `model.orders`
MONITOR_KINDS = frozenset({DEFINE, TRACK, RECORD, ALARM, FORGET})
FOLLOW = "follow"  # has a parameter follow a series of `times` and `values`
PLAN_POINTS_MAX = 1_000_000
PAUSING = PAUSE, ADVANCE, PROCEED = "pause", "advance", "proceed"
PAUSE_S_DEFAULT, PAUSE_S_MAX = 600.0, 7 * 86_400.0
SAVE, CHECKPOINT = "save", "checkpoint"  # The first is a command of the run, and the second is its effect.
ADDITION = "addition"  # This is the kind of a command that has an `at_step`.
# This release can read these, besides objects' commands.
KINDS = frozenset({GROUP, SCHEDULE, CANCEL, FOLLOW, SAVE, ADDITION, *PAUSING, *MONITOR_KINDS})
ADDITIONS_MAX = 1000  # to one branch
LOST = "lost"  # stands in the history for a command that a restored log lacks, and its checkpoint holds
STOP = "stop"  # the effect that ends a job, and so is not given again to a later attempt
WAIT_FOR_TURN_S = 0.25  # the longest that a gateway keeps a command out of the log before it refuses it


class Blob(Struct, frozen=True):
    """An array too large for an entry, stored beside the log: raw C-order bytes, named by their SHA-256."""

    param: str
    digest: str
    dtype: str
    shape: tuple[int, ...]

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * int(self.dtype[2:])


def may_be_urgent(body: bytes) -> bool:
    """False unless an entry is a firing, a cancel or a schedule. Looking is quicker than decoding."""
    return b"alarm" in body or CANCEL.encode() in body or SCHEDULE.encode() in body


def is_firing(command: Command) -> bool:
    return not command.key and command.name == GROUP and "alarm" in command.args


class Command(Struct, frozen=True, omit_defaults=True):
    """The body of an entry. `args` have been checked against the declaration, and are in wire form.

    `parts` are the commands of a group, or the action of a schedule, whose `args` give `at_step` or `at_time`.
    A cancellation's `args` give the `index` of its schedule. `after_step` is as far as the run had got when the command
    was logged, so an attempt that resumes from before then holds it back. Formats 1 and 2 have none.
    `units` are those that its numbers were declared in when it was logged, by `model.units`.
    """

    key: str
    name: str
    args: dict[str, Any]
    user: str = ""
    client: str = ""
    seq: int = 0
    logged_at: float = 0.0  # Unix time
    effects: tuple[str, ...] = ()
    checked: bool = False
    builtin: bool = msgspec.field(default=False, name="stock")
    blob: Blob | None = None
    parts: tuple[Command, ...] = ()
    more_blobs: tuple[Blob, ...] = ()  # after `blob`
    after_step: int | None = None
    cost_us: int = 0  # what its gateway expected it to take
    format: int = 0  # in which it was logged, and whose rules it keeps; formats 1 to 3 don't say
    units: dict[str, str] = {}
    surveyed: bool = False  # it is rejected unless all of its input has somewhere to go, by `commands.reach`
    queued: bool = False  # as it was declared; this decides only whether it may share a vote
    note: str = ""  # Its sender has written this about it, for people.
    margin: tuple[float, ...] = ()  # It may write so far beyond its region along each axis.
    at_step: int | None = None  # If it is a branch's addition, it runs at the first step from this one on.
    holds: bool = False  # It acts later and has a basis, so others may not write to its place until then.
    precedes: tuple[
        int, ...
    ] = ()  # Its basis lacks these schedules' actions, so it is rejected unless they still wait.
    # It is rejected if another user is forcing one of these, which are as `model.footprint.may_meet_forcings` has them.
    spares: tuple[tuple[str, str], ...] = ()

    @property
    def kinds(self) -> frozenset[str]:
        """What a reader must know, to understand it and its parts."""
        own = [self.name] * (not self.key) + [ADDITION] * (self.at_step is not None)
        return frozenset(own).union(*[it.kinds for it in self.parts])

    @property
    def of_objects(self) -> list[Command]:
        """Itself if it is an object's command, and otherwise those that it holds."""
        return [self] if self.key else [it for part in self.parts for it in part.of_objects]

    @property
    def uploads(self) -> list[Blob]:
        """Its large arrays, and those of its parts."""
        own = [self.blob, *self.more_blobs] if self.blob else []
        return own + [blob for part in self.parts for blob in part.uploads]


class Entry(Struct, frozen=True, array_like=True, gc=False):
    index: int
    body: bytes
    hash: bytes


# Where ranks differ, a command's fate is the earliest of theirs in this list.
Fate = Literal[
    "skipped",
    "cancelled",
    "rejected",
    "failed",
    "partial",
    "applied",
    "missed",
    "deleted",
    "scheduled",
    "not_applied",
    "lost",
]
FATES: tuple[Fate, ...] = get_args(Fate)
RAN = ("applied", "partial", "missed", "failed")


class Cause(StrEnum):
    """Why a command was rejected, or failed."""

    CHECK = "check"  # the solver's check raised
    HANDLER = "handler"  # the solver's handler or `on_edit` raised
    REACTION = "reaction"  # the solver's reaction to one of its effects raised, or lost a write
    BINDING = "binding"  # the field's array can't take the write
    DECLARATION = "declaration"  # the object, command, field, parameter or unit is not declared as it was
    INPUT = "input"  # its values, ids or region don't fit what the ranks hold
    SCHEDULE = "schedule"  # the schedule or plan can't be kept, or there is none to cancel
    PAUSE = "pause"  # the run may not stand, or is not paused
    ORDER = "order"  # its name is taken, there is no room for it, or there is none to forget


class Outcome(Struct, frozen=True, omit_defaults=True, gc=False):
    """What became of an entry or, if `action` is true, of the action that the entry scheduled.

    partial: it ran, and some of its input did not arrive. missed: it ran, and touched no cell or point. deleted: no
    rank had its target. rejected: a check failed, so no rank applied it. failed: the solver's code raised on `ranks`.
    skipped: a branch left it out. not_applied: the run ended first; this one is never saved. An action may also be
    scheduled, which means still to run, or cancelled. `pieces` is None when some node could not be heard.

    lost: a backup lacked it, and the run went on from a checkpoint that doesn't list it.

    `error` is for people, and nothing is decided by its words.
    """

    index: int
    step: int | None
    status: Fate = "applied"
    pieces: int | None = None
    ranks: tuple[int, ...] = ()
    error: str = ""
    time: float | None = None  # the model time of `step`
    action: bool = False
    closing: bool = False  # `close()` applied it
    # Only closings from before format 4 can be `early` or `moved`.
    early: bool = False  # and a run that resumed from an earlier step repeats it before the solver's last work there
    moved: bool = False  # a resume lacked it at that step, so it applies at the first boundary from `step` on
    revised: bool = False  # a branch has changed it, and this is the new version
    cause: Cause | None = None  # if it was rejected or failed; formats 1 to 3 don't say
    part: int = 0  # the place, from 1, of the command at which a group ended, or of its first that fell short
    undone: bool = False  # the built-in commands before that one were taken back
    ranks_in_all: int = 0  # if the solver's code raised: how many ranks that attempt had
    changed: tuple[str, ...] | None = None  # if it failed: each "object.field" that it has left edited, on any rank
    shortfall: Shortfall | None = None  # if it lost any of its input, and all ranks were heard
    undecided: bool = False  # only the step is known, since a rank died before they had compared their fates
    reached: int = 0  # a digest of where the points were that it chose by id, unless their ids are known to last
    positions: tuple[float, ...] = ()  # of those points if they are few, as x, y and z for each
    dealt: int = 0  # if it failed: a digest of which rank had which patches, cells and points
    agreed: Fate | None = None  # its fate on the ranks, if only the sum of their tallies has made it partial

    def reaches_others(self, other: Outcome) -> bool:
        return bool(self.reached and other.reached) and self.reached != other.reached

    def has_ranks_like(self, other: Outcome) -> bool:
        """Of two failures: whether a rank had the same pieces in both, and so must fail in both or in neither."""
        is_dealt_alike = self.dealt == other.dealt or not (self.dealt and other.dealt)
        return self.ranks_in_all == other.ranks_in_all > 0 and is_dealt_alike

    def ends_like(self, other: Outcome) -> bool:
        """Whether both leave the solver alike, as far as both say. Steps aren't compared."""
        if self.reaches_others(other):
            return False
        if self.status != "failed" or other.status != "failed":
            return (self.agreed or self.status) == (other.agreed or other.status)
        if self.part and other.part and (self.part, self.undone) != (other.part, other.undone):
            return False
        if None in (self.cause, other.cause):
            return True
        if self.cause is not other.cause or (
            None not in (self.changed, other.changed) and self.changed != other.changed
        ):
            return False
        named = 1 if None in (self.pieces, other.pieces) else None  # One that lacks some ranks still names the first.
        return not self.has_ranks_like(other) or self.ranks[:named] == other.ranks[:named]

    def as_skipped(self) -> Outcome:
        return replace(self, status="skipped", pieces=0, ranks=(), error="", revised=False, agreed=None)

    @property
    def subject(self) -> str:
        return f"the action of command {self.index}" if self.action else f"command {self.index}"

    @property
    def is_provisional(self) -> bool:
        """No attempt has said yet how it ends, or which step the boundary that it has moved to has."""
        return (self.undecided or (self.moved and self.closing)) and not self.revised and self.status != "skipped"


# An attempt began while the entries up to this index were undecided, and the attempt before it had reached this step.
Hold = tuple[int, int]


class Checkpoint(Struct, frozen=True):
    """The solver's own files, which it has said are whole. They hold the commands up to `index`."""

    step: int
    time: float | None
    path: str
    index: int


class Plan(Struct):
    """A series that a parameter follows. Its points are float64, and are dropped once the run has passed them all."""

    command: Command  # that has set the parameter to its present value
    times: bytes
    values: bytes
    user: str = ""  # Others may end it only on purpose. It has none once its last point is reached, or before format 7.

    @property
    def place(self) -> tuple[str, str]:
        """The object's key and the parameter's name."""
        return self.command.key, next(iter(self.command.args))


class Progress(Struct, frozen=True):
    """How far an attempt has applied the log. A checkpoint holds one, encoded as MessagePack."""

    run_id: str
    step: int  # the last boundary; -1 before the first
    index: int
    hash: bytes
    recent: list[tuple[int, int]] = []  # format 1: (index, step) of the newest entries
    skipped: list[int] = []
    incarnations: dict[str, int] = {}
    values: dict[str, dict[str, Any]] = {}  # of parameters objects, by key
    rejected: list[int] = []  # format 1: those of the recent entries whose checks failed
    failed: list[int] = []  # format 1: those whose handlers raised
    format: int = FORMAT
    outcomes: list[Outcome] = []  # all that may be unsaved: of actions, then of entries, each in order
    schedules: dict[int, Command] = {}  # whose actions have yet to run, by index
    time: float | None = None
    attempt: int = 0  # the newest whose forks it has seen
    effects: list[str] = []  # of commands that it holds, which the solver has yet to hear of
    units: dict[str, dict[str, str]] = {}  # of `values`
    kinds: list[str] = []  # that a reader must know
    plans: dict[int, Plan] = {}  # by index
    orders: bytes = b""  # an encoded `Monitors`, if there has been any
    duties: dict[str, bytes] = {}  # what the ranks have worked out for them
    names: list[int] = []  # of the newest entries, by `name_of`, for a log that is restored from before them
    lineage: Lineage | None = None  # formats 1 to 4 have none
    in_force: bytes = b""  # An encoded `InForce`. Only the copy that is sent to a restored log has one.
    slack: float = 0.0  # of `time`, by `slack_of`
    calls: dict[str, dict[str, list[dict[str, Any]]]] = {}  # in the queues of requests, by object's key and by name

    def known_outcomes(self) -> list[Outcome]:
        """`outcomes`, from a checkpoint of any format."""
        fates: dict[int, Fate] = dict.fromkeys(self.rejected, "rejected")
        fates.update(dict.fromkeys(self.failed, "failed"))
        fates.update(dict.fromkeys(self.skipped, "skipped"))
        return self.outcomes or [Outcome(index, step, fates.get(index, "applied")) for index, step in self.recent]

    def first_listed(self) -> int:
        """From this entry on, it has all the outcomes."""
        listed = [it.index for it in self.known_outcomes() if not (it.action or it.revised)]
        return min(listed, default=self.index + 1)


class Branching(Struct, frozen=True, omit_defaults=True):
    """How a log was last branched off. This is a stored format."""

    parent: str = ""  # the run's id
    attempt: int = 0  # the parent's newest
    inherited: int = 0  # The entries up to this one are the parent's, or additions.
    revisable: int = 0  # The entries up to this one may end otherwise than they did there.
    changed_step: int | None = None  # the first that a skip or an addition changes
    added_step: int | None = None  # the first that has an addition
    until_step: int | None = None  # It stands at the first step that reaches this, or `until_time`.
    until_time: float | None = None
    takes_over: bool = False
    parent_step: int | None = None  # The parent is known to have taken the steps up to this one. Format 6 doesn't say.
    # This branch has decided the entries up to that index, and the actions up to that step. Those outcomes stand.
    decided: int = 0
    decided_step: int = -1

    def has_decided(self, saved: Outcome) -> bool:
        if saved.action:
            return saved.step is not None and saved.step <= self.decided_step
        return saved.index <= self.decided

    def has_reached_end(self, step: int, time: float | None, slack: float = 0.0) -> bool:
        """Only the ranks know a step's `slack`, which `slack_of` explains. Without it this may be false at the end."""
        if self.until_time is not None and time is not None:
            return time + slack >= self.until_time
        return self.until_step is not None and step >= self.until_step

    def may_have_reached_end(self, step: int, time: float | None) -> bool:
        return self.has_reached_end(step, time, slack_of(time or 0.0))

    @property
    def has_end(self) -> bool:
        return self.until_step is not None or self.until_time is not None


class Script(Struct):
    """Entries for ranks to apply, with what the log has saved of them, which the ranks repeat."""

    run_id: str
    entries: list[Entry] = []
    steps: list[int] = []  # of the first entries
    skipped: list[int] = []
    outcomes: dict[int, Outcome] = {}  # of those that have steps, unless they were simply applied
    actions: dict[int, Outcome] = {}  # that have run or been cancelled, by entry
    attempt: int = 0  # the log's newest
    earlier: int = 0  # the last entry whose step was saved before that attempt
    last_actions: list[int] = []  # the actions that only that attempt has run
    last_step: int | None = None  # at which that attempt closed; only a replay is told
    of_format_1: int = 0  # the last entry whose step was saved in that format
    times: list[float | None] = []  # with each of `steps`, in a branch, which may change them
    unsure: tuple[int, int] = (0, -1)  # the entries that an earlier release may have decided again, after a skip
    upgraded: bool = False  # an earlier release began the run
    old_closings: int = 0  # the last entry that `close()` applied in format 3, whose closings may be passed
    holds: tuple[Hold, ...] = ()
    out_of_turn: dict[int, Command] = {}  # the additions, and the firings among `actions`
    lineage: Lineage | None = None  # of the log, if there is one
    retried_after: int = 0  # as `Control` has it
    branching: Branching | None = None  # of the log, if it is a branch's

    @classmethod
    def of(
        cls, run_id: str, entries: list[Entry], outcomes: list[Outcome], skipped: Iterable[int], is_branch: bool = False
    ) -> Script:
        unusual = {
            it.index: it
            for it in outcomes
            if it.status != "applied" or it.closing or it.moved or it.undecided or it.reached
        }
        script = cls(run_id, entries, [it.step or 0 for it in outcomes], sorted(skipped), unusual)
        script.times = [it.time for it in outcomes] if script.skipped or is_branch else []
        return script


def cure_for(indices: list[int], is_replay: bool = False) -> str:
    """The end of a message about commands that can't be repeated as they ran."""
    listed = ",".join(map(str, indices[:50]))
    if is_replay:
        return f"leave that out with skip=[{listed}], or accept it with revise=[{listed}] or LIVESTEER_REVISE={listed}"
    return f"accept that with `livesteer branch NEW_DIR --take-over`, to which `--skip {listed}` may be added"


def parts_done(cause: Cause | None, part: int, undone: bool) -> int:
    """How many of a failed entry's commands have run, and stay so. One whose reaction has raised is among them."""
    if undone:
        return 0
    return (part or 1) if cause is Cause.REACTION else (part or 1) - 1


def held_until(holds: Iterable[Hold], index: int) -> int:
    """The step that an attempt must pass before it decides this entry, or -1."""
    return max([step for last, step in holds if index <= last], default=-1)


def unknown_kind(kinds: Iterable[str]) -> str:
    """The end of a message that refuses what holds these kinds, or nothing if this release knows them all."""
    unknown = sorted(set(kinds) - KINDS)
    return f"holds an entry of the kind {unknown[0]!r}, from a later release; upgrade Livesteer" if unknown else ""


def times_differ(one: float | None, other: float | None) -> bool:
    """By more than two ranks' clocks do."""
    return one is not None and other is not None and abs(one - other) > 1e-6 * max(abs(one), abs(other))


def client_in_log(user: str, client: str) -> str:
    """Each user's clients have names of their own."""
    return f"{len(user)}:{user}:{client}"


def name_of(client: str, seq: int) -> int:
    """32 bits of a command's name. `client` is as the log has it."""
    return zlib.crc32(f"{seq}:{client}".encode(errors="replace"))


def genesis(run_id: str) -> bytes:
    """The hash at index 0."""
    return blake2b(run_id.encode(), digest_size=16).digest()


def chain(previous: bytes, body: bytes) -> bytes:
    return blake2b(previous + body, digest_size=16).digest()


def short_hash(digest: bytes) -> int:
    """48 bits of a hash, which a float64 holds exactly."""
    return int.from_bytes(digest[:6], "little")
