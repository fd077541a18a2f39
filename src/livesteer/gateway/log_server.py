"""Serves the log to rank 0, at the start and the end of an attempt, and while a branch waits for its gateway."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

from livesteer.gateway.recorder import Recorder
from livesteer.gateway.tallies import Tallies
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.tree import details
from livesteer.wire import codec, tree
from livesteer.wire.link import Link

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_PAGE_MAX, _PAGE_BYTES = 8192, 8 << 20
_FINISH_S, _BEAT_S = 1.0, 0.25
_LOOK_S, _WATCH_S = 0.25, 1.25  # a job that has just started, or is just being killed, shows that within the second
_WATCH_S_MAX = 45.0  # for a step, where some ranks can't be heard; rank 0 gives a request a minute


class LogServer:
    """Answers the requests with which rank 0 opens and closes an attempt."""

    def __init__(
        self,
        cluster: Cluster,
        log: CommandLog,
        recorder: Recorder,
        tallies: Tallies,
        collect_last: Callable[[], Awaitable[None]],
        catch_up: Callable[[tree.CatchUp], Awaitable[int]],
    ) -> None:
        self._collect_last, self._catch_up = collect_last, catch_up
        self._cluster, self._log, self._recorder, self._tallies = cluster, log, recorder, tallies

    async def serve(self, link: Link, request: Any) -> None:
        beats = asyncio.create_task(_beat(link))
        try:
            verdict = await self._decide(request)
        except SteeringError as error:
            verdict = tree.Denied(str(error), final=isinstance(error, BadRequest))
        finally:
            beats.cancel()
        link.send(verdict)
        link.close(flush=True)

    async def _decide(self, request: Any) -> tree.Verdict:
        log = self._log
        if self._recorder.broken:
            raise BadRequest(self._recorder.broken)
        match request:
            case tree.Begin():
                await self._recorder.vouch_for_log()
                if request.abandons != request.after == log.attempt and not log.is_abandoned:
                    await self._refuse_while_running(request.after, request.if_heard)
                await self._collect_last()
                reached = await self._hear_out()
                await self._recorder.weigh_checkpoint(request.progress)
                attempt = await log.begin_attempt(
                    request.nonce, request.progress, request.after, reached, request.begun
                )
                self._recorder.run_state.expect_ranks(attempt)
                return tree.Granted(attempt)
            case tree.Seal():
                return tree.Granted(await log.seal(request.attempt, request.step))
            case tree.Fetch():
                return await self._page(request)
            case tree.CatchUp():
                if request.attempt < log.attempt:
                    raise BadRequest(f"attempt {log.attempt} of this run has begun")
                return tree.Granted(await self._catch_up(request))
            case tree.Finish():
                await log.list_checkpoints(request.attempt, request.checkpoints)
                # The agents know more than rank 0 does, such as how many pieces were touched, so they go first.
                last = request.outcomes[-1].index if request.outcomes else 0
                with contextlib.suppress(TimeoutError, Overloaded):
                    await asyncio.wait_for(self._recorder.until(lambda: log.saved >= last), _FINISH_S)
                return tree.Granted(await log.save_outcomes(request.attempt, request.outcomes))
        raise Unavailable(f"{type(request).__name__} is not a request")

    async def _page(self, request: tree.Fetch) -> tree.Page:
        log = self._log
        await log.refresh(reserved=True)
        saved = log.saved
        entries = await log.entries(request.after, _PAGE_MAX, _PAGE_BYTES) if request.after < log.head else []
        count = min(len(entries), saved - request.after)
        known = await log.outcomes(request.after, count) if count > 0 else []
        if len(known) < count:
            entries = entries[: len(known)]
        script = Script.of(self._cluster.origin, entries, known, log.skipped, bool(log.branch))
        if request.actions_from is not None:
            script.actions, script.branching = log.actions_from(request.actions_from), log.branching
            for index in (script.actions.keys() & log.with_orders).union(log.added):
                script.out_of_turn[index] = codec.decode_command((await log.entries(index - 1, 1))[0].body)
            script.of_format_1 = await log.saved_in_format_1() if known else 0
        script.unsure, script.upgraded = log.unsure, log.upgraded
        script.holds, script.retried_after = log.holds, log.retried_after
        script.old_closings, script.lineage = log.old_closings, log.lineage
        started = log.attempt > 1 or log.head > 0 or log.sealed or self._recorder.run_state.attempt > 0
        if not started and request.after > log.head:  # The first attempt asks only this, and logs nothing.
            self._recorder.run_state.expect_ranks(1)
        return tree.Page(script, saved, log.attempt, started)

    async def _hear_out(self) -> int:
        """Saves the last attempt's receipts, and returns its newest step. A node knows both before a client does."""
        run_state, attempt = self._recorder.run_state, self._log.attempt
        if run_state.attempt != attempt:
            return -1
        self._recorder.receipts.ask_for_the_last()
        found = None
        if run_state.heard:  # Each node's answer follows its receipts.
            found, _ = await self._tallies.ask_nodes(attempt, details.PATH, {}, self._cluster.silence_s)
        nodes = (found or {}).values()
        is_over = self._log.is_abandoned or any(it["ranks_running"] < it["ranks"] for it in nodes)
        await self._recorder.save_last_steps(is_over)
        return max([run_state.reached, *[int(it["step"]) for it in nodes]])

    async def _refuse_while_running(self, attempt: int, if_heard: bool) -> None:
        """A run has one live attempt. Without proof that this one lives, the next may begin, and fences it off."""
        run_state = self._recorder.run_state

        def leave_unless_heard() -> None:
            if if_heard and not (self._log.sealed or (run_state.attempt == attempt and run_state.heard)):
                raise Unavailable("this gateway hears no rank of the last attempt")

        leave_unless_heard()
        if await self._is_running(attempt):
            nodes = sorted(member.node for member in run_state.members)
            raise BadRequest(
                f"attempt {attempt} of this run is still running, on {', '.join(nodes[:3])}{'...' * (len(nodes) > 3)}. "
                "A run steers one simulation, attached once: end that job or close its steering first. Give each "
                "member of an ensemble a run of its own, and attach coupled models once, on all their ranks"
            )
        leave_unless_heard()

    async def _is_running(self, attempt: int) -> bool:
        """If some ranks can't be heard, the others are watched until they finish a step or are found to be stuck."""
        run_state, clock = self._recorder.run_state, asyncio.get_running_loop().time
        began, step = clock(), None
        while not self._log.sealed and self._log.attempt == attempt:
            answered = 0
            if heard := run_state.attempt == attempt and run_state.heard:
                found, answered = await self._tallies.ask_nodes(attempt, details.PATH, {}, self._cluster.silence_s)
                if any(it["ranks_running"] < it["ranks"] for it in (found or {}).values()):
                    return False
            if (watched_s := clock() - began) >= _WATCH_S:
                run_state.watch(clock())
                if heard and answered == run_state.everyone:
                    return True
                if not heard or run_state.stuck:
                    return bool(heard) and run_state.at_work
                step = run_state.step if step is None else step  # an earlier report may merely have been late
                if run_state.step != step or watched_s > min(
                    2 * tree.stall_s(run_state.vitals.step_s) + _WATCH_S, _WATCH_S_MAX
                ):
                    return True
            await asyncio.sleep(_LOOK_S)
        return False


async def _beat(link: Link) -> None:
    """Tells rank 0 to go on waiting."""
    while not link.closed:
        link.send(tree.Beat())
        await asyncio.sleep(_BEAT_S)
