"""A gateway's link to another, for questions that have one answer each. It is kept, since a handshake is expensive."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import Generic, TypeVar

import msgspec

from livesteer.model.cluster import Cluster
from livesteer.wire import secure, tree
from livesteer.wire.link import Link, dial

T = TypeVar("T")


class Neighbour(Generic[T]):
    def __init__(self, cluster: Cluster, index: int, decoder: msgspec.msgpack.Decoder[T], silence_s: float) -> None:
        self._cluster = cluster
        self._index = index
        self._decoder = decoder
        self._silence_s = silence_s
        self._link: Link | None = None
        self._address = ""
        self._answers: asyncio.Queue[T | None] = asyncio.Queue()

    async def ask(self, question: tree.Message) -> T:
        """One at a time. Any failure ends the link, so that a late answer is never taken for the next one."""
        try:
            link = await self._open()
            link.send(question)
            return await self._answer(link)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        if self._link:
            self._link.close()

    async def _open(self) -> Link:
        link, address = self._link, self._cluster.gateways[self._index].tree
        if not link or link.closed or address != self._address:
            self.close()
            self._answers, self._address = asyncio.Queue(), address
            hear, keys = self._answers.put_nowait, secure.tree_keys(self._cluster)
            async with asyncio.timeout(self._silence_s):
                link = await dial(address, self._decoder, lambda _, it: hear(it), lambda _: hear(None), keys)
            self._link = link
            link.send(tree.Call())
        return link

    async def _answer(self, link: Link) -> T:
        progress = None
        while progress != (progress := (link.received_bytes, link.transport.get_write_buffer_size())):
            with suppress(TimeoutError):
                async with asyncio.timeout(self._silence_s):
                    answer = await self._answers.get()
                if answer is None:
                    raise ConnectionResetError
                return answer
        raise TimeoutError
