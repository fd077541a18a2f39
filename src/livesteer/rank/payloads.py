"""Arrays that are too large for an entry. A rank holds an entry only once it holds its blob."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from livesteer.model.entries import Blob
from livesteer.rank.comm import Communicator


class Payloads:
    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._data: dict[str, np.ndarray] = {}
        self._uses: Counter[str] = Counter()
        self._promised: dict[str, Callable[[], bytes]] = {}  # collective: gets it from rank 0

    def hold(self, blob: Blob) -> bool:
        """Map the file that the agent has staged. The mapping outlives the file, and the agent."""
        if blob.digest not in self._data and blob.digest not in self._promised:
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
        promise = self._promised.get(blob.digest)
        data = np.frombuffer(promise(), np.uint8) if promise else self._data[blob.digest]
        self._uses[blob.digest] -= 1
        if not self._uses[blob.digest]:
            del self._uses[blob.digest]
            (self._promised if promise else self._data).pop(blob.digest)
        return np.asarray(data).view(blob.dtype).reshape(blob.shape)

    def share(self, blobs: list[Blob], comm: Communicator, read: Callable[[Blob], bytes]) -> None:
        """On all ranks: hold, in place of any others, the blobs that rank 0 has when a run resumes, replays or ends.

        Each is broadcast only as its command applies, so that the other ranks never have more than one.
        """
        self._data.clear()
        self._uses.clear()
        self._promised = {
            digest: partial(comm.broadcast, read(blob) if comm.rank == 0 else None, 0)
            for digest, blob in {blob.digest: blob for blob in blobs}.items()
        }
