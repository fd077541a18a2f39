"""A checkpoint that is taken between `apply` and `publish`, while tracks, records or alarms are in force.

They have yet to take its step, and no resume can publish that step again. So the `publish` that follows completes the
checkpoint: each rank leaves their new state in a file (tracks/shares.py), and a resume starts from those files.

With no such files, the job died first, or the solver did not mean to publish that step. The resume names the step as
missed if the solver had published every other.
"""

from __future__ import annotations

from enum import Enum, auto

import numpy as np
from msgspec import Struct

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.orders.saved_tracks import read_files
from livesteer.tracks.shares import Shelf
from livesteer.wire import codec

NAME = "early"  # among a checkpoint's duties


class Publishing(Enum):
    """Whether the present step has been published."""

    DONE = auto()
    OWED = auto()  # It hasn't, and every earlier one has.
    OPEN = auto()  # It hasn't, and the solver leaves some steps out.


class Early(Struct):
    """What such a checkpoint says of itself."""

    step: int
    is_owed: bool
    place: bytes = b""  # The files will be in this folder.
    ranks: int = 0

    def completion(self, comm: Communicator, shelf: Shelf | None) -> tuple[bytes | None, list[memoryview] | None]:
        """The records' state if any rank's file is there, and shares of the tracks if all are. Collective."""
        files, is_read = read_files(comm, shelf, self.place, range(self.ranks, 2 * self.ranks))
        if not is_read.any():
            return None, None
        parts = [codec.decoder(tuple[bytes, memoryview]).decode(it) for it in files]
        comm.minimum(reader := np.array([comm.rank if parts else np.inf], float))
        records = comm.broadcast(parts[0][0] if comm.rank == reader[0] else None, int(reader[0]))
        return records, [share for _, share in parts] if is_read.all() else None
