"""Reads a run that has ended from its files, with a gateway's own readers and no process."""

from livesteer.ended.calls import Ended, open, open_async

__all__ = ["Ended", "open", "open_async"]
