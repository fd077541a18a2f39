"""Takes revised outcomes to the log when their receipts have been overwritten, perhaps before any gateway had them.

Nothing limits how many a resume revises while gateways are away, and ranks never wait for one. So rank 0 sends those
from a thread of its own, until the log has them or the attempt is over.
"""

from __future__ import annotations

from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread

from livesteer.model.entries import BACKLOG_MAX, Outcome
from livesteer.model.errors import Unavailable, UsageError


class RevisionSender:
    """`save` tries for a while, and raises Unavailable if it may be tried again."""

    def __init__(self, save: Callable[[list[Outcome]], None]) -> None:
        self._save = save
        self._waiting: SimpleQueue[Outcome | None] = SimpleQueue()
        self._is_closed = False
        Thread(target=self._keep_sending, name="livesteer-revisions", daemon=True).start()

    def send(self, outcome: Outcome) -> None:
        self._waiting.put(outcome)

    def close(self) -> None:
        """Closing saves all the revisions itself."""
        self._is_closed = True
        self._waiting.put(None)

    def _keep_sending(self) -> None:
        batch: list[Outcome] = []
        while not self._is_closed:
            if not batch:
                taken = [self._waiting.get() for _ in range(min(self._waiting.qsize(), BACKLOG_MAX) or 1)]
                batch = [it for it in taken if it]
                continue
            try:
                self._save(batch)
            except Unavailable:
                continue
            except UsageError:  # Another attempt has begun.
                return
            batch = []
