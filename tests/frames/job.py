"""What a job is charged for a node's shared memory."""

from contextlib import suppress


def held_bytes(folder):
    total = 0
    for path in list(folder.iterdir()):
        with suppress(FileNotFoundError):
            total += 512 * path.lstat().st_blocks
    return total
