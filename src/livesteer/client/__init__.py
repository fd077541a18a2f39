"""The researcher's side: `connect` here blocks, and `livesteer.aio.connect` is the same for asyncio."""

from livesteer.client.blocking import Object, Run, Ticket, connect
from livesteer.client.reply import Reply

__all__ = ["Object", "Reply", "Run", "Ticket", "connect"]
