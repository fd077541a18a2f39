"""Messages between clients and gateways. Each response repeats its request's `id`; they may come in any order."""

from __future__ import annotations

import re
from typing import Annotated, Any

from msgspec import Meta, Struct

from livesteer.model import errors
from livesteer.model.entries import ADDITIONS_MAX, PAUSE_S_DEFAULT, PAUSE_S_MAX, Blob, Checkpoint, Command, Outcome
from livesteer.model.lineage import Lineage
from livesteer.model.monitors import Monitor
from livesteer.model.release import Release
from livesteer.model.spec import ObjectSpec

TIMEOUT_S_MAX = 300.0
PIPELINE_MAX = 256  # So many of a client's commands may be unanswered at once.
QUESTIONS_MAX = 64  # One QueryAll may have so many questions.
CALLS_MAX = 256  # One Group may have so many calls.
NOTE_CHARS_MAX = 4096
TRACKED = "tracked"  # This view of the run itself reads a track.
KEPT = "kept"  # This one reads a track or a record of a window, as of some step.

Step = Annotated[int, Meta(ge=-(2**62), le=2**62)]
Index = Annotated[int, Meta(ge=1, le=2**62)]
_EPOCH = re.compile(r"([0-9]{1,9})\.")


class Message(Struct, tag=True, omit_defaults=True):
    id: int


class Login(Message):
    """The first message on a native link. Answered by Session."""

    token: str
    release: Release = Release()  # A native link must give the gateway's protocol. A WebSocket gives none.


class Session(Message):
    run_id: str
    user: str
    can_steer: bool
    position: int  # A new client puts this position of the log in `Submit.born`.
    # True if the gateway reaches the log and every rank, and no query queues, so clients may come back.
    fit: bool = False
    whole: bool = False  # True if the gateway reaches every rank.
    lag_s: float = 0.0  # The gateway's own pauses, or its link to the stations, add so much to a query.
    lineage: Lineage | None = (
        None  # A restored log gives its own, by which a client can tell if its commands are there.
    )
    release: Release = Release()
    parent_run_id: str = ""  # A branch gives it.
    gap_s: float = 0.0  # If queries wait for boundaries, those that answer them are so far apart.


class Moves(Message):
    """Sent unasked to a Python client, after its login and whenever a host is replaced. These are public addresses."""

    moved: dict[str, str]  # Each gateway's earlier addresses map to its present one.
    # A lone gateway will be at one of these if its host is lost, when it can no longer say so.
    heirs: dict[str, list[str]]


class Ping(Message):
    """Sent straight back, so that a client can tell a slow request from a silent gateway."""


def epoch_in(proof: str) -> int:
    """That of the log which gave the Ack."""
    named = _EPOCH.match(proof)
    return int(named[1]) if named else 0


class Seen(Struct, frozen=True, array_like=True):
    """The newest that a client has seen. It is never shown anything older."""

    attempt: int = 0
    step: int = -1
    index: int = 0  # This is the last of its commands that it knows to be applied. It waits for that after a resume.
    awaited: int = 0  # It has had a conflict with this entry, which may never apply. Only views wait for that.

    def index_due(self, has_ended: bool) -> int:
        """The last command that a view's reply must show. A run that has ended will apply no more."""
        return self.awaited if self.awaited > self.index and not has_ended else self.index

    def then(self, attempt: int, step: int, index: int, awaited: int = 0) -> Seen:
        """Once that has been seen too."""
        if attempt < self.attempt or (attempt == self.attempt and step < self.step):
            attempt = self.attempt
            step = self.step
        return Seen(attempt, step, index if index > self.index else self.index, max(awaited, self.awaited))

    def _raised_to(self, attempt: int, step: int) -> Seen:
        """A step of the past doesn't tell its reader that the run has gone back, so it never lowers what was seen."""
        return self.then(attempt, step, 0) if step > self.step else self

    def after(self, response: Any) -> Seen:
        kind = type(response)
        if kind is Reply or kind is Replies:
            reply = response if kind is Reply else response.replies[0]
            return self.then(reply.attempt, reply.step, 0)
        if kind is Recorded or (kind is Series and response.newest):
            reply = (response if kind is Recorded else response.newest).reply
            return self._raised_to(reply.attempt, reply.step)
        if kind is AlarmList:
            return self._raised_to(response.seen.attempt, response.seen.step)
        if kind is Done and response.outcome.step is not None and response.outcome.status != "skipped":
            if response.is_ahead:
                return self.then(response.attempt, response.outcome.step, 0)
            return self.then(0, -1, response.outcome.index)
        if kind is Failure and response.entries:  # The client will look again, and must then be shown these.
            return self.then(0, -1, 0, response.entries[-1].index)
        if kind is Status and response.state in ("running", "paused"):  # It has been told of any resume.
            return self.then(response.attempt, -1, 0)
        return self


