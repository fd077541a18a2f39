"""The questions that stand on a node: its ranks answer them at each due step, without being asked again.

The agent keeps every gateway's set in one file, and puts the file's checksum on the board. Nodes need not change their
sets at the same step, since each answer is labelled with its set's version.
"""

from __future__ import annotations

from pathlib import Path
from zlib import crc32

from livesteer.frames.board import PERSISTENT, Board
from livesteer.wire import codec
from livesteer.wire.tree import PersistentSet

_decode = codec.decoder(dict[int, PersistentSet]).decode


def write(folder: Path, attempt: int, board: Board, sets: dict[int, PersistentSet]) -> None:
    """For the agent. `sets` are by gateway. Raises OSError if shared memory is full."""
    data, draft = codec.encode(sets), folder / "draft-persistent"
    draft.write_bytes(data)
    draft.replace(folder / f"persistent-{attempt}")
    board.ints[PERSISTENT] = crc32(data) + 1


def read(folder: Path, attempt: int) -> dict[int, PersistentSet]:
    """For a rank, which a file that is gone or damaged must not stop."""
    try:
        sets: dict[int, PersistentSet] = _decode((folder / f"persistent-{attempt}").read_bytes())
    except (OSError, *codec.DECODE_ERRORS):
        return {}
    return sets
