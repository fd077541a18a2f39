"""Messages inside the cluster. Children dial their parents: agents a station, stations every gateway.

In a run with no station, agents dial its one gateway and say the same to that.

Sets of ranks and of cover tiles are packed by `model.bits`. Frames are numbered by `serial`, from 1 in each
attempt and alike on all ranks.
"""

from __future__ import annotations

from typing import Any

from msgspec import Raw, Struct

from livesteer.budget.allowance import Allowance
from livesteer.model.catalogue import Catalogue
from livesteer.model.cluster import Topology
from livesteer.model.entries import Entry, Outcome, Progress, Script
from livesteer.wire.past import Holdings, Parcel
from livesteer.wire.receipts import Receipts, Rewind

PROTOCOL = 4  # Raise it in a release that changes these messages or the layout of shared memory.
WATCHED_S = 60.0  # after a query or a command, in which the ranks keep fresh frames if they can afford them
FOLLOWED_S = 5.0  # after a query that names a step, as a subscription's do, in which they show each if they can
NODE, BOUNDARY = 0, -1  # in place of a frame's serial: a question for the agent itself, or for the ranks
STANDING = -2  # the same, for answers to a StandingSet. Their `asked` is its version, negated, and the ordinal
TURN = -3  # the same, for records and alarms. Their `asked` is the number of a Recall, or 0, and that of the turn
EVERY_GATEWAY = -1
STANDS_S = 6.0  # A node drops a gateway's StandingSet unless it is renewed in this long.


def stall_s(step_s: float) -> float:
    """How long a run may go without finishing a step before it is called stalled."""
    return max(1.0, 3 * step_s)


class Message(Struct, tag=True, array_like=True):
    pass


class Hello(Message):
    """The first message on a link whose ends `wire.secure` has proved."""

    name: str  # a node, a station, or empty for rank 0
    stripe: bool = False  # an extra connection for that child's link
    protocol: int = 0  # a child's


class Beat(Message):
    """Sent on a link that has been idle, so that silence means trouble. A parent's may tell its child to move."""

    unheard: bool = False  # nothing from this child has arrived for a while
    orphaned: bool = False  # this station reaches no gateway
    lag_s: float = 0.0  # in the answer to a Hello: what this parent adds to a round trip


class Stamp(Message):
    """From a parent. It and its answer only ride other writes, as `tree.delays` describes."""

    at: float
    link_s: float  # a round trip on this link, which the child's own pauses lengthen too
    lag_s: float  # what the parent adds to that
    ballast: bytes = b""  # The child sends this back, which tests the link's rate.


class NodeTimes(Struct, frozen=True, array_like=True, gc=False):
    work_s: float
    link_s: float


class Cell(Struct, frozen=True, array_like=True):
    """What a station has measured."""

    held_s: float = 0.0  # the mean wait that its own pauses cause
    gateways_s: list[float | None] = []  # each one's lag, or None if there is no link to it
    nodes: dict[str, NodeTimes] = {}
    mismatched: list[str] = []  # nodes whose agents have another PROTOCOL


class Timings(Message):
    stamp: float  # the Stamp's time, plus how long the child has kept it
    work_s: float = 0.0  # an agent's: its slowest rank's step, less the waits for other ranks
    cell: Cell | None = None  # a station's, now and then
    ballast: bytes = b""


class Death(Struct, frozen=True, array_like=True):
    rank: int
    at: float | None  # This is Unix time, if the agent saw the rank end.


class Member(Struct, frozen=True, array_like=True):
    node: str
    ranks: bytes
    bulk: str = ""  # where the agent serves bulk data
    state: str = "ok"  # the agent's: ok, silent or lost
    stall: str = ""  # its ranks', while no step finishes: stopped, dead, working or waiting
    covers: dict[int, dict[str, bytes]] = {}  # of its last two frames, by serial, unless it is ok
    serial: int = 0  # of the last frame that was heard from it, unless it is ok
    problem: str = ""  # what its ranks want clients to be told
    dead: tuple[Death, ...] = ()


class Roster(Message):
    """Who is below, and what they declare. Sent when it changes."""

    attempt: int
    size: int
    members: list[Member]
    catalogue: Catalogue | None  # None on the wire if it is as before


class Mark(Struct, frozen=True, array_like=True):
    serial: int
    step: int
    time: float
    index: int
    ordinal: int = 0  # as in `api.Reply`


def is_one_step(one: Any, other: Any) -> bool:
    """Of two marks or frames. Each rank counts serials for itself, so nothing is put together on those alone."""
    return bool(one.step == other.step and one.index == other.index)


