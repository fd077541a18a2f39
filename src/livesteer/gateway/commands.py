"""Checks commands and hands them to the log, each caller's in order. An ack is the log's answer."""

from __future__ import annotations

import asyncio
from collections import Counter
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.gateway import digests
from livesteer.gateway.blob_store import BlobStore
from livesteer.gateway.bodies import BodyEncoder
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.command_bills import CommandBills
from livesteer.gateway.command_queue import CommandQueue, Request
from livesteer.gateway.history import records_of
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tickets import Tickets
from livesteer.log import Refusal, Refused, Submission
from livesteer.log.conflicts import Basis, Guard
from livesteer.model.cluster import Cluster
from livesteer.model.entries import CANCEL, MONITOR_KINDS, SCHEDULE, Command, client_in_log
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unauthorized, Unavailable
from livesteer.wire import api, blobs

if TYPE_CHECKING:
    from livesteer.log import CommandLog

CLIENT_ID_MAX = 128


class Commands:
    def __init__(
        self,
        cluster: Cluster,
        log: CommandLog,
        run_state: RunState,
        recorder: Recorder,
        counters: Counter[str],
        blobs: BlobStore,
        tickets: Tickets,
    ) -> None:
        self.bills = bills = CommandBills(cluster, run_state)
        self.bodies = BodyEncoder(log, run_state, blobs, bills)
        self._tickets = tickets
        self._log = log
        self._run_state = run_state
        self._recorder = recorder
        self._counters = counters
        self._queue = CommandQueue(log, run_state, bills)
        recorder.on_poke = self._queue.log_changed
        recorder.receipts.on_whole = bills.take
        self._refresh: asyncio.Future[None] | None = None
        self._unlogged: dict[tuple[str, int], Command] = {}  # These monitors' commands are on their way to the log.
        self._judged: tuple[str, int] | None = None  # the client and number of the command that is being checked
        run_state.monitors_after = self._monitors_after
        self._explaining: set[asyncio.Task[None]] = set()

    def submit(self, caller: Caller, request: api.Submit, respond: Respond, objection: str | None = None) -> None:
        """Raises, with nothing logged, if the command can't be considered now. An `objection` refuses it for good."""
        if not caller.can_steer:
            raise Unauthorized(f"the token of {caller.user} may watch, but not steer")
        if not 0 < len(request.client) <= CLIENT_ID_MAX or not 0 < request.seq < 2**53 or request.born < 0:
            raise BadRequest(f"a command needs a client id of up to {CLIENT_ID_MAX} characters, and a number from 1")
        self._tickets.check_not_lost(request.acked, request.proof)
        self._check_log(request)
        is_monitor = not request.object and request.command in MONITOR_KINDS
        if is_monitor and request.seen.index > self._run_state.applied and not (request.void or self._log.sealed):
            raise Unavailable(f"this gateway has not heard that the run has applied command {request.seen.index}")
        client = client_in_log(caller.user, request.client)
        # Unavailable would leave the command in doubt. Overloaded tells its sender that this copy can't be logged.
        if (stoppage := self._log.store.stoppage) and not (request.void or self._log.has_answered(client, request.seq)):
            raise Overloaded(stoppage, 1.0)
        command = body = refusal = None
        kinds: frozenset[str] = frozenset()
        self._unlogged.pop((client, request.seq), None)  # An earlier copy must not seem to have taken its name.
        self._judged = client, request.seq
        try:
            if request.void:
                raise Overloaded("the command could not be logged before its timeout, and was withdrawn", 1.0)
            if objection := objection or request.objection:
                raise BadRequest(objection)
            self._check_basis(request)
            made = self.bodies.make(caller.user, request)
            if (branching := self._log.branching) and not branching.takes_over:
                self._recorder.refuse_if_late(made[0])
            command, body = made
            if not command.key and command.name == CANCEL:
                self._tickets.check_not_lost(command.args["index"], request.args.get("proof", ""))
            kinds = command.kinds
        except (BadRequest, Overloaded, Unauthorized) as error:
            command = body = None
            refusal = _refusal_of(error)
        finally:
            self._judged = None
        digest, size = digests.of(request)
        size += len(body or b"")
        submission = Submission(
            client,
            request.born or bool(request.acked),
            request.seq,
            digest,
            body,
            refusal,
            partial(digests.older, request),
            kinds,
            self._guard(request),
        )

        def refuse(error: SteeringError) -> None:
            respond(api.Failure.of(request.id, error))

        def enter(submission: Submission = submission) -> asyncio.Future[int] | None:
            try:
                self._check_log(request)
            except Unavailable as error:
                refuse(error)
                return None
            return self._log.submit(submission, partial(self._answer, request, respond))

        def refuse_for_good(error: Overloaded) -> None:
            if caller.is_revoked():
                return refuse(error)
            enter(replace(submission, body=None, refusal=_refusal_of(error), kinds=frozenset()))

        queued = partial(Request, enter, refuse, None if request.withdraws else refuse_for_good, client, request.seq)
        if self._log.has_answered(client, request.seq) or (request.void and not self._queue.holds_any_of(caller)):
            enter()  # This gives the ranks nothing to pay for.
        elif not command:
            self._queue.offer(caller, queued(size))
        else:
            if is_monitor:
                respond = self._expect_monitor((client, request.seq), command, respond)
            own = self.bills.guess(command)
            action = self.bills.guess(command.parts[0]) if own.kind == SCHEDULE else None
            cancels = command.args["index"] if own.kind == CANCEL else 0
            load = blobs.load_of(command.uploads)
            self._queue.offer(caller, queued(size, load, own, action, cancels))

    async def additions(self, caller: Caller, request: api.CheckAdditions) -> api.Additions:
        if not caller.can_steer:
            raise Unauthorized(f"the token of {caller.user} may watch, but not make a branch")
        return api.Additions(request.id, await self.bodies.additions(caller.user, request.additions))

    def _expect_monitor(self, name: tuple[str, int], command: Command, respond: Respond) -> Respond:
        """Its sender's next command may count on it, without waiting for its ack."""
        self._unlogged[name] = command

        def answered(response: api.Response) -> None:
            if self._unlogged.get(name) is command:
                del self._unlogged[name]
            respond(response)

        return answered

    def _monitors_after(self, index: int) -> list[tuple[int, Command]]:
        """A client's commands can get here in any order, but each is checked against only its earlier ones."""
        judged = self._judged
        unlogged = [
            (0, command)
            for name, command in self._unlogged.items()
            if not (self._log.has_answered(*name) or (judged and name[0] == judged[0] and name > judged))
        ]
        return self._log.monitors_after(index) + unlogged

    def _guard(self, request: api.Submit) -> Guard:
        """A basis that lacks its step or its attempt counts as the earliest reply that it could be."""
        log, run_state = self._log, self._run_state
        index, step, time = request.based_on, request.based_on_step, request.based_on_time
        basis, vague = None, 0
        if index is not None:
            may_be_reused = request.based_on_attempt <= log.last_old_attempt and log.last_unique < index <= log.head
            if step is None or may_be_reused:
                vague, index = index, log.last_unique if may_be_reused else index
                step, time = log.earliest_step(index)
            basis = Basis(index, step, run_state.times.reached_by(step) if time is None else time)
        return Guard(index, request.overlooks_own, request.override, run_state.time, (), run_state.step, basis, vague)

    def _check_basis(self, request: api.Submit) -> None:
        """A restored log gives the indices of the commands that it lacks to others."""
        log, index = self._log, request.based_on or 0
        if 0 < request.based_on_attempt <= log.last_old_attempt and log.lineage.epoch_of(index) == log.epoch != 0:
            raise BadRequest(
                f"based_on shows command {index}, and the log has since been restored from a backup that lacks it; "
                "look at the run again"
            )

    def _check_log(self, request: api.Submit) -> None:
        """A log that is behind the tree or a client would give an index out twice."""
        log = self._log
        run_state = self._run_state
        if self._recorder.broken:
            raise Unavailable(self._recorder.broken)
        if not log.sealed and not (run_state.heard and run_state.published):
            raise Unavailable("this gateway has not heard from the simulation, so it can't check the command")
        if max(request.acked, run_state.vitals.held) > log.head or run_state.attempt > log.attempt:
            if not self._refresh or self._refresh.done():
                self._refresh = asyncio.ensure_future(self._catch_up(request.proof))
                self._refresh.add_done_callback(lambda done: done.cancelled() or done.exception())
            raise Unavailable(f"this gateway's log ends at command {log.head}, and the run is further on")

    async def _catch_up(self, proof: str) -> None:
        await self._log.refresh()
        await self._tickets.weigh(proof)

    def _answer(self, request: api.Submit, respond: Respond, logged: asyncio.Future[int]) -> None:
        id = request.id
        error = Unavailable("the gateway is closing") if logged.cancelled() else logged.exception()
        self._counters["commands_refused" if error else "commands_acked"] += 1
        if error is None:
            self._recorder.adopt(logged.result())
            respond(api.Ack(id, logged.result(), self._tickets.sign(logged.result(), request.client, request.seq)))
        elif isinstance(error, Refused) and error.entries:
            self._explaining.add(task := asyncio.ensure_future(self._explain(id, error, respond)))
            task.add_done_callback(self._explaining.discard)
        elif isinstance(error, Refused):
            respond(api.Failure(id, error.code, error.message, error.retry_after_s, final=True))
        else:
            respond(api.Failure.of(id, error if isinstance(error, SteeringError) else Unavailable(repr(error))))

    async def _explain(self, id: int, conflict: Refused, respond: Respond) -> None:
        """If the entries can't be read now, the client sends the command again, and gets the same conflict."""
        try:
            records = await records_of(self._log, list(conflict.entries), with_actions=False)
        except SteeringError as error:
            return respond(api.Failure.of(id, Unavailable(str(error))))
        respond(api.Failure(id, conflict.code, conflict.message, final=True, entries=records))


def _refusal_of(error: SteeringError) -> Refusal:
    return Refusal(error.code, str(error), getattr(error, "retry_after", None))
