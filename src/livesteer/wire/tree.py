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
from livesteer.model.entries import Checkpoint, Entry, Outcome, Progress, Script
from livesteer.model.release import OURS, Release
from livesteer.wire.past import Holdings, Parcel
from livesteer.wire.receipts import Receipts, Rewind

WATCHED_S = 60.0  # For so long after a query, the ranks keep fresh frames with its fields, if they can afford them.
# For so long after a query that names a step, as a subscription's do, they show each step if they can.
FOLLOWED_S = 5.0
NODE, BOUNDARY = 0, -1  # In place of a frame's serial, these mark a question for the agent itself, or for the ranks.
PERSISTENT = -2  # This marks answers to a PersistentSet. Their `asked` is its version, negated, and the ordinal.
TURN = -3  # This marks answers for records and alarms. Their `asked` is a Recall's number, or 0, and the turn's.
EVERY_GATEWAY = -1
STANDS_S = 6.0  # A node drops a gateway's PersistentSet unless it is renewed in this long.


def stall_s(step_s: float) -> float:
    """How long a run may go without finishing a step before it is called stalled."""
    return max(1.0, 3 * step_s)


class Message(Struct, tag=True, array_like=True):
    pass


class Hello(Message):
    """A child's first message, once `wire.secure` has proved both ends. It is answered by a Beat, or by Denied."""

    name: str  # It names a node or a station.
    stripe: bool = False  # True if this is an extra connection for that child's link.
    protocol: int = Release().protocol
    version: str = Release().version
    is_spare: bool = False  # True if the child still has a link to this parent, which is kept if the parent hears it.

    @classmethod
    def of(cls, name: str, stripe: bool = False, is_spare: bool = False) -> Hello:
        return cls(name, stripe, OURS.protocol, OURS.version, is_spare)

    @property
    def release(self) -> Release:
        return Release(self.protocol, self.version)


class Call(Message):
    """The first message of rank 0, a tool or another gateway. A request follows at once.

    A release that doesn't check its callers can't decode this, and so hangs up before it has read the request.
    """

    release: Release = OURS


class Beat(Message):
    """Sent on a link that has been idle, so that silence means trouble. A parent's may tell its child to move."""

    unheard: bool = False  # True if nothing from this child has arrived for a while.
    orphaned: bool = False  # True if this station reaches no gateway.
    lag_s: float = 0.0  # In the answer to a Hello, this is what the parent adds to a round trip.
    release: Release | None = None  # The parent gives its own in the answer to a Hello.


class Idle(Message):
    """Takes the place of every other Beat to an agent, and needs no answer.

    It is the shortest of all messages, which is how the agent's kernel knows not to wake it.
    """


class Knock(Message):
    """Takes the place of a Beat and its Stamp, where an agent has no lag to hear of and another reports the steps.

    It is answered at once by Timings whose stamp is KNOCKED, so neither need be encoded or decoded anew.
    """


KNOCKED = -1.0


class Stamp(Message):
    """From a parent. It and its answer only ride other writes, as `tree.delays` describes."""

    at: float
    link_s: float  # This is a round trip on this link, which the child's own pauses lengthen too.
    lag_s: float  # The parent adds so much to that.
    ballast: bytes = b""  # The child sends this back, which tests the link's rate.


class NodeTimes(Struct, frozen=True, array_like=True, gc=False):
    work_s: float
    link_s: float


class Cell(Struct, frozen=True, array_like=True):
    """What a station has measured."""

    held_s: float = 0.0  # This is the mean wait that the station's own pauses cause.
    gateways_s: list[float | None] = []  # Each gateway has its lag here, or None if there is no link to it.
    nodes: dict[str, NodeTimes] = {}
    releases: dict[str, Release] = {}  # These agents, ranks and gateways have another release than the station's.


class Timings(Message):
    stamp: float  # This is the Stamp's time, plus how long the child has kept it.
    work_s: float = 0.0  # An agent gives its slowest rank's step, less the waits for other ranks.
    cell: Cell | None = None  # A station sends this now and then.
    ballast: bytes = b""
    ranks: Release | None = None  # An agent gives that of its node's ranks, if it isn't the agent's own.


