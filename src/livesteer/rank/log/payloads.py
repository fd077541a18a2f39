"""Arrays that are too large for an entry. A rank holds an entry only once it holds its arrays."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path

import numpy as np

from livesteer.model.entries import Blob
from livesteer.rank.collectives.comm import Communicator


class Payloads:
    """`read` gives rank 0 an array of a script. `skipped` are entries that will not run, and so need none."""

    def __init__(self, folder: Path | None, comm: Communicator, read: Callable[[Blob], bytes]) -> None:
        self.skipped: frozenset[int] = frozenset()
        self._folder, self._comm, self._read = folder, comm, read
        self._mapped: dict[int, list[np.ndarray]] = {}  # by entry
        self._scripted = 0

    def expect_script(self, last: int) -> None:
        """Rank 0 has the arrays of the entries up to `last`, as when a run resumes, replays or ends.

        Each is broadcast only as its command applies, so that no rank ever holds more than one command's.
        """
        self._mapped, self._scripted = {}, last

    def hold(self, index: int, blobs: list[Blob]) -> bool:
        """Map the files that the agent has staged. A mapping outlives its file and the agent, and copies on write."""
        if not blobs or index <= self._scripted or index in self.skipped:
            return True
        if self._folder is None:
            return False
        try:
            self._mapped[index] = [np.memmap(self._folder / f"blob-{blob.digest}", np.uint8, "c") for blob in blobs]
        except (OSError, ValueError):
            return False
        return True

    def take(self, index: int, blobs: list[Blob]) -> list[np.ndarray]:
        """An entry's arrays, which the solver may keep and write to. Collective, for an entry of a script."""
        mapped, comm, arrays = self._mapped.pop(index, []), self._comm, []
        for place, blob in enumerate(blobs):
            if index <= self._scripted:
                data = np.asarray(bytearray(comm.broadcast(self._read(blob) if comm.rank == 0 else None, 0)))
            else:
                data = np.asarray(mapped[place])
            arrays.append(data.view(blob.dtype).reshape(blob.shape))
        return arrays
