"""Finds out at which steps entries applied, saves that in the log, and only then tells clients.

It also keeps watch that the log is the one the ranks are following. If the tree holds an entry that the log
lacks, or another at the same index, the log has been lost or rolled back: the gateway then takes no more commands.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from msgspec import Raw

from livesteer.frames.control import short_hash
from livesteer.gateway.picture import Picture
from livesteer.model.entries import Outcome
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.model.view import load_view
from livesteer.tree import outcomes
from livesteer.tree.fanout import Fanout
from livesteer.tree.tally import Tally
from livesteer.wire import codec, tree

if TYPE_CHECKING:
    from livesteer.log import CommandLog

AWAITING_MAX = 65536
_BATCH_MAX = 2048
_DEFER_S_MIN, _DEFER_S_MAX, _RETRY_S = 0.1, 0.25, 0.02
logger = logging.getLogger(__name__)


async def ask_nodes(fanout: Fanout, attempt: int, path: str, args: dict[str, Any], timeout_s: float) -> tuple[Any, int]:
    """Put a question to every node that can be heard. Returns the merged answer, if any, and who gave it."""
    settled = asyncio.Event()
    ask = tree.Ask(0, attempt, 0, "", path, Raw(codec.encode(args)), None, None, timeout_s, urgent=True)

    def on_news(tally: Tally) -> None:
        if tally.more != tree.More.EXPECTED:
            settled.set()

    tally = fanout.ask(ask, on_news)
    on_news(tally)
    try:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(settled.wait(), timeout_s)
    finally:
        fanout.close(tally)
    partials = list(map(codec.decode, tally.partials))
    return (load_view(path).merge(partials, args) if partials else None), tally.ranks


class Recorder:
    def __init__(self, log: CommandLog, picture: Picture, fanout: Fanout, patience_s: float, alone: bool) -> None:
        self.broken = ""  # why the log can't be trusted
        self.on_poke: Callable[[], None] = lambda: None
        self._log, self.picture, self._fanout = log, picture, fanout
        self._patience_s, self._alone = patience_s, alone
        self._loop = asyncio.get_running_loop()
        self._wake = asyncio.Event()
        self._changed: asyncio.Future[None] = self._loop.create_future()
        self._by_index: dict[int, asyncio.Future[None]] = {}  # of entries in the log that are not saved yet
        self._own: set[int] = set()  # those of them that were acked here
        self._deferred = (0, 0.0)  # an applied index, and until when it is left to another gateway
        self._awaiting = self._told = 0
        self._task = self._loop.create_task(self._work())

    @property
    def ended(self) -> bool:
        """The run is over, and the step of everything that it applied is saved."""
        vitals = self.picture.vitals
        return vitals.ended and self.picture.attempt == self._log.attempt and self._log.saved >= vitals.applied

    def poke(self) -> None:
        """The log or the tree has changed."""
        self._wake.set()
        if self._awaiting:
            self._changed.set_result(None)
            self._changed = self._loop.create_future()
        saved, over = self._log.saved, self.ended or self.broken
        if over or saved != self._told:
            self._told = saved
            for index in [index for index in self._by_index if over or index <= saved]:
                self._by_index.pop(index).set_result(None)
            self._own = {index for index in self._own if index > saved}
        self.on_poke()

    def adopt(self, index: int) -> None:
        """This gateway has acked the entry."""
        if index > self._log.saved:
            self._own.add(index)

    def close(self) -> None:
        self._task.cancel()

    async def until(self, condition: Callable[[], Any], index: int | None = None) -> None:
        """With `index`, look again only when that entry is saved or never will be. A storm has thousands waiting."""
        if self._awaiting >= AWAITING_MAX:
            raise Overloaded("too many requests are waiting on this gateway", 1.0)
        self._awaiting += 1
        try:
            while not condition():
                if index is not None and index not in self._by_index:
                    self._by_index[index] = self._loop.create_future()
                await asyncio.shield(self._changed if index is None else self._by_index[index])
        finally:
            self._awaiting -= 1

    async def vouch_for_log(self) -> None:
        """Before a new attempt: a lone gateway may be on an old disk, which only the last attempt's agents can show."""
        picture = self.picture
        if self._alone and not picture.settled:
            raise Unavailable("the gateway has just started, and is waiting to hear what the nodes hold")
        await self._check_against_tree()
        if self.broken:
            raise BadRequest(self.broken)

    async def outcome(self, index: int) -> Outcome:
        log = self._log
        await self.until(lambda: log.saved >= index or self.ended or self.broken, index)
        if self.broken:
            raise Unavailable(self.broken)
        if log.saved < index:
            await log.refresh()  # a later attempt may have begun at another gateway
        if log.saved >= index:
            return (await log.outcomes(index - 1, 1))[0]
        if not self.ended:
            return await self.outcome(index)
        return Outcome(index, None, "not_applied", error="the run ended first; it applies if the run is resumed")

    async def _work(self) -> None:
        while not self.broken:
            await self._wake.wait()
            self._wake.clear()
            try:
                if await self._catch_up():
                    continue
            except SteeringError as error:
                logger.info("outcomes are not saved yet: %s", error)
            await asyncio.sleep(_RETRY_S)
            self._wake.set()
        logger.error("%s", self.broken)
        self.poke()

    async def _catch_up(self) -> bool:
        """False if there is more to do."""
        log, picture = self._log, self.picture
        attempt, vitals = picture.attempt, picture.vitals
        await self._check_against_tree()
        if self.broken or attempt != log.attempt:
            return True
        if vitals.applied > log.saved:
            if not self._is_my_turn(vitals):
                return True
            await self._save(attempt, log.saved, min(vitals.applied, log.saved + _BATCH_MAX))
            return log.saved >= vitals.applied
        if vitals.ended and not log.sealed:
            await log.seal(attempt)
        return True

    def _is_my_turn(self, vitals: tree.Vitals) -> bool:
        """Once is enough, so the others give the gateway that acked a batch's last entry time to save its step."""
        if self._alone or vitals.ended or vitals.applied in self._own:
            return True
        now = self._loop.time()
        if self._deferred[0] <= self._log.saved:
            defer_s = min(max(vitals.step_s / 2, _DEFER_S_MIN), _DEFER_S_MAX)
            self._deferred = (vitals.applied, now + defer_s - 0.002)
            self._loop.call_later(defer_s, self._wake.set)
        return now >= self._deferred[1]

    async def _check_against_tree(self) -> None:
        log, attempt, vitals = self._log, self.picture.attempt, self.picture.vitals
        if vitals.held > log.head or attempt > log.attempt:
            await log.refresh()
        if vitals.forked and attempt == log.attempt:
            self._break("ranks were given different commands with one index", ", and the run resumed from a checkpoint")
        elif vitals.held > log.head or attempt > log.attempt:
            self._break(f"the run holds command {vitals.held} of attempt {attempt}")

    async def _save(self, attempt: int, after: int, last: int) -> None:
        merged: Any
        if receipts := self.picture.receipts(after, last):
            merged, ranks = outcomes.as_partial(receipts), self.picture.everyone
        else:
            args = {"after": after, "last": last}
            merged, ranks = await ask_nodes(self._fanout, attempt, outcomes.PATH, args, self._patience_s)
        if merged is None or attempt != self.picture.attempt:
            return
        if merged["hash"][-1] != short_hash(await self._log.hash_at(last)):
            self._break(f"the ranks have applied a different command {last}")
        else:
            known = outcomes.read_outcomes(merged, after, whole=ranks == self.picture.everyone)
            await self._log.save_outcomes(attempt, known)
            if after + len(known) < last:  # the ranks will know by their next ballot, and asking wakes every agent
                await asyncio.sleep(min(self.picture.vitals.step_s / 4, _DEFER_S_MAX))

    def _break(self, evidence: str, remedy: str = "") -> None:
        self.broken = (
            f"the command log has been lost or rolled back ({evidence}, and the log ends at {self._log.head}); "
            f"commands are refused until the gateway is started on the newest copy of the log{remedy}"
        )
        self._wake.set()
