"""How requests are decided. No I/O and no clock.

A Draft decides requests against one state and becomes the record that would follow it. Its answers hold only if
that record is stored at that position or, when it has nothing to store, if the state is shown to be the newest.
Otherwise the draft is thrown away and the requests are decided again.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Protocol

from msgspec import Struct
from msgspec.structs import replace

from livesteer.log import forgotten, records
from livesteer.log.conflicts import Guard, Referee
from livesteer.log.records import BORN_FIRST, EPOCH_BITS, Decision, Gap, Record, Refusal
from livesteer.log.state import State, StoredAnswer
from livesteer.model.cluster import Layout, Topology
from livesteer.model.entries import BACKLOG_MAX, ENTRY_BYTES_MAX, RAN, Checkpoint, Outcome, name_of, times_differ
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable

if TYPE_CHECKING:
    from livesteer.log.index import Index

MESSAGE_CHARS_MAX = 2000
CLIENT_CHARS_MAX = 256
REUSED = "not logged, since another command has this name (seq {}); never reuse an Idempotency-Key or a client's number"


class Refused(SteeringError):
    """A final refusal: no copy of this command can ever apply."""

    def __init__(
        self, code: str, message: str, retry_after_s: float | None = None, entries: tuple[int, ...] = ()
    ) -> None:
        super().__init__(message)
        self.code = code  # type: ignore[misc]
        self.message = message
        self.retry_after_s = self.retry_after = retry_after_s
        self.entries = entries  # It conflicts with the entries that have these indices.


class Forgotten(Unavailable):
    """The log can no longer tell whether it holds this command. This copy was not logged."""

    code = "forgotten"


class Unlogged(Forgotten):
    """No copy of this command, or of its client's later ones, is in the run or ever will be."""

    code = "unlogged"


class RefusalLike(Protocol):
    @property
    def code(self) -> str: ...
    @property
    def message(self) -> str: ...
    @property
    def retry_after_s(self) -> float | None: ...


class Submission(Struct, frozen=True):
    """A command as one gateway judged it. `digest` covers what the client asked for, and is the same in each copy."""

    client: str
    born: int
    seq: int
    digest: bytes
    body: bytes | None = None
    refusal: RefusalLike | None = None
    older_digests: Callable[[], list[bytes]] = list  # It gives what `digest` would be in logs of earlier formats.
    kinds: frozenset[str] = frozenset()  # `body` holds entries of these kinds.
    guard: Guard | None = None


def clip(text: str) -> str:
    """Text that is short enough to store, and can be encoded."""
    return text[:MESSAGE_CHARS_MAX].encode(errors="replace").decode()


def _same(known: Outcome | None, outcome: Outcome) -> bool:
    if known is None or times_differ(known.time, outcome.time):
        return False
    if known.shortfall and outcome.shortfall and str(known.shortfall) != str(outcome.shortfall):
        return False
    return known.step == outcome.step and known.ends_like(outcome)


def answer_to(submission: Submission, receipt: StoredAnswer) -> int:
    digest, answer = receipt
    if digest != records.tag(submission.digest) and digest not in map(records.tag, submission.older_digests()):
        raise Refused(BadRequest.code, REUSED.format(submission.seq))
    if isinstance(answer, Refusal):
        raise Refused(answer.code, answer.message, answer.retry_after_s, answer.entries)
    return answer