class Query(Message):
    """Answered by Reply. With `step_min` it waits for that step.

    With `last_kept`, a hung or dead run answers from its last kept step, even if that is older than `seen`.
    """

    object: str
    view: str
    args: dict[str, Any] = {}
    timeout_s: float = 10.0
    seen: Seen = Seen()
    step_min: int = -1
    last_kept: bool = False
    key: str = ""  # This is the object's `query_key`, if one that is declared otherwise won't do.


class Tracked(Struct, forbid_unknown_fields=True):
    """The arguments of the run's own view `tracked`, which a Query with an empty `object` asks for.

    A reply has the `rows` that fit. For the next ones, ask the same gateway with its step and the end of those rows.
    """

    name: str
    object: str = ""  # It is given if a track of another object won't do.
    stride: Annotated[int, Meta(ge=1, le=1 << 14)] = 1
    first_row: Annotated[int, Meta(ge=0, le=1 << 14)] = 0
    at_step: int | None = None
    order: Index | None = None  # It is given for an earlier track of that name.


class Kept(Struct, forbid_unknown_fields=True):
    """The arguments of the run's own view `kept`. A track's further rows are asked for as those of `tracked` are."""

    name: str
    object: str
    at_step: Step | None = None
    at_time: float | None = None
    order: Index | None = None


class Question(Struct, frozen=True, forbid_unknown_fields=True):
    object: str
    view: str
    args: dict[str, Any] = {}
    key: str = ""


class QueryAll(Message):
    """Answered by Replies, all from one step, or by one Failure. The other fields are as in Query."""

    questions: Annotated[list[Question], Meta(min_length=1, max_length=QUESTIONS_MAX)]
    timeout_s: float = 10.0
    seen: Seen = Seen()
    step_min: int = -1
    last_kept: bool = False


class Shown(Struct, frozen=True, array_like=True, gc=False):
    """Where a subscription's update is from, as in its Reply."""

    attempt: int = 0
    step: int = -1
    ordinal: int = 0
    index: int = 0
    missing: tuple[int, ...] = ()  # The update lacks these ranks.
    ended: bool = False


class Persistent(Message, kw_only=True):
    """A query that is answered at each due step, until a reply is `ended`, a Failure is `final`, or it is cancelled.

    It replaces any that the connection has with the same id. One that goes on `after` an update is first answered by
    an Ack, if there is nothing new yet.
    """

    every: int = 1
    interval_s: Annotated[float, Meta(ge=0, le=86400)] = 0.05  # Updates are at least this far apart.
    timeout_s: float = 10.0
    seen: Seen = Seen()
    after: Shown | None = None
    float32: bool = False  # It applies over a WebSocket, unless a question has a tolerance.


class Subscribe(Persistent):
    """Each update is a Reply."""

    object: str
    view: str
    args: dict[str, Any] = {}
    key: str = ""


class SubscribeAll(Persistent):
    """Each update is a Replies."""

    questions: Annotated[list[Question], Meta(min_length=1, max_length=QUESTIONS_MAX)]


class Unsubscribe(Message, tag="Cancel"):
    """Ends the subscription with this id. It has no answer."""


class Echo(Message):
    """From a gateway, and sent straight back, so that it can tell how far behind its updates a client is."""


