"""The client for asyncio: the same interface as `livesteer.connect`, awaited, and with commands pipelined."""

from importlib import import_module
from typing import Any

from livesteer.client.aio import Object, Run, Subscription, connect
from livesteer.client.reply import Reply
from livesteer.client.ticket import Ticket
from livesteer.model.extras import require_full_install

__all__ = ["Object", "Reply", "Run", "Subscription", "Ticket", "connect"]


def __getattr__(name: str) -> Any:
    """`open` loads a gateway's readers, which a connection has no use for."""
    if name != "open":
        raise AttributeError(f"module 'livesteer.aio' has no attribute {name!r}")
    require_full_install()
    return import_module("livesteer.ended").open_async
