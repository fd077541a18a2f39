"""A client's side of its subscriptions. A gateway pushes the updates, and this keeps the newest until it is asked for.

A subscription opens as any request does, so it gets the session's failovers and deadlines. Its answer is the first
update, or an Ack if there is nothing new. Every kind of trouble has one cure, which is to open it again after the last
update that was given. That is done when the client moves to another gateway, when a failure is pushed, and when the
update at hand may be out of date. An overload is not cured so. It is logged, once for each wait, and waited out.

A subscriber that stays away is sent only the run's last step, since the gateway may be gone soon after that.
"""

from __future__ import annotations

import asyncio
import logging
from collections import deque
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from livesteer.client.session import Session
from livesteer.model.errors import Ended, Overloaded, Unavailable
from livesteer.wire import api, updates
from livesteer.wire.link import Link

PAUSE_S, PAUSE_S_MAX = 0.25, 2.0  # between tries to open
AWAY_S = 0.5
_FRESH_S, _WAITING_MAX = 0.1, 16  # Updates that come in a bunch are all given, unless the first has waited longer.
logger = logging.getLogger(__name__)


class Follower:
    """One subscription. It is open on `link`, and `_waiting` has the updates that the caller has not yet taken."""

    def __init__(self, session: Session, request: api.Subscribe, timeout_s: float, status_timeout_s: float) -> None:
        updates.check_every(request.every)
        self.link: Link | None = None  # on which it is open
        self._session = session
        self._request = request
        self._timeout_s = timeout_s
        self._status_timeout_s = status_timeout_s
        self._id = 0
        self._last: api.Shown | None = None
        self._waiting: deque[tuple[api.Reply, float]] = deque(maxlen=_WAITING_MAX)  # with when each came
        self._woken: asyncio.Future[None] | None = None
        self._left_at = 0.0  # when it last gave an update
        self._is_asked = False  # for the next
        self._is_current = False  # What the gateway sends can be given as it is.
        self._has_listened = True  # The loop has run since `_left_at`, so nothing has grown old in the socket.
        self._is_over = False
        self._has_warned = False  # since the last update

    async def next(self) -> tuple[api.Reply, int] | None:
        """The next update and the number skipped before it, or None after the run's last step.

        It waits however slow the steps are, and for a dead run to be resumed. It may be called again after an error.
        """
        session, loop, every = self._session, self._session.loop, self._request.every
        if self._is_asked:
            raise RuntimeError("another task is already waiting for this subscription's next update")
        if not self._has_listened and loop.time() > self._left_at + _FRESH_S:
            self._is_current = False
        seen, self._is_asked = session.seen, True
        try:
            while not self._is_over:
                reply = self._take(seen)
                if reply is None and self._is_current:
                    self._woken = loop.create_future()
                    await self._woken
                elif reply := reply or await self._open():
                    shown, last = updates.shown_by(reply), self._last
                    if reply.ended:
                        self.close()
                    if updates.is_news(shown, last, every) and not (
                        reply.ended and replace(shown, ended=False) == last
                    ):
                        self._last, self._has_warned = shown, False
                        session.note(reply.attempt, reply.step)
                        return reply, updates.skipped(shown, last, every)
            return None
        finally:
            if self._is_over:
                self._leave()
            self._is_asked = self._has_listened = False
            self._left_at = loop.time()
            loop.call_soon(self._note_listening)

    def receive(self, response: Any) -> None:
        now, waiting = self._session.loop.time(), self._waiting
        if type(response) is api.Failure:
            is_held_back = response.code == Overloaded.code and not response.final
            return self._warn(response.message) if is_held_back else self.lose()
        if type(response) is not api.Reply:
            return
        if waiting and now > waiting[0][1] + _FRESH_S:
            waiting.clear()
            if self._is_current and self.link and now > self._left_at + AWAY_S and not response.ended:
                self._is_current = False
                after = updates.shown_by(response)
                self.link.send(replace(self._request, id=self._id, every=updates.EVERY_MAX, after=after))
        waiting.append((response, now))
        if response.ended:
            self._session.note(response.attempt, response.step)
        self._wake()

    def opened(self, link: Link, id: int) -> None:
        self.link, self._id, self._is_current = link, id, True

    def lose(self) -> None:
        self._is_current = False
        self._wake()

    def close(self) -> None:
        self._is_over = True
        self._leave()
        self._wake()

    def close_soon(self) -> None:
        """From any thread."""
        with suppress(RuntimeError):  # The loop has closed.
            self._session.loop.call_soon_threadsafe(self.close)

    def _take(self, seen: api.Seen) -> api.Reply | None:
        """An update that has been pushed, if it is no older than what the client had seen when it asked."""
        waiting = self._waiting
        if not waiting:
            return None
        if not self._is_current or self._session.loop.time() > waiting[0][1] + _FRESH_S:
            reply = waiting[-1][0]
            waiting.clear()
        else:
            reply = waiting.popleft()[0]
        is_old = (reply.attempt, reply.step) < (seen.attempt, seen.step) or reply.index < seen.index_due(reply.ended)
        # Another gateway may reach the ranks that this one has just lost.
        if is_old or (reply.missing and not (self._last and self._last.missing)):
            self._is_current = False
            return None
        return reply if self._is_current or reply.ended else None

    async def _open(self) -> api.Reply | None:
        session = self._session
        again_at = session.loop.time() + PAUSE_S
        self._leave()
        try:
            answer = await session.request(replace(self._request, after=self._last), self._timeout_s, self)
            return answer if type(answer) is api.Reply else None
        except asyncio.CancelledError:  # Its answer may have come, and be lost.
            self.lose()
            raise
        except Overloaded as error:
            if not self._last:  # A gateway that is merely busy keeps it waiting for most of its timeout.
                raise
            self._warn(str(error))
            await asyncio.sleep(min(error.retry_after, PAUSE_S_MAX))
        except Ended:
            if not self._last:
                raise
            self.close()
        except Unavailable:
            if not await self._may_go_on():
                raise
            await asyncio.sleep(again_at - session.loop.time())
        return None

    async def _may_go_on(self) -> bool:
        if not self._last:
            return False
        status = await self._session.request(api.Inspect(0), self._status_timeout_s)
        is_resuming = status.state == "waiting" and status.attempt > self._last.attempt
        return is_resuming or status.state in ("running", "paused", "stalled", "dead")

    def _warn(self, reason: str) -> None:
        if not self._has_warned:
            self._has_warned, request = True, self._request
            logger.warning("the subscription to %s.%s is held back: %s", request.object, request.view, reason)

    def _leave(self) -> None:
        self._waiting.clear()
        self._is_current = False
        if self.link:
            self._session.followers.remove(self.link, self._id)
        self.link = None

    def _wake(self) -> None:
        if self._woken and not self._woken.done():
            self._woken.set_result(None)

    def _note_listening(self) -> None:
        self._has_listened = True