class Gap(Struct, frozen=True):
    node: str | None  # It is None for ranks whose node has never been heard from.
    ranks: list[int]
    reason: str
    # This is a box around what the node holds, or the domain if that isn't known.
    region: tuple[float, ...] | None = None
    is_asked_for: bool = False  # as are the steps after a track's last kept copy. It then needs no `allow_partial`.


def is_short(missing: list[Gap]) -> bool:
    return not all([it.is_asked_for for it in missing])


class Reply(Message):
    """`result` is what the view's `finish` returned: `value`, and others such as `position` or `unit`."""

    attempt: int
    step: int
    time: float
    index: int  # Commands up to this index are in the answer.
    result: dict[str, Any]
    missing: list[Gap] = []
    ended: bool = False  # True if this is the run's last step.
    ordinal: int = 0  # The attempt has published so many steps, up to this one. Their numbers may jump.
    run_id: str = ""  # It is never sent. The Python client fills it in on arrival.
    parent_run_id: str = ""  # So it does this.


class Replies(Message):
    """One for each question, in order. All have the same attempt, step and index; their own ids mean nothing."""

    replies: list[Reply]


class Call(Struct, frozen=True, forbid_unknown_fields=True):
    """A command within another."""

    object: str
    command: str
    args: dict[str, Any] = {}
    incarnation: int | None = None


