"""Takes to the log what no receipt carries: checkpoints, and revised outcomes whose receipts have been overwritten.

Ranks never wait for a gateway. So rank 0 sends these from a thread of its own, until the log has them or the attempt is
over.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from itertools import islice
from threading import Event, Lock, Thread

from livesteer.model.entries import Checkpoint, Outcome
from livesteer.model.errors import Unavailable, UsageError

_BATCH_MAX = 256


class Sender:
    """`save` tries for a while, and raises Unavailable if it may be tried again."""

    def __init__(self, save: Callable[[list[Outcome], list[Checkpoint]], None]) -> None:
        self._save = save
        self._waiting: deque[Outcome | Checkpoint] = deque()  # Each stays here until the log has it.
        self._lock, self._has_news = Lock(), Event()
        self._is_closed = False
        Thread(target=self._keep_sending, name="livesteer-sender", daemon=True).start()

    def send(self, item: Outcome | Checkpoint) -> None:
        with self._lock:
            self._waiting.append(item)
        self._has_news.set()

    def close(self) -> list[Checkpoint]:
        """Returns those that the log may lack. Closing saves them, and all the revisions."""
        self._is_closed = True
        self._has_news.set()
        with self._lock:
            return [it for it in self._waiting if isinstance(it, Checkpoint)]

    def _keep_sending(self) -> None:
        while not self._is_closed:
            self._has_news.clear()
            with self._lock:
                batch = list(islice(self._waiting, _BATCH_MAX))
            if not batch:
                self._has_news.wait(None if not self._is_closed else 0)
                continue
            try:
                outcomes = [it for it in batch if isinstance(it, Outcome)]
                self._save(outcomes, [it for it in batch if isinstance(it, Checkpoint)])
            except Unavailable:
                continue
            except UsageError:  # Another attempt has begun.
                return
            with self._lock:
                for _ in batch:
                    self._waiting.popleft()