class Summary(Struct, frozen=True, array_like=True):
    """All that a parent learns of a frame. Its size doesn't depend on the patches."""

    mark: Mark
    ranks: bytes
    covers: dict[str, bytes]  # by query key
    counts: dict[str, int]
    lasting: bool = False  # the solver's writes don't spoil it, on these ranks
    areas: dict[str, int] = {}  # of the meshes' patches, where those must not overlap


class Vitals(Struct, frozen=True, array_like=True):
    proved: int = 0  # a ballot has shown that all ranks published this serial
    applied: int = 0  # by every rank below that can be heard
    held: int = 0  # the highest index known to be anywhere in the tree
    ended: bool = False
    forked: bool = False  # ranks were staged different entries for one index
    shared: bool = False  # some agent takes CPU from ranks
    # The rest is as of the newest ballot.
    step: int = -1
    time: float = 0.0
    step_s: float = 0.0
    regular_from: int = 0  # frames are fresh from this serial on; 0 while the ranks answer queries themselves
    safe: Mark | None = None  # the newest frame that a ballot has found lasting on all ranks, which they all keep
    revised: int = 0  # no rank's patches or points have moved from this serial to the one that is proved
    staged: list[int] = []  # each gateway's newest batch for the ranks
    allowance: Allowance = Allowance()
    paused: bool = False
    untimed: bool = False  # the solver gives `apply` no time

    @property
    def progress(self) -> tuple[int, int, bool, bool]:
        """The part that concerns the log."""
        return self.applied, self.held, self.ended, self.forked

    @property
    def news(self) -> tuple[int, bool, int, int, bool]:
        """The part that a gateway must hear of at once."""
        return self.applied, self.ended, self.regular_from, self.safe.serial if self.safe else 0, self.paused


class Report(Message):
    attempt: int
    summaries: list[Summary]
    vitals: Vitals
    receipts: Receipts | None = None  # an agent's; a station sends its own apart


class Ask(Struct, array_like=True):
    """A question that travels alone, as the agent's services see it."""

    attempt: int
    serial: int
    number: int
    key: str
    view: str
    args: Raw
    timeout_s: float


SHORT, HOGGED, FLOODED = 1, 2, 4  # These bits stand for the budget's signals of the same names.
# A batch's frame may be pinned while it is read, or for a while after too, which makes every rank allocate buffers.
UNPINNED, WHILE_READ, LEASED = range(3)


class Batch(Message, gc=False):
    """Questions about one frame, the next BOUNDARY or the NODE, packed by `views.batch`."""

    attempt: int
    serial: int
    questions: bytes
    gateway: int = 0
    number: int = 0  # a gateway's batches for boundaries are numbered without gaps
    covers: dict[str, bytes] = {}  # by query key, for a frame; an empty one is the whole domain
    cost_s: float = 0.0
    pin: int = UNPINNED
    ask: Ask | None = None  # unless all of the views are stock ones
    wanted_s: float = 0.0  # if it is one query that may be slow: how long its answer is waited for
    mark: Mark | None = None  # of the frame
    short: int = 0  # SHORT if its gateway has lately held requests back for want of rate, and the other bits
    aim: int = 0  # the ordinal of the boundary for which it has left on time


class Departures(Message):
    """From the agents' parent: how long from now gateways should wait to send batches for this boundary.

    After the last of those moments, or if there are none, its time is unknown.
    """

    attempt: int
    ordinal: int
    waits_s: list[float]

    @property
    def gap_s(self) -> float:
        """Between departures, if there are so many that they are evenly spaced. Otherwise 0."""
        return self.waits_s[1] - self.waits_s[0] if len(self.waits_s) > 3 else 0.0


class Answers(Message, gc=False):
    """What some ranks have to say to a range of batches. They have missed any that they have not `answered`."""

    gateway: int
    attempt: int
    serial: int
    asked: tuple[int, int]  # the first and the last
    answered: tuple[int, int]
    ranks: bytes
    records: list[memoryview] = []
    mark: Mark | None = None  # of a boundary
    allowance: Allowance | None = None  # as of that boundary
    skipped: bytes = b""  # other ranks, which their summaries of the frame rule out
    found: list[str] = []  # the batch's objects that those hold
    slow: bool = False  # the agent gave up, since the batch was too slow for its event loop

    def is_like(self, other: Answers) -> bool:
        """Whether the two can go up as one, if their ranks differ."""
        if (self.attempt, self.asked, self.answered, self.slow) != (
            other.attempt,
            other.asked,
            other.answered,
            other.slow,
        ):
            return False
        mark = self.mark
        theirs = other.mark
        return (mark and (mark.step, mark.index)) == (theirs and (theirs.step, theirs.index))