class Group(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `all`: these apply at one step and in order, or none of them does."""

    commands: Annotated[list[Call], Meta(min_length=1, max_length=CALLS_MAX)]


class Schedule(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `schedule`, with one of the two moments. The action may be a group."""

    action: Call
    at_step: Annotated[int, Meta(ge=-(2**62), le=2**62)] | None = None
    at_time: float | None = None


class Cancel(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `cancel`."""

    index: Annotated[int, Meta(ge=1, le=2**62)]  # The schedule was logged at this index.
    proof: str = ""  # It comes from its Ack. A restore from a backup may have given the index to another.


class Define(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `define`."""

    object: str
    name: str
    expression: str
    unit: str = ""


class Forget(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `forget`."""

    name: str  # It names a definition, track, record or alarm.


class NewRecord(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `record`. With neither interval, it is of every step."""

    name: str
    object: str
    view: str
    args: dict[str, Any] = {}
    every: Annotated[int, Meta(ge=1, le=2**62)] | None = None
    every_time: float | None = None


class NewAlarm(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `alarm`, with one of the two limits."""

    name: str
    object: str
    view: str
    args: dict[str, Any] = {}
    above: float | None = None
    below: float | None = None
    then: Annotated[list[Call], Meta(max_length=CALLS_MAX)] = []


class Follow(Struct, forbid_unknown_fields=True):
    """The arguments of the run's command `follow`. Either list may be an upload instead."""

    object: str
    parameter: str
    times: Any = None
    values: Any = None


class Pause(Struct, forbid_unknown_fields=True):
    at_most_s: Annotated[float, Meta(gt=0, le=PAUSE_S_MAX)] = PAUSE_S_DEFAULT


class Advance(Struct, forbid_unknown_fields=True):
    steps: Annotated[int, Meta(ge=1, le=2**53)] = 1


class Proceed(Struct, forbid_unknown_fields=True):
    pass


class Save(Struct, forbid_unknown_fields=True):
    pass


class Submit(Message):
    """Answered by Ack once durably logged, or by Failure. The run's own commands have an empty `object`.

    A client numbers its commands 1, 2, 3... and never reuses a number. Sending the same Submit again, to any
    gateway, is safe and gets the same answer. A Failure that is `final` is in the log: the number is used up, no
    copy can ever apply, and successors carry on. Any other Failure leaves the fate open, so the client sends the
    command again before its successors. `void` gives up on the number: it is refused for good, unless it has
    already been logged, in which case the answer is the Ack.
    """

    client: str
    born: int
    seq: int
    object: str
    command: str
    args: dict[str, Any] = {}
    incarnation: int | None = None
    uploads: list[Blob] = []
    acked: int = 0  # This client has been acked up to this index. A log that is behind it has lost data.
    void: bool = False
    proof: str = ""  # It comes from the Ack of `acked`.
    untyped: dict[str, Any] = {}  # A repeat is known by these arguments from a URL, as they read with no declaration.
    # The client had seen this when it gave the command, which applies only after that step, or is refused.
    seen: Seen = Seen()
    withdraws: bool = False  # Its sender gives up at a timeout of its own, so a gateway never does that for it.
    # It is refused as a conflict if a write with a higher index than this overlaps it.
    based_on: Annotated[int, Meta(ge=0, le=2**62)] | None = None
    based_on_attempt: int = 0  # That index is from a reply of this attempt, which a restore may have left behind.
    # These are that reply's too. They tell which schedules and forcings it has seen act.
    based_on_step: Step | None = None
    based_on_time: float | None = None
    overlooks_own: bool = False  # If True, its own user's writes are no conflict.
    note: str = ""
    override: bool = False  # If True, it may end another user's forcing, or write to a place that is held.
    # A gateway's HTTP front sets these as it takes a large array out of `args`.
    digest: bytes = b""  # A repeat is known by this, which is of the command as it was sent.
    objection: str = ""  # The array was malformed in this way, so the command is refused.


class Ack(Message):
    index: int
    proof: str = ""  # A command's proof shows any gateway that the log held it.


class Await(Message):
    """Answered by Done once the entry's step is saved, or the run has ended without it.

    `client` and `seq` say whose command was acked with this index, so that a log which has lost it can't answer.
    """

    index: int
    timeout_s: float = 10.0
    client: str = ""
    seq: int = 0
    proof: str = ""  # It comes from the command's Ack.
    checkpoint: bool = False  # If True, it also waits until a checkpoint of the command's step is listed.


class Done(Message):
    attempt: int
    outcome: Outcome
    is_ahead: bool = False  # It is a branch's addition or firing, which may have run before earlier commands.


class Describe(Message):
    """Answered by Catalogue, once the simulation has published a step."""

    timeout_s: float = 10.0


class Catalogue(Message):
    objects: list[ObjectSpec]


class AskTiles(Message):
    """Answered by Tiles."""

    object: str
    field: str
    limits: tuple[float, float]  # The colours run between these values.
    hours: float = 24.0


class Tiles(Message):
    path: str  # It works on any gateway, once {z}, {x} and {y} are filled in.


class ListOrders(Message):
    """Answered by OrderList, once it shows the commands that the client has seen applied."""

    timeout_s: float = 10.0
    seen: Seen = Seen()
    forgotten: bool = False


class OrderList(Message):
    orders: list[Monitor]  # These are in force. The oldest is first.
    forgotten: list[Monitor] = []  # If they were asked for: the tracks, records and alarms that can still be read.


class ReadRecorded(Message):
    """Answered by Recorded: a record's newest reply at or before a step or a model time, or its newest of all."""

    name: str
    at_step: Step | None = None
    at_time: float | None = None
    timeout_s: float = 10.0
    order: Index | None = None  # By default it is the newest record of that name that had begun by then.


class Recorded(Message):
    reply: Reply
    question: Question
    spec: ObjectSpec


class ReadSeries(Message):
    """Answered by Series. Both steps are included. Without `values`, it only lists what there is."""

    name: str
    since_step: Step | None = None
    until_step: Step | None = None
    values: bool = True
    timeout_s: float = 10.0
    order: Index | None = None  # By default it is the newest record of that name that had begun by `until_step`.
    attempt: Index | None = None  # It gives the steps as that attempt had them, though a resume has undone them since.


class Series(Message):
    """The arrays have a row for each step. A long series is cut short, and `more_from` is then the next step."""

    index: int  # The command with this index defined the record.
    attempt: int
    steps: Any
    times: Any
    gaps: list[tuple[int, int]]
    values: Any = None
    mask: Any = None
    unit: str = ""
    columns: tuple[str, ...] = ()
    dropped_before: int | None = None
    more_from: int | None = None
    newest: Recorded | None = None  # The last row's whole reply says where the samples are.
    earlier: list[int] = []  # The records with these indices had the same name before it.
    ids: Any = None  # These are the points that the second axis of `values` runs over, if it runs over points.
    run_id: str = ""  # These two are as in a Reply.
    parent_run_id: str = ""
    place: int = 0  # A checksum of where the last row's samples lie, if its reply says.
    moved_at: int | None = None  # The rows before this step lie elsewhere, since the object was declared again.


class ListAlarms(Message):
    """Answered by AlarmList, which has all that have not been forgotten, by the run or by a command in `seen`."""

    timeout_s: float = 10.0
    seen: Seen = Seen()


class Alarm(Struct, frozen=True):
    name: str
    object: str
    view: str
    args: dict[str, Any]
    above: float | None
    below: float | None
    fired: bool
    steps_missed: int  # The alarm could not be tested at so many steps.
    step: int | None = None
    value: float | int | None = None
    index: int | None = None  # Its action, if it has one, was logged at this index.
    unit: str = ""
    problem: str = ""  # It says why a step was last missed.
    stopped_step: int | None = (
        None  # It has not been tested from this step on, since it was too expensive for the budget.
    )


class AlarmList(Message):
    alarms: list[Alarm]
    seen: Seen = Seen()  # It has the newest step of the present attempt that the list shows.


class History(Message):
    """Answered by Records: of the entries that pass the filters, the first after `after`, or the newest if it is None.

    A schedule's record is followed by one for its action, with the same index; `limit` doesn't count those.
    With `scheduled`, there are only the schedules whose actions are still to run.

    Records of over 8 MiB are cut short: the newest lose their oldest, and those after `after` their newest.
    """

    after: int | None = None
    limit: int = 100
    scheduled: bool = False
    timeout_s: float = 10.0
    forcings: bool = False  # If True, there are only the `follow` commands that are still acting.
    before: int | None = None  # Only the entries with lower indices count.
    region: Any = None
    field: str | None = None
    object: str | None = None
    user: str | None = None


class Record(Struct, frozen=True):
    index: int
    command: Command
    outcome: Outcome | None


class Records(Message):
    records: list[Record]
    head: int
    cut: bool = False  # True if some records are left out for their size.


class ListActive(Message):
    """Answered by ActiveList, which shows every command that has been acked."""

    timeout_s: float = 10.0


class Active(Struct, frozen=True):
    """A schedule, a forcing or a monitor that is still acting."""

    index: int
    kind: str  # It is schedule, follow, alarm, record, track or define.
    name: str  # A forcing has its parameter's name, and a schedule has none.
    user: str
    object: str  # A schedule has none.


class ActiveList(Message):
    items: list[Active]  # The oldest is first.


class ListCheckpoints(Message):
    """Answered by CheckpointList."""

    timeout_s: float = 10.0


class CheckpointList(Message):
    checkpoints: list[Checkpoint]  # They are in the order of their steps.


class Addition(Struct, frozen=True, forbid_unknown_fields=True):
    step: Step
    call: Call
    uploads: list[Blob] = []


class CheckAdditions(Message):
    """Answered by Additions. It needs a steering token, and logs nothing."""

    additions: Annotated[list[Addition], Meta(max_length=ADDITIONS_MAX)]
    timeout_s: float = 10.0


class Additions(Message):
    commands: list[Command]  # They are as a branch is to log them.


class Inspect(Message):
    """Answered by Status. With `nodes` every agent is asked for its own figures."""

    nodes: bool = False
    timeout_s: float = 10.0
    connected: bool = True  # Without it, the other gateways aren't asked who is connected.


class User(Struct, frozen=True):
    name: str
    can_steer: bool
    connections: int


class Connected(Struct):
    connections: int  # This counts all users' connections.
    users: list[User]  # Only the first 100 are listed: those who can steer, and then by name.
    uncounted: list[str] = []  # These gateways did not answer.


class NodeStatus(Struct):
    name: str
    ranks: list[int]
    station: str | None
    state: str  # It is ok, silent, lost or never seen.
    detail: dict[str, Any] = {}
    work_s: float | None = None  # This is its slowest rank's step, less the waits for other ranks.
    link_s: float | None = None  # A round trip from its station takes so long.


class Status(Message):
    run_id: str
    gateway: str
    state: str  # It is waiting, running, paused, stalled, dead, unreachable or ended.
    attempt: int
    step: int | None
    time: float | None
    step_s: float
    overhead: float  # Steering takes this share of step time, as the ranks count it.
    budget: float | None  # It is None until the gateway has read its log or heard from the ranks.
    ranks: int
    ranks_reachable: int
    holding_up: list[str]  # These nodes keep a stalled step from finishing.
    stations: dict[str, str]
    nodes: list[NodeStatus]
    pieces: dict[str, int]
    logged: int
    applied: int
    problems: list[str]
    counters: dict[str, float]
    # It is "frames" if agents answer from kept frames, and "boundary" if the ranks answer between steps.
    lane: str = ""
    shares: dict[str, float] = {}  # These add up to `overhead`.
    advice: str = ""  # It is given while the budget is short.
    pieces_step: int | None = None  # `pieces` were counted at this step, the newest that is kept and known to be whole.
    held_back: dict[
        str, float
    ] = {}  # Each of these users' next expensive request has to wait for at least so many seconds.
    dead_ranks: list[int] = []  # `ranks_reachable` counts these too, since their last kept step can be read.
    first_dead: int | None = None  # This rank was seen to die first, by the nodes' clocks.
    log_sync_s: dict[str, float] = {}  # A sync has lately taken so long on each of the log's disks.
    gateways: dict[str, str] = {}  # Each is ok, or lost if no station reaches it.
    delay_s: dict[str, float] = {}  # Each station and gateway, with its link, adds so much to a round trip.
    slow: dict[str, str] = {}  # Each slow node, station, gateway or disk has a sentence here.
    needs_person: list[str] = []  # These are the reasons why a person must step in, if there are any.
    may_pause: bool = False  # True if the run was started with --allow-pause.
    connected: Connected | None = None
    # The gateways have yet to store these up to the run's last step. Each has what stands in the way, if anything does.
    unsaved: dict[str, str] = {}
    versions: dict[str, str] = {}  # Each role has its version here, as do ranks that differ from their agent.
    leaving_out: list[int] = []  # The records with these indices are leaving out steps, as the budget is short.
    unserved: list[str] = []  # These are the reasons why this gateway's users are not being served, if there are any.


class SetBudget(Message):
    """Needs a steering token. Answered by Ack, or by Outdated unless there have been just `after` changes.

    So of several copies only one can count, and none can undo a later change.
    """

    budget: float
    timeout_s: float = 10.0
    after: int | None = None


class Outdated(Message):
    """The budget was not set."""

    changes: int


class Failure(Message):
    code: str
    message: str
    retry_after_s: float | None = None
    final: bool = False
    entries: list[Record] = []  # A conflict has the commands that stand in the way here.

    @classmethod
    def of(cls, id: int, error: errors.SteeringError, final: bool = False) -> Failure:
        return cls(id, error.code, str(error), getattr(error, "retry_after", None), final)

    def error(self) -> errors.SteeringError:
        if self.code == errors.Overloaded.code:
            return errors.Overloaded(self.message, self.retry_after_s or 0.1)
        if self.code == errors.Conflict.code:
            return errors.Conflict(self.message, self.entries)
        kinds = (errors.BadRequest, errors.Resumed, errors.Unauthorized, errors.RankDied, errors.Ended)
        if self.code == errors.Incomplete.code:
            return errors.Incomplete(self.message)
        return {kind.code: kind for kind in kinds}.get(self.code, errors.Unavailable)(self.message)


AboutPast = ReadSeries | ReadRecorded | ListAlarms
Subscribing = Subscribe | SubscribeAll | Unsubscribe | Echo
Request = (
    Subscribing
    | Login
    | Ping
    | Query
    | QueryAll
    | Submit
    | Await
    | Describe
    | ListOrders
    | AboutPast
    | AskTiles
    | History
    | ListActive
    | ListCheckpoints
    | CheckAdditions
    | Inspect
    | SetBudget
)
Response = (
    Echo
    | Session
    | Moves
    | Ping
    | Reply
    | Replies
    | Ack
    | Outdated
    | Done
    | Catalogue
    | OrderList
    | Series
    | Recorded
    | AlarmList
    | Tiles
    | Records
    | ActiveList
    | CheckpointList
    | Additions
    | Status
    | Failure
)
