"""A checkpoint that is taken between `apply` and `publish`, while tracks, records or alarms are in force.

They have yet to take its step, and no resume can publish that step again. So the `publish` that follows completes the
checkpoint: each rank leaves their new state in a file (tracks/shares.py), and a resume starts from those files.
If the solver goes on without a `publish`, rank 0 leaves a file that says so.

With no file, the job died first or the files are lost, and the resume names the step as missed.
"""

from __future__ import annotations

from enum import Enum, auto

import numpy as np
from msgspec import Struct

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.monitors.saved_tracks import read_files
from livesteer.tracks.shares import Shelf
from livesteer.wire import codec

NAME = "early"  # among a checkpoint's duties
FIRST_FORMAT = 6  # An older checkpoint doesn't say whether its step is published.


class Publishing(Enum):
    """Whether the present step has been published."""

    DONE = auto()
    OWED = auto()  # It hasn't, and every earlier one has.
    OPEN = auto()  # It hasn't, and the solver leaves some steps out.


class Early(Struct):
    """What such a checkpoint says of itself."""

    step: int
    place: bytes = b""  # The files will be in this folder.
    ranks: int = 0

    def completion(self, comm: Communicator, shelf: Shelf | None) -> tuple[bool, bytes | None, list[memoryview] | None]:
        """Whether any rank's file is there, the records' state, and the tracks' shares if all are there. Collective.

        A step that was left out has neither state nor shares.
        """
        files, is_read = read_files(comm, shelf, self.place, range(self.ranks, 2 * self.ranks))
        if not is_read.any():
            return False, None, None
        parts = [it for it in map(codec.decoder(tuple[bytes, memoryview] | None).decode, files) if it]
        comm.minimum(reader := np.array([comm.rank if parts else np.inf], float))
        if reader[0] == np.inf:
            return True, None, None
        records = comm.broadcast(parts[0][0] if comm.rank == reader[0] else None, int(reader[0]))
        return True, records, [share for _, share in parts] if is_read.all() else None
