"""Acks as evidence. Each is signed, so a client can prove to any gateway that the log once held its command.

A gateway whose log lacks such a command has an old copy. It takes no more commands from anyone, since it would give
their indices out twice. A claim with no valid signature affects only the client that makes it.
"""

from __future__ import annotations

import asyncio
import hmac
from hashlib import blake2b
from typing import TYPE_CHECKING

from livesteer.gateway.caller import Caller
from livesteer.gateway.recorder import Recorder
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Outcome
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.wire import api, codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog


class Tickets:
    def __init__(self, cluster: Cluster, log: CommandLog, recorder: Recorder) -> None:
        self._key = blake2b(f"{cluster.run_id} {cluster.secret}".encode(), person=b"acks", digest_size=32).digest()
        self._log, self._recorder = log, recorder
        self._reading = asyncio.Lock()

    def sign(self, index: int, client: str, seq: int) -> str:
        """Names the command, so it can be checked by itself. A repeat's names the epoch that first logged it."""
        claim = f"{index}:{seq}:{client}"
        epoch = f"{self._log.lineage.epoch_of(index)}." if self._log.epoch else ""
        return f"{epoch}{blake2b(claim.encode(), key=self._key, digest_size=12).hexdigest()}:{claim}"

    def check_not_lost(self, index: int, proof: str) -> None:
        """Refuses a client whose acked command a restore has dropped. Its proof is void, since the secret is new."""
        if proof and self._log.has_lost(api.epoch_in(proof), index):
            if self._log.has_ended:  # The command is probably its successor's, which has the same address.
                raise Unavailable(self._log.refusal)
            raise BadRequest(
                f"the log has been restored from a backup that lacks this client's command {index}; "
                "look at the run and its history, and connect again"
            )

    async def weigh(self, proof: str) -> None:
        """Distrust the log if it lacks the command that this proves it had."""
        try:
            _, index, seq, client = proof.split(":", 3)
            genuine = hmac.compare_digest(proof.encode(), self.sign(int(index), client, int(seq)).encode())
        except ValueError:
            return
        if genuine and not await self._holds(int(index), client, int(seq)):
            remedy = ". If that is lost, end the roles, and restore a backup of this one"
            self._recorder.distrust(f"a client holds the ack of a command {index} that it lacks", remedy)

    async def outcome(self, caller: Caller, request: api.Await) -> Outcome:
        outcome = await self._outcome(caller, request)
        if request.checkpoint and outcome.status == "applied":
            step, index = outcome.step or 0, outcome.index  # An abandoned attempt's may have a later step.
            await self._recorder.until(
                lambda: any([it.step >= step and it.index >= index for it in self._log.checkpoints])
            )
        return outcome

    async def _outcome(self, caller: Caller, request: api.Await) -> Outcome:
        """Finding an old command takes megabytes and milliseconds. So callers take turns, one command at a time."""
        if self._log.is_recent(request.index):
            await self._check(request)
        else:
            async with caller.reading, self._reading:
                await asyncio.sleep(0)  # a store that answers at once would never let the loop go on
                await self._check(request)
                if request.index <= self._log.saved:
                    return await self._recorder.outcome(request.index)
        return await self._recorder.outcome(request.index)

    async def _check(self, request: api.Await) -> None:
        """Raises unless the log holds the command that is awaited."""
        log, index, recorder = self._log, request.index, self._recorder
        self.check_not_lost(index, request.proof)
        if request.client:
            if not await self._holds(index, request.client, request.seq):
                await self.weigh(request.proof)
                raise Unavailable(f"the log no longer holds command {index}; it has been lost or rolled back")
            return
        if index > log.head:
            await log.refresh()
        if not 1 <= index <= log.head:
            if recorder.broken or not (log.sealed or self._is_vouched_for()):
                raise Unavailable(recorder.broken or f"command {index} is not in the log, which may be behind")
            raise BadRequest(f"there is no command {index}; the log has {log.head}")

    def _is_vouched_for(self) -> bool:
        """Whether the nodes have said what they hold, and the log has all of that."""
        run_state, log = self._recorder.run_state, self._log
        reported = run_state.heard and run_state.published
        return bool(reported and run_state.vitals.held <= log.head and run_state.attempt <= log.attempt)

    async def _holds(self, index: int, client: str, seq: int) -> bool:
        log = self._log
        if index > log.head:
            await log.refresh()
        if not 1 <= index <= log.head:
            return False
        found = codec.decode_command((await log.entries(index - 1, 1))[0].body)
        return (found.client, found.seq) == (client, seq)
