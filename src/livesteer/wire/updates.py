"""Which replies are news to a subscriber, and how many it has missed. Gateways and clients share these rules."""

from __future__ import annotations

from livesteer.model.errors import BadRequest
from livesteer.wire import api

EVERY_MAX = 1 << 40


def check_every(every: object) -> None:
    if isinstance(every, bool) or not isinstance(every, int) or not 1 <= every <= EVERY_MAX:
        raise BadRequest(f"every must be a whole number of steps, at least 1, not {every!r}")


def shown_by(response: api.Reply | api.Replies) -> api.Shown:
    reply = response if isinstance(response, api.Reply) else response.replies[0]
    missing = tuple(sorted([rank for gap in reply.missing for rank in gap.ranks])) if reply.missing else ()
    return api.Shown(reply.attempt, reply.step, reply.ordinal, reply.index, missing, reply.ended)


def is_news(shown: api.Shown, last: api.Shown | None, every: int) -> bool:
    """A resume, the run's end, and ranks that go missing or return are news even before the next step is due."""
    if last is None:
        return True
    if shown.attempt != last.attempt:
        return shown.attempt > last.attempt
    steps = shown.step - last.step
    return steps >= every or (steps >= 0 and (shown.ended or shown.missing != last.missing))


def skipped(shown: api.Shown, last: api.Shown | None, every: int) -> int:
    """The updates that were due between the two. The steps published meanwhile are taken to be evenly spaced."""
    if last is None or shown.attempt != last.attempt:
        return 0
    steps, published = shown.step - last.step, shown.ordinal - last.ordinal
    if steps <= 0 or published <= 0:
        return 0
    published_per_update = -(-every * published // steps)
    return max(0, published // published_per_update - 1)
