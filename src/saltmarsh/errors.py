"""The errors that end a run with a message instead of a traceback."""


class SaltmarshError(Exception):
    """The run can't start or can't go on; the message says why."""


class PeerLost(SaltmarshError):
    """Another rank ended first. Its own error, or its death, is the cause."""
