"""The helpers that tests/frames/test_frames.py shares with other tests."""

import errno


def full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")
