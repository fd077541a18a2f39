"""The client for asyncio: the same interface as `livesteer.connect`, awaited, and with commands pipelined."""

from livesteer.client.aio import Object, Run, Subscription, connect
from livesteer.client.reply import Reply
from livesteer.client.ticket import Ticket

__all__ = ["Object", "Reply", "Run", "Subscription", "Ticket", "connect"]
