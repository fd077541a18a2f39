"""Closes the files of ranks and agents that tests have made in their own process, and dropped.

The product leaves those files to `close` or to the end of the process, and a test worker lives on.
"""

from __future__ import annotations

import os
from functools import wraps
from typing import Any

from livesteer.frames.folder import NodeFolder
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.writer import FrameWriter

OWNERS = {NodeFolder: "leave", Mailbox: "close", FrameWriter: "close"}  # each with its method that closes
_abandoned: list[int] = []


def take(owner: Any) -> list[int]:
    """Its open descriptors, which the caller must see closed. A second call returns none."""
    state = vars(owner)
    was_taken, state["_is_taken"] = state.get("_is_taken"), True
    return [] if was_taken else [state[name] for name in ("_fd", "doorbell") if name in state]


def watch_owners() -> None:
    def closing(method: Any) -> Any:
        @wraps(method)
        def close(owner: Any) -> None:
            take(owner)
            method(owner)

        return close

    for kind, name in OWNERS.items():
        setattr(kind, name, closing(getattr(kind, name)))
        kind.__del__ = lambda owner: _abandoned.extend(take(owner))


def close_abandoned() -> None:
    """Call it between tests, since a test may count on the lock of a rank that it has dropped."""
    while _abandoned:
        os.close(_abandoned.pop())