class Death(Struct, frozen=True, array_like=True):
    rank: int
    at: float | None  # This is Unix time, if the agent saw the rank end.


NO_STEP = (-1, 0.0)


class Member(Struct, frozen=True, array_like=True):
    node: str
    ranks: bytes
    bulk: str = ""  # The agent serves bulk data at this address.
    state: str = "ok"  # The agent is ok, silent or lost.
    stall: str = ""  # While no step finishes, this says what its ranks do, such as stopped, dead, working or waiting.
    # Unless the agent is ok, these are its last two frames' covers, by serial.
    covers: dict[int, dict[str, bytes]] = {}
    serial: int = 0  # Unless the agent is ok, this is the last frame that was heard from it.
    problem: str = ""  # Its ranks want clients to be told this.
    dead: tuple[Death, ...] = ()
    stands_at: tuple[int, float] = NO_STEP  # While they stall, its ranks have published this step and model time.
    stalled_minutes: int = 0  # They have stalled for so long, which a gateway that has restarted can't know.


class Roster(Message):
    """Who is below, and what they declare. Sent when it changes."""

    attempt: int
    size: int
    members: list[Member]
    catalogue: Catalogue | None  # On the wire, None means that it is as before.


class Mark(Struct, frozen=True, array_like=True):
    serial: int
    step: int
    time: float
    index: int
    ordinal: int = 0  # It counts steps as in `api.Reply`.


def is_one_step(one: Any, other: Any) -> bool:
    """Of two marks or frames. Each rank counts serials for itself, so nothing is put together on those alone."""
    return bool(one.step == other.step and one.index == other.index)


class Summary(Struct, frozen=True, array_like=True):
    """All that a parent learns of a frame. Its size doesn't depend on the patches."""

    mark: Mark
    ranks: bytes
    covers: dict[str, bytes]  # They are listed by query key.
    counts: dict[str, int]
    lasting: bool = False  # True if the solver's writes don't spoil the frame, and it has the unread fields too.
    areas: dict[str, int] = {}  # Each mesh whose patches must not overlap has their total area here.
    lacking: list[str] = []  # Some rank has left out each of these fields, which are named as `object.field`.


class Vitals(Struct, frozen=True, array_like=True):
    proved: int = 0  # A ballot has shown that all ranks published this serial.
    applied: int = 0  # Every rank below that can be heard has applied the commands up to here.
    held: int = 0  # This is the highest index known to be anywhere in the tree.
    ended: bool = False
    forked: bool = False  # True if ranks were staged different entries for one index.
    shared: bool = False  # True if some agent takes CPU from ranks.
    # The rest is as of the newest ballot.
    step: int = -1
    time: float = 0.0
    step_s: float = 0.0
    regular_from: int = 0  # Frames are fresh from this serial on. It is 0 while the ranks answer queries themselves.
    safe: Mark | None = None  # All ranks keep this frame, the newest that a ballot has found lasting on all of them.
    revised: int = 0  # No rank's patches or points have moved from this serial to the one that is proved.
    staged: list[int] = []  # This has each gateway's newest batch for the ranks.
    allowance: Allowance = Allowance()
    paused: bool = False
    untimed: bool = False  # True if the solver gives `apply` no time.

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
    receipts: Receipts | None = None  # Only an agent puts them here. A station sends its own apart.


class Ask(Struct, array_like=True):
    """A question that travels alone, as the agent's services see it."""

    attempt: int
    serial: int
    number: int
    key: str
    view: str
    args: Raw
    timeout_s: float
    beyond: int = 0  # If set, `Offers.holders` are asked too, and node N answers as one more rank, `beyond` + N.


SHORT, HOGGED, FLOODED = 1, 2, 4  # These bits stand for the budget's signals of the same names.
# A batch's frame may be pinned while it is read, or for a while after too, which makes every rank allocate buffers.
UNPINNED, WHILE_READ, LEASED = range(3)