class Draft:
    """Each method returns or raises its answer. One that raises anything but Refused or Unlogged changed nothing."""

    def __init__(self, state: State, index: Index | None = None) -> None:
        """It needs the log's `index` to decide a submission that has a guard."""
        self.state = state
        self._referee = Referee(state, index) if index else None
        self.head = state.head
        self.saved = state.saved
        self.control = state.control
        self._decisions: list[Decision] = []
        self._outcomes: list[Outcome] = []
        self.actions: dict[int, Outcome] = {}
        self._revisions: dict[int, Outcome] = {}
        self.kinds: set[str] = set()  # A reader of this record must know these kinds.
        self.gap: Gap | None = None
        self.checkpoints: list[Checkpoint] = []
        self._seqs: dict[str, int] = {}
        self._receipts: dict[tuple[str, int], StoredAnswer] = {}

    @property
    def is_empty(self) -> bool:
        has_news = self._decisions or self._outcomes or self.actions or self._revisions or self.checkpoints
        return not has_news and self.control == self.state.control

    def record(self, writer: int, even_if_empty: bool = False) -> bytes | None:
        if self.is_empty and not even_if_empty:
            return None
        state = self.state
        control = None if self.control == state.control else self.control
        hash = state.hash if self._decisions else b""
        news = self._decisions, self._outcomes, control, list(self.actions.values()), list(self._revisions.values())
        kinds = tuple(sorted(self.kinds - state.kinds))
        start = state.link, writer, state.head, state.saved, hash
        return records.seal_bytes(Record(*start, *news, kinds, self.gap, self.checkpoints))

    def submit(self, submission: Submission) -> int:
        client = submission.client
        seq = submission.seq
        digest = records.tag(submission.digest)
        if seq < 1 or len(client) > CLIENT_CHARS_MAX:
            raise Refused(
                BadRequest.code, f"seq starts at 1, and a client's name has {CLIENT_CHARS_MAX} letters at most"
            )
        is_old = submission.born and submission.born >> EPOCH_BITS != self.control.epochs[-1]
        if (
            is_old
            and submission.born >> EPOCH_BITS not in self.control.continued
            and not self._has_answered(client, seq)
        ):
            raise self._turn_away_old_name(submission)
        lost = self.control.lost_names
        if lost and not submission.born and name_of(client, seq) in lost and not self._has_answered(client, seq):
            raise Forgotten(
                "the log has been restored from a backup that lacks a command of this name, and the run's checkpoint "
                "holds it; look at the run before you send it under a new name"
            )
        last = self._last_seq(submission)
        if seq > last + 1:
            raise Unavailable(f"command {seq} came before command {last + 1} of the same client; send that one first")
        if seq == last + 1:
            result = self._judge(submission)
            self._decisions.append(Decision(client, seq, digest, result))
            if isinstance(result, bytes):
                self.head += 1
                self.kinds |= submission.kinds
                if self._referee:
                    self._referee.add(result)
            self._seqs[client] = seq
            self._receipts[client, seq] = digest, self.head if isinstance(result, bytes) else result
        receipt = self._receipts.get((client, seq)) or self.state.clients[client].receipt(seq)
        if receipt is None and self.state.clients[client].has_shed(seq):
            raise Unavailable(f"the answer to command {seq} must be read back from the log; send it again")
        if receipt is None:
            raise Forgotten(f"command {seq} is too far behind this client's newest, {last}; look in the history")
        return answer_to(submission, receipt)

    def log_own(self, client: str, bodies: Sequence[bytes]) -> None:
        """Log entries that no client has sent, under a name that is used only once. The caller moves `head`."""
        self._decisions += [Decision(client, seq, records.tag(b""), body) for seq, body in enumerate(bodies, 1)]

    def _has_answered(self, client: str, seq: int) -> bool:
        return client in self.state.clients and seq <= self.state.clients[client].seq

    def _turn_away_old_name(self, submission: Submission) -> Unavailable:
        """The name is from before a restore, and the log lacks the command. Only a newer checkpoint could hold it."""
        state = self.state
        control = self.control
        has_resumed = control.attempt > control.last_old_attempt
        if control.sealed and not has_resumed:
            return Unavailable("the log has been restored from a backup, and the run has yet to resume")
        is_dropped = submission.client not in state.clients and forgotten.may_hold(state.dropped, submission.client)
        epoch = submission.born >> EPOCH_BITS
        if not has_resumed or is_dropped or epoch not in control.epochs or control.gap[1] > control.kept_from(epoch):
            return Forgotten(
                "the log has been restored from a backup since this client took its name, so it can't tell whether an "
                "earlier copy of this command has applied; take a new name"
            )
        self.control = replace(control, whole_epoch=control.epochs[-1])  # This keeps the answer true.
        return Unlogged("the log has been restored from a backup, and the run lacks this command; take a new name")

    def _last_seq(self, submission: Submission) -> int:
        born = submission.born % (1 << EPOCH_BITS) if submission.born > BORN_FIRST else 0
        if submission.client in self._seqs:
            return self._seqs[submission.client]
        if known := self.state.clients.get(submission.client):
            return known.seq
        if born < self.state.horizon and forgotten.may_hold(self.state.dropped, submission.client):
            raise Forgotten("the log no longer remembers this client; look in the history, and take a new name")
        if born > self.state.position:
            raise Unavailable(
                f"this client has seen position {born} of the log, which ends at {self.state.position}: "
                "the log has lost records; restore it, or start a new run"
            )
        return 0

    def _judge(self, submission: Submission) -> bytes | Refusal:
        if given := submission.refusal:
            return Refusal(given.code, clip(given.message), given.retry_after_s)
        if self.control.sealed:
            return Refusal(BadRequest.code, "the run has ended, and takes no more commands")
        if not submission.body or len(submission.body) > ENTRY_BYTES_MAX:
            return Refusal(BadRequest.code, f"a command takes 1 to {ENTRY_BYTES_MAX} bytes; send less at a time")
        if self.head - self.saved >= BACKLOG_MAX:
            return Refusal(Overloaded.code, f"{BACKLOG_MAX} commands are waiting for the simulation", 0.5)
        if not submission.guard:
            return submission.body
        assert self._referee
        known = self.state.clients.get(submission.client)
        before = known.refusals.get(submission.seq - 1) if known else None
        return self._referee.judge(submission.body, submission.guard, before)

    def save(self, attempt: int, outcomes: Sequence[Outcome]) -> int:
        """Saves the outcomes of entries that extend the saved prefix, and the revisions and actions that are news."""
        self._fence(attempt)
        for outcome in outcomes:
            if outcome.action:
                self._save_action(outcome)
            elif outcome.revised and outcome.index <= self.saved:
                self._revise(outcome)
            elif outcome.index == self.saved + 1 <= self.head and outcome.step is not None:
                if outcome.status == "not_applied":
                    break
                self._outcomes.append(outcome)
                self.saved += 1
                planned = outcome.index in self.state.scheduled or outcome.index in self.state.actions
                if outcome.status != "applied" and planned:  # An attempt that died had planned it.
                    self._save_action(replace(outcome, action=True))
        ran = [it.step or 0 for it in outcomes if it.action and it.status in RAN]
        ended = [it.index for it in outcomes if not (it.action or it.undecided) and it.index <= self.saved]
        self.note_decided(attempt, max(ended, default=0), max(ran, default=-1))
        return self.saved

    def note_decided(self, attempt: int, index: int, step: int = -1) -> None:
        """A branch has run its entries up to this index, and its actions up to this step. Their outcomes now stand."""
        self._fence(attempt)
        if (it := self.control.branching) and it.revisable and self.saved <= it.inherited and attempt > it.attempt:
            it = replace(it, decided=max(it.decided, index), decided_step=max(it.decided_step, step))
            self.control = replace(self.control, branching=it)

    def skip(self, indices: set[int], cancelled: Iterable[int]) -> None:
        """A skipped schedule has no action. `cancelled` are the schedules that these entries had cancelled."""
        state = self.state
        self.control = replace(self.control, skipped=self.control.skipped | indices, skipping={})
        for index in {*cancelled} - self.control.skipped:
            if (known := state.actions.get(index)) and known.status == "cancelled":
                self.actions[index] = Outcome(index, None, "scheduled", action=True)
        for index in indices & (state.scheduled | state.actions.keys()):
            self.actions[index] = Outcome(index, None, "skipped", action=True)

    def _revise(self, outcome: Outcome) -> None:
        index = outcome.index
        control = self.control
        if index in control.skipped or _same(self._revisions.get(index) or self.state.revised.get(index), outcome):
            return
        self._revisions[index] = outcome
        if index < control.rewrites.get(control.attempt, index + 1):
            self.control = replace(control, rewrites=control.rewrites | {control.attempt: index})

    def _save_action(self, action: Outcome) -> None:
        """Once it has run or been cancelled, that stands until an attempt ends it otherwise, or passes its step."""
        state = self.state
        index = action.index
        known = self.actions.get(index) or state.actions.get(index)
        if index > self.head or index in self.control.skipped or _same(known, action) or self._is_undone(action):
            return
        if action.status != "scheduled":
            self.actions[index] = replace(action, revised=known is not None and known.step is not None)
        elif (known.step == action.step and action.revised) if known else index not in state.scheduled:
            self.actions[index] = Outcome(index, None, "scheduled", action=True)

    def _is_undone(self, action: Outcome) -> bool:
        """Whether it is a parent's report of something that this branch has changed."""
        if not (it := self.control.branching) or self.control.attempt > it.attempt or action.step is None:
            return False
        is_later = it.changed_step is not None and action.step >= it.changed_step
        return is_later or action.index in self.control.uncancelled

    def list_checkpoints(self, attempt: int, checkpoints: Sequence[Checkpoint]) -> None:
        self._fence(attempt)
        self.checkpoints += checkpoints

    def seal(self, attempt: int, step: int | None = None) -> int:
        """`step` is the attempt's last, if the caller knows it."""
        self._fence(attempt)
        self.control = replace(self.control, sealed=True, last_step=self.control.last_step if step is None else step)
        return self.head

    def set_budget(self, budget: float, after: int | None, over: str) -> bool:
        changes = self.control.budget_changes
        if after not in (None, changes):
            return False
        self.control = replace(self.control, budget=float(budget), budget_changes=changes + 1, budget_over=over)
        return True

    def revoke(self, digests: frozenset[str]) -> None:
        self.control = replace(self.control, revoked=self.control.revoked | digests)

    def set_topology(self, topology: Topology) -> Topology:
        known = self.control.topology
        layout = topology.layout
        before = known.layout if known and known.layout.id == layout.id else Layout()
        if known and before.version >= layout.version:
            return known
        abandoned = self.control.attempt if layout.nodes_lost > before.nodes_lost else self.control.abandoned
        self.control = replace(self.control, topology=topology, abandoned=abandoned)
        return topology

    def begin_epoch(self, epoch: int, attempt: int) -> None:
        control = self.control
        control = replace(control, epochs=(*control.epochs, epoch), restores=(*control.restores, self.head))
        attempt = max(attempt, control.attempt)
        self.control = replace(control, attempt=attempt, last_old_attempt=attempt, nonces=(), topology=None)

    def _fence(self, attempt: int) -> None:
        if attempt != self.control.attempt:
            raise BadRequest(f"attempt {attempt} is not the run's current attempt, {self.control.attempt}")
