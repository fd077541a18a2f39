"""Serves the log to the tree: entries for stations, and the start and end of an attempt for rank 0."""

from __future__ import annotations

import asyncio
import contextlib
import math
from typing import TYPE_CHECKING, Any

from livesteer.gateway.recorder import Recorder, ask_nodes
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.model.errors import BadRequest, SteeringError, Unavailable
from livesteer.station.feed import BATCH_BYTES, BATCH_MAX
from livesteer.tree import details
from livesteer.tree.fanout import Fanout
from livesteer.wire import tree
from livesteer.wire.link import Link

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_PAGE_MAX, _PAGE_BYTES = 8192, 8 << 20
_FINISH_S = 1.0
_WATCH_S, _WATCH_ROUNDS = 0.25, 5  # a job that has just started, or is just being killed, shows that within these
_GAP_S, _SHARED_GAP_S = 0.004, 0.05
_GATHER_STEPS, _GATHER_S_MAX = 0.025, 0.012


class LogServer:
    def __init__(self, cluster: Cluster, log: CommandLog, recorder: Recorder, fanout: Fanout) -> None:
        self._cluster, self._log, self._recorder, self._fanout = cluster, log, recorder, fanout
        self._wants: dict[int, list[Link]] = {}  # by the index that they hold
        self._due_at = -math.inf

    def want(self, station: Link, after: int) -> None:
        self._wants[after] = [*(link for link in self._wants.get(after, ()) if not link.closed), station]

    def ripe(self) -> list[tuple[int, list[Link]]]:
        """Take the wants that the log can now meet."""
        ready = [] if self._recorder.broken else [after for after in self._wants if after < self._log.head]
        return [(after, self._wants.pop(after)) for after in ready]

    async def feed(self, after: int, stations: list[Link]) -> None:
        if (delay_s := self._delay_s()) > 0 and self._log.head - after < BATCH_MAX:
            await asyncio.sleep(delay_s)
        while not all(link.closed for link in stations):
            try:
                entries = await self._log.entries(after, BATCH_MAX, BATCH_BYTES)
            except SteeringError:
                await asyncio.sleep(0.1)
                continue
            for link in stations:
                link.send(tree.Entries(after, entries))
            return

    def _delay_s(self) -> float:
        """Each message wakes every agent. Where that costs the ranks, the rest of a burst is waited for."""
        now, vitals = asyncio.get_running_loop().time(), self._recorder.picture.vitals
        if now > self._due_at:
            gather_s = min(vitals.step_s * _GATHER_STEPS, _GATHER_S_MAX) if vitals.shared else 0.0
            self._due_at = max(now + gather_s, self._due_at + (_SHARED_GAP_S if vitals.shared else _GAP_S))
        return self._due_at - now

    async def serve(self, link: Link, request: Any) -> None:
        try:
            verdict = await self._decide(request)
        except SteeringError as error:
            verdict = tree.Denied(str(error), final=isinstance(error, BadRequest))
        link.send(verdict)
        link.close(flush=True)

    async def _decide(self, request: Any) -> tree.Verdict:
        log = self._log
        if self._recorder.broken:
            raise BadRequest(self._recorder.broken)
        match request:
            case tree.Begin():
                await self._recorder.vouch_for_log()
                if request.abandons != request.after == log.attempt:
                    await self._refuse_while_running(request.after)
                return tree.Granted(
                    await log.begin_attempt(request.nonce, request.progress, request.skip, request.after)
                )
            case tree.Seal():
                return tree.Granted(await log.seal(request.attempt))
            case tree.Fetch():
                await log.refresh()
                saved = log.saved
                entries = await log.entries(request.after, _PAGE_MAX, _PAGE_BYTES) if request.after < log.head else []
                count = min(len(entries), saved - request.after)
                known = await log.outcomes(request.after, count) if count > 0 else []
                if len(known) < count:
                    entries = entries[: len(known)]
                script = Script(self._cluster.run_id, entries, [it.step or 0 for it in known], log.skipped)
                started = log.attempt > 1 or log.head > 0 or log.sealed or self._recorder.picture.attempt > 0
                return tree.Page(script, saved, log.attempt, started)
            case tree.Finish():
                # The agents know more than rank 0 does, such as how many pieces were touched, so they go first.
                last = request.outcomes[-1].index if request.outcomes else 0
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._recorder.until(lambda: log.saved >= last), _FINISH_S)
                return tree.Granted(await log.save_outcomes(request.attempt, request.outcomes))
        raise Unavailable(f"{type(request).__name__} is not a request")

    async def _refuse_while_running(self, attempt: int) -> None:
        """A run has one live attempt. Without proof that this one lives, the next may begin, and fences it off."""
        picture, running, stepping = self._recorder.picture, False, True
        for _ in range(_WATCH_ROUNDS):
            if self._log.sealed or self._log.attempt != attempt:
                return
            if running := picture.attempt == attempt and picture.heard == picture.everyone:
                found, answered = await ask_nodes(self._fanout, attempt, details.PATH, {}, self._cluster.silence_s)
                if any(it["ranks_running"] < it["ranks"] for it in (found or {}).values()):
                    return
                running = answered == picture.everyone
            mark = picture.mark
            await asyncio.sleep(_WATCH_S)
            stepping &= picture.attempt == attempt and picture.mark != mark  # one report may merely have been late
        if running or stepping:
            nodes = sorted(member.node for member in picture.members)
            raise BadRequest(
                f"attempt {attempt} of this run is still running, on {', '.join(nodes[:3])}{'...' * (len(nodes) > 3)}. "
                "A run steers one simulation, attached once: end that job or close its steering first. Give each "
                "member of an ensemble a run of its own, and attach coupled models once, on all their ranks"
            )