class Batch(Message, gc=False):
    """Questions about one frame, the next BOUNDARY or the NODE, packed by `views.batch`."""

    attempt: int
    serial: int
    questions: bytes
    gateway: int = 0
    number: int = 0  # A gateway's batches for boundaries are numbered without gaps.
    covers: dict[str, bytes] = {}  # A batch for a frame has one for each query key. An empty one is the whole domain.
    cost_s: float = 0.0
    pin: int = UNPINNED
    ask: Ask | None = None  # It is given unless all of the views are built-in ones.
    wanted_s: float = 0.0  # If this is one query that may be slow, its answer is waited for so long.
    mark: Mark | None = None  # A batch for a frame has that frame's mark.
    short: int = 0  # It has SHORT if its gateway has lately held requests back for want of rate, and the other bits.
    aim: int = 0  # The batch has left on time for the boundary with this ordinal.
    gap_s: float = 0.0  # If set, it is about a frame, and all gateways are sending such batches together, this often.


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
    asked: tuple[int, int]  # These are the first batch and the last.
    answered: tuple[int, int]
    ranks: bytes
    records: list[memoryview] = []
    mark: Mark | None = None  # Answers from a boundary have its mark.
    allowance: Allowance | None = None  # This was the allowance at that boundary.
    skipped: bytes = b""  # Their summaries of the frame rule these other ranks out.
    found: list[str] = []  # The skipped ranks hold these of the batch's objects.
    slow: bool = False  # True if the agent gave up, since the batch was too slow for its event loop.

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


class Repeat(Message):
    """From a gateway, to the nodes with these ranks, which have come within its reach by a new way.

    It has the batches for a boundary whose answers it lacks. A node stages those that it has not had, and sends
    AnswersAgain for those that its ranks are done with.
    """

    attempt: int
    ranks: bytes
    batches: list[Batch]


class AnswersAgain(Answers):
    """The first copy may have arrived too, so a station never puts these together with others."""


class PersistentSet(Struct, frozen=True, array_like=True):
    """Questions that the ranks answer at every step at which they are due."""

    version: int
    questions: list[bytes]
    # These are places in `questions`, by period and then by an ordinal's remainder.
    due: dict[int, dict[int, list[int]]]

    def is_due(self, ordinal: int) -> bool:
        return any([ordinal % period in phases for period, phases in self.due.items()])

    def questions_at(self, ordinal: int) -> bytes:
        places = {place for period, phases in self.due.items() for place in phases.get(ordinal % period, ())}
        return b"".join([self.questions[place] for place in sorted(places)])


class Stand(Message):
    """Renews a gateway's PersistentSet on every node, or replaces it."""

    gateway: int
    attempt: int
    change: PersistentSet | None
    short: bool = False  # True if the gateway has lately held requests back for want of rate.


class Recall(Message):
    """Asks every node to send its answers to these turns again."""

    gateway: int
    attempt: int
    number: int
    first: int
    count: int


class Stored(Message):
    """Tells every node what it need not keep for the gateways. One sends it about once a second, if it has changed."""

    turns: dict[int, int]  # By attempt, they lack no turn before this one.
    ended: int = 0  # They lack nothing at all of this attempt, which has ended.


class Lacking(Message):
    """From a node that can never answer the turns from `first` to just before `end`. It sends later ones instead."""

    attempt: int
    first: int
    end: int


class Offer(Struct, frozen=True, array_like=True):
    """These ranks' nodes hold their answers to the turns of an attempt that is over, up to just before `end`."""

    attempt: int
    size: int  # The attempt had so many ranks.
    ranks: bytes
    end: int


class Offers(Message):
    """Sent up on each new link and at each change, by nodes with or without ranks. It replaces the one before."""

    offers: list[Offer]
    holders: bytes = b""  # These nodes, by their places in the cluster's list, hold an earlier attempt's final maps.


class Trade(Message):
    """From another gateway, or a backup, about the recorded past. Answered by `past.Traded`, and more may follow."""

    wanted: Holdings
    given: Parcel
    begins_backup: bool = False  # If True, the gateway first stores what waits on the nodes.
    known_shelves: list[int] = []  # The answer leaves out the notes of the shelves with these digests.


class Keep(Message):
    """Asks the ranks for a lasting frame. It is enough that one node hears of it."""

    # If True, they keep no fresh frames for a while, since each is gone before a query reaches it.
    slowly: bool = False
    each_step: bool = False  # If True, they are asked instead to show each step, for FOLLOWED_S.


