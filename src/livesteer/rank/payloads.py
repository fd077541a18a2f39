"""Arrays that are too large for an entry. A rank holds an entry only once it holds its blob."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from pathlib import Path

import numpy as np

from livesteer.model.entries import Blob
from livesteer.rank.comm import Communicator


class Payloads:
    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._data: dict[str, np.ndarray] = {}
        self._uses: Counter[str] = Counter()

    def hold(self, blob: Blob) -> bool:
        """Map the file that the agent has staged. The mapping outlives the file, and the agent."""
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
        self._uses[blob.digest] -= 1
        data = self._data[blob.digest]
        if not self._uses[blob.digest]:
            del self._uses[blob.digest], self._data[blob.digest]
        return np.asarray(data).view(blob.dtype).reshape(blob.shape)

    def share(self, blobs: list[Blob], comm: Communicator, read: Callable[[Blob], bytes]) -> None:
        """Collective: hand every rank the blobs that rank 0 has, when a run resumes, replays or ends."""
        for digest, blob in {blob.digest: blob for blob in blobs}.items():
            self._data[digest] = np.frombuffer(comm.broadcast(read(blob) if comm.rank == 0 else None, 0), np.uint8)
