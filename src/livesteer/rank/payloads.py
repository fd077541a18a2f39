"""Arrays that are too large for an entry. A rank holds an entry only once it holds its blob."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.model.entries import Blob
from livesteer.rank.comm import Communicator


class Payloads:
    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._data: dict[str, np.ndarray] = {}
        self._uses: Counter[str] = Counter()
        # For the entries of a script, which come before any that are staged and are the same on every rank.
        self._broadcasts: dict[str, Callable[[], bytes]] = {}
        self._to_hold: Counter[str] = Counter()
        self._to_take: Counter[str] = Counter()

    def hold(self, blob: Blob) -> bool:
        """Map the file that the agent has staged. The mapping outlives the file, and the agent."""
        if self._to_hold[blob.digest]:
            self._to_hold[blob.digest] -= 1
            return True
        if blob.digest not in self._data:
            if self._folder is None:
                return False
            try:
                self._data[blob.digest] = np.memmap(self._folder / f"blob-{blob.digest}", np.uint8, "r")
            except (OSError, ValueError):
                return False
        self._uses[blob.digest] += 1
        return True

    def take(self, blob: Blob) -> np.ndarray:
        """Collective, for a blob that was shared."""
        if self._to_take[blob.digest]:
            data: np.ndarray = np.frombuffer(self._broadcasts[blob.digest](), np.uint8)
            _spend(self._to_take, self._broadcasts, blob.digest)
        else:
            data = np.asarray(self._data[blob.digest])
            _spend(self._uses, self._data, blob.digest)
        return data.view(blob.dtype).reshape(blob.shape)

    def share(self, blobs: list[Blob], comm: Communicator, read: Callable[[Blob], bytes]) -> None:
        """On all ranks: hold, in place of any others, the blobs that rank 0 has when a run resumes, replays or ends.

        Each is broadcast only as its command applies, so that the other ranks never have more than one.
        """
        self._data, self._uses = {}, Counter()
        self._to_hold = Counter(blob.digest for blob in blobs)
        self._to_take = self._to_hold.copy()
        self._broadcasts = {
            digest: partial(comm.broadcast, read(blob) if comm.rank == 0 else None, 0)
            for digest, blob in {blob.digest: blob for blob in blobs}.items()
        }


def _spend(uses: Counter[str], kept: dict[str, Any], digest: str) -> None:
    uses[digest] -= 1
    if not uses[digest]:
        del uses[digest], kept[digest]