class Read(Message):
    """Tells every node that clients are reading these fields, so that fresh frames have them for WATCHED_S."""

    fields: list[str]


class Want(Message):
    """Answered by Entries, as soon as there are any after this index. It replaces any earlier Want."""

    after: int


class Entries(Message):
    after: int
    entries: list[Entry]
    more: bool = False  # True if the Want stays open, for what follows these.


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
    prepares: bool = False  # If True, it only gives its arrays and records to the other gateways that are to stay.


class Begin(Message):
    """From rank 0. Answered by Granted with the attempt's number, or 0 if `after` is no longer the newest.

    That stops the request of a dead launch, held up in a frozen gateway, from fencing off a live one.
    """

    nonce: str
    progress: Progress | None
    after: int
    abandons: int = 0  # This is an attempt of the sender's own, which need not have ended.
    if_heard: bool = False  # If True, a gateway that hears nothing of the last attempt leaves this to the others.
    begun: int = 0  # The run's folder knows of this attempt, which a log that has gone back may not.


class Seal(Message):
    """From rank 0. Answered by Granted with the last index."""

    attempt: int
    step: int | None = None  # This is the attempt's last step.


class Fetch(Message):
    """From rank 0. Answered by Page."""

    after: int
    actions_from: int | None = None  # It also asks for the actions that have ended at this step or later.


class Finish(Message):
    """From rank 0, with what it knows of the last entries. Answered by Granted once their steps are saved."""

    attempt: int
    outcomes: list[Outcome]
    checkpoints: list[Checkpoint] = []


class CatchUp(Message):
    """From rank 0 of a branch that waits. Answered by Granted, with the newest firing's index, once all is stored."""

    attempt: int
    step: int  # The ranks wait here, and have published the steps before it.
    turns: int  # They have taken so many for records and alarms.
    alarms: list[int]  # These were in force.
    has_maps: bool  # True if any track keeps interim maps.


class Who(Message):
    """From another gateway. Answered by `api.Connected`, with this one's own clients, and more may follow."""


class Shown(Message):
    """From another gateway. Answered by another, with the same users, and more may follow."""

    steps: dict[str, tuple[int, int]]  # Each user has been shown this attempt and step, as far as the sender knows.


class Unsaved(Message):
    """From a role that has been told to end. Answered by another, with what only the nodes hold of a finished run."""

    things: dict[str, str] = {}  # as in `api.Status.unsaved`


class ForwardedWrite(Message):
    """From another gateway: a request for `CommandLog.run_forwarded_write`. It has no answer, and more may follow."""

    request: bytes


class Bulk(Message):
    """Turns the link into one for large arrays. The request is for `livesteer.bulk` to read."""

    request: bytes


class Revoked(Message):
    """The digests of revoked tokens, from a holder of the run's folder. Answered by all that the gateway knows."""

    digests: list[str]
    who: str = ""  # It names a user or an id, whose tokens may be only in the gateway's copy of the folder.
    named: dict[str, str] = {}  # The answer has those tokens' users here, by digest. They are not yet revoked.


class Granted(Message):
    number: int


class Page(Message):
    """Entries from the log; `script.steps` covers those whose steps are saved."""

    script: Script
    saved: int
    attempt: int
    started: bool = False  # True if the gateway knows that the run has had an attempt.


class Denied(Message):
    reason: str
    final: bool


Upward = (
    Hello
    | Call
    | Beat
    | Timings
    | Roster
    | Report
    | Receipts
    | Answers
    | AnswersAgain
    | Departures
    | Lacking
    | Offers
    | Trade
    | Want
    | Begin
    | Seal
    | Fetch
    | Finish
    | CatchUp
    | ForwardedWrite
    | Who
    | Shown
    | Unsaved
    | Bulk
    | Revoked
    | Moved
    | Move
)
Downward = (
    Beat
    | Idle
    | Knock
    | Stamp
    | Batch
    | Repeat
    | Stand
    | Recall
    | Stored
    | Keep
    | Read
    | Entries
    | Rewind
    | Settings
    | Moved
    | Denied
)
Verdict = Granted | Page | Denied