class StandingSet(Struct, frozen=True, array_like=True):
    """Questions that the ranks answer at every step at which they are due."""

    version: int
    questions: list[bytes]
    due: dict[int, dict[int, list[int]]]  # places in `questions`, by period and then by an ordinal's remainder

    def is_due(self, ordinal: int) -> bool:
        return any([ordinal % period in phases for period, phases in self.due.items()])

    def questions_at(self, ordinal: int) -> bytes:
        places = {place for period, phases in self.due.items() for place in phases.get(ordinal % period, ())}
        return b"".join([self.questions[place] for place in sorted(places)])


class Stand(Message):
    """Renews a gateway's StandingSet on every node, or replaces it."""

    gateway: int
    attempt: int
    change: StandingSet | None
    short: bool = False  # as in a Batch


class Recall(Message):
    """Asks every node to send its answers to these turns again."""

    gateway: int
    attempt: int
    number: int
    first: int
    count: int


class Lacking(Message):
    """From a node that can never answer the turns from `first` to just before `end`. It sends later ones instead."""

    attempt: int
    first: int
    end: int


class Trade(Message):
    """From another gateway, or a backup, about the recorded past. Answered by `past.Traded`, and more may follow."""

    wanted: Holdings
    given: Parcel


class Keep(Message):
    """Asks the ranks for a lasting frame. It is enough that one node hears of it."""

    slowly: bool = False  # and to keep no fresh frames for a while, since each is gone before a query reaches it
    each_step: bool = False  # or instead to show each step, for FOLLOWED_S


class Want(Message):
    """Answered by Entries, as soon as there are any after this index. It replaces any earlier Want."""

    after: int


class Entries(Message):
    after: int
    entries: list[Entry]
    more: bool = False  # the Want stays open, for what follows these


class Settings(Message):
    """What the log says: the newest attempt, and the budget if a user has set one."""

    attempt: int
    budget: float | None
    budget_changes: int = 0


class Moved(Message):
    """From a parent, once a host has been replaced. From a caller, it is answered by the newest that is known."""

    topology: Topology


class Move(Message):
    """Asks a gateway to log a topology. Answered by Moved, with the one that stands."""

    topology: Topology


class Begin(Message):
    """From rank 0. Answered by Granted with the attempt's number, or 0 if `after` is no longer the newest.

    That stops the request of a dead launch, held up in a frozen gateway, from fencing off a live one.
    """

    nonce: str
    progress: Progress | None
    skip: list[int]
    after: int
    abandons: int = 0  # an attempt of the sender's own, which need not have ended
    if_heard: bool = False  # a gateway that hears nothing of the last attempt is to leave it to the others
    revise: list[int] = []  # the commands about which the checkpoint may overrule the log


class Seal(Message):
    """From rank 0. Answered by Granted with the last index."""

    attempt: int
    step: int | None = None  # its last


class Fetch(Message):
    """From rank 0. Answered by Page."""

    after: int
    actions_from: int | None = None  # also the actions that have ended at this step or later


class Finish(Message):
    """From rank 0, with what it knows of the last entries. Answered by Granted once their steps are saved."""

    attempt: int
    outcomes: list[Outcome]


class Who(Message):
    """From another gateway. Answered by `api.Connected`, with this one's own clients, and more may follow."""


class Errand(Message):
    """From another gateway: a request for `CommandLog.run_errand`. It has no answer, and more may follow."""

    request: bytes


class Bulk(Message):
    """Turns the link into one for large arrays. The request is for `livesteer.bulk` to read."""

    request: bytes


class Revoked(Message):
    """The digests of revoked tokens, from a holder of the run's folder. Answered by all that the gateway knows."""

    digests: list[str]
    who: str = ""  # a user or an id, whose tokens may be only in the gateway's copy of the folder
    named: dict[str, str] = {}  # in the answer, the users of those, by digest; they are not yet revoked


class Granted(Message):
    number: int


class Page(Message):
    """Entries from the log; `script.steps` covers those whose steps are saved."""

    script: Script
    saved: int
    attempt: int
    started: bool = False  # the gateway knows that the run has had an attempt


class Denied(Message):
    reason: str
    final: bool


Upward = (
    Hello
    | Beat
    | Timings
    | Roster
    | Report
    | Receipts
    | Answers
    | Departures
    | Lacking
    | Trade
    | Want
    | Begin
    | Seal
    | Fetch
    | Finish
    | Errand
    | Who
    | Bulk
    | Revoked
    | Moved
    | Move
)
Downward = Beat | Stamp | Batch | Stand | Recall | Keep | Entries | Rewind | Settings | Moved
Verdict = Granted | Page | Denied
