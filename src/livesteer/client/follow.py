"""A subscription, as a series of long polls. The next is sent only when the subscriber asks, so nothing queues up.

A gateway may be gone soon after its run has ended. So a slow subscriber leaves one poll there, for the last step.
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Awaitable, Callable
from contextlib import suppress

from livesteer.model.errors import BadRequest, Ended, Overloaded, SteeringError, Unavailable
from livesteer.wire import api

POLL_S = 2.0
PAUSE_S = 0.25  # the least time between polls that bring nothing; a dead run refuses them at once
AWAY_S, LAST_POLL_S, _NEVER = 0.1, 10.0, 1 << 62

Ask = Callable[[int, float], Awaitable[api.Reply]]  # (step_min, timeout_s)


class Follower:
    def __init__(
        self,
        ask: Ask,
        every: int,
        timeout_s: float,
        repeat_last: bool = False,
        status: Callable[[], Awaitable[api.Status]] | None = None,
    ) -> None:
        """With `repeat_last`, the run's end makes an update even if its last step has been given already.

        With `status`, a run that lives but has no step to show as new as the last update is waited for.
        """
        if isinstance(every, bool) or not isinstance(every, int) or not 1 <= every <= 1 << 40:
            raise BadRequest(f"every must be a whole number of steps, at least 1, not {every!r}")
        self._ask, self._every, self._timeout_s, self._status = ask, every, timeout_s, status
        self._last: tuple[int, int, int, int] | None = None  # attempt, step, ordinal and index
        self._missing: set[int] = set()  # the ranks that the last update lacked
        self._repeat_last = repeat_last
        self._before: tuple[tuple[int, int, int, int] | None, set[int]] = None, set()
        self.ended = False
        self._away: asyncio.TimerHandle | None = None
        self._ending: asyncio.Task[api.Reply | None] | None = None

    async def next(self) -> tuple[api.Reply, int] | None:
        """The next update and the number skipped before it, or None after the run's last step.

        Waits for as long as the run answers, however slow its steps. May be called again after an error.
        Ranks that go missing or come back make an update too, even while the step is stuck.
        """
        if self._away:
            self._away.cancel()
        update = await self._next()
        if self.ended:
            self.close()
        elif not self._ending:
            self._away = asyncio.get_running_loop().call_later(AWAY_S, _if_alive, weakref.WeakMethod(self._await_end))
        return update

    def close(self) -> None:
        if self._away:
            self._away.cancel()
        if self._ending:
            self._ending.cancel()

    async def rest(self, seconds: float) -> None:
        """Sleep, but not past the run's end."""
        await asyncio.sleep(min(seconds, 2 * AWAY_S))
        if (seconds := seconds - 2 * AWAY_S) > 0:
            until = asyncio.get_running_loop().time() + seconds
            if self._ending:
                await asyncio.wait([self._ending], timeout=seconds)
            if not self._last_step():
                await asyncio.sleep(until - asyncio.get_running_loop().time())

    def _await_end(self) -> None:
        loop = asyncio.get_running_loop()
        self._ending = loop.create_task(_last_step(self._ask, self._timeout_s))
        weakref.finalize(self, _cancel, loop, self._ending).atexit = False

    def _last_step(self) -> api.Reply | None:
        ending = self._ending
        return ending.result() if ending and ending.done() and not ending.cancelled() else None

    async def _next(self) -> tuple[api.Reply, int] | None:
        clock = asyncio.get_running_loop().time
        while not self.ended:
            again_at = clock() + PAUSE_S
            try:
                reply = self._last_step() or await self._poll()
            except Overloaded as error:
                await asyncio.sleep(min(error.retry_after, POLL_S))
                continue
            except Ended:
                if self._repeat_last or not self._last:
                    raise
                self.ended = True
                break
            except Unavailable:
                if not await self._may_go_on():
                    raise
                await asyncio.sleep(again_at - clock())
                continue
            self.ended = reply.ended
            attempt, step, ordinal, index = self._last or (None, 0, 0, 0)
            steps = reply.step - step
            missing = {rank for gap in reply.missing for rank in gap.ranks}
            due = steps >= self._every or (reply.ended and (steps > 0 or reply.index > index or self._repeat_last))
            if due or reply.attempt != attempt or missing != self._missing:
                self._before = self._last, self._missing
                self._last, self._missing = (reply.attempt, reply.step, reply.ordinal, reply.index), missing
                return reply, _skipped(steps, reply.ordinal - ordinal, self._every) if reply.attempt == attempt else 0
            if not self.ended:
                await asyncio.sleep(again_at - clock())
        return None

    async def _may_go_on(self) -> bool:
        if not (self._last and self._status):
            return False
        status = await self._status()
        return status.state in ("running", "stalled") or (status.state == "waiting" and status.attempt > self._last[0])

    def take_back(self) -> None:
        """The last update could not be delivered, so it counts as skipped."""
        (self._last, self._missing), self.ended = self._before, False

    async def _poll(self) -> api.Reply:
        if self._last is not None:
            with suppress(Unavailable):
                reply = await self._ask(self._last[1] + self._every, POLL_S)
                if not reply.missing:
                    return reply
        # Only a plain query can tell a slow step from a lost or restarted run, and a lost node from a step that came
        # just as the poll ran out.
        return self._last_step() or await self._ask(-1, self._timeout_s)


def _skipped(steps: int, published: int, every: int) -> int:
    """Step numbers rose by `steps` over so many published steps, which are taken to be evenly spaced."""
    if steps <= 0 or published <= 0:
        return 0
    published_per_update = -(-every * published // steps)
    return max(0, published // published_per_update - 1)


async def _last_step(ask: Ask, timeout_s: float) -> api.Reply | None:
    """A poll for a step that never comes is answered when the run ends. Errors are left to the other polls."""
    clock = asyncio.get_running_loop().time
    while True:
        again_at = clock() + POLL_S
        try:
            reply = await ask(_NEVER, LAST_POLL_S)
            if reply.ended:
                return await ask(-1, timeout_s) if reply.missing else reply
        except Ended:
            return None
        except (Unavailable, Overloaded):
            pass
        except SteeringError:
            return None
        await asyncio.sleep(again_at - clock())


def _if_alive(method: weakref.WeakMethod[Callable[[], None]]) -> None:
    if alive := method():
        alive()


def _cancel(loop: asyncio.AbstractEventLoop, task: asyncio.Task[api.Reply | None]) -> None:
    with suppress(RuntimeError):  # the loop has closed
        loop.call_soon_threadsafe(task.cancel)
