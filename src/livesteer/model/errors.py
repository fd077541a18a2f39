"""The errors that users see."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, ClassVar


class SteeringError(Exception):
    """Base of every error. `ticket` is set when a command's fate is unknown."""

    code: ClassVar[str] = "error"
    ticket: Any = None


class BadRequest(SteeringError, ValueError):
    """The request is malformed, out of range or names nothing. It changed nothing."""

    code = "bad_request"


class Resumed(BadRequest):
    """The run has been resumed from before the last step that this client saw. The command will never apply."""

    code = "resumed"


class Conflict(SteeringError):
    """The command would overwrite what its sender has not seen, or end another user's forcing. It will never apply.

    `entries` has the history's records of the first 16 commands that stand in its way.
    """

    code = "conflict"

    def __init__(self, message: str, entries: Sequence[Any] = ()) -> None:
        super().__init__(message)
        self.entries = list(entries)


class Unauthorized(SteeringError):
    """The token is wrong, revoked or may only watch, or its user may not end that. The request changed nothing."""

    code = "unauthorized"


class Overloaded(SteeringError):
    """There is no room for the request now. It changed nothing; try again in `retry_after` seconds."""

    code = "overloaded"

    def __init__(self, message: str, retry_after: float = 0.1) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class Unavailable(SteeringError):
    """The run, or its log, could not be reached in time."""

    code = "unavailable"


class RankDied(Unavailable):
    """The simulation has stopped for good, so asking again won't help until it is resumed."""

    code = "rank_died"


class Ended(Unavailable):
    """The run has ended without keeping its last step, so asking again won't help until it is resumed."""

    code = "ended"


class Incomplete(SteeringError):
    """Part of the simulation did not answer. `reply` holds what arrived and what is missing."""

    code = "incomplete"

    def __init__(self, message: str, reply: Any = None) -> None:
        super().__init__(message)
        self.reply = reply


class UsageError(SteeringError):
    """The simulation called the library in a way that would break its promises."""

    code = "usage"
