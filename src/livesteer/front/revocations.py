"""Makes a revocation hold wherever the run goes, whichever copy of its folder a gateway has.

1. `token revoke` tells every gateway. A gateway confirms only once the run's log and its own folder hold it.
2. A gateway refuses the tokens that its log names. So a successor, a moved run and a restored one refuse them too.
3. A gateway logs what only its folder holds, as when the token was revoked while the run was stopped.
4. Gateways also ask each other, since they go on answering queries while the log can't be read.
5. A gateway that starts also refuses those that the user's state folder names, in case nobody could be told.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from livesteer.front import tokens
from livesteer.log import witness
from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import link, secure, tree
from livesteer.wire.neighbour import Neighbour

if TYPE_CHECKING:
    from livesteer.log import CommandLog

SILENCE_S = 3.0
SWAP_S = 1.0  # between a gateway's calls on each of the others

_answers = msgspec.msgpack.Decoder(tree.Revoked | tree.Denied)


def swap(cluster: Cluster, index: int, revoked: tree.Revoked) -> tree.Revoked:
    """Tell a gateway of revoked tokens. Returns all that it has stored, or raises OSError."""
    told = [tree.Call(), revoked]
    answer = link.exchange(cluster.gateways[index].tree, told, _answers, SILENCE_S, secure.run_keys(cluster))
    if isinstance(answer, tree.Denied):
        raise OSError(answer.reason)
    return answer


class Revocations:
    """A gateway's end. What it hears holds at once, and is then stored, on a thread since the folder may hang."""

    def __init__(self, folder: Path, cluster: Cluster, keyring: tokens.Keyring, log: CommandLog) -> None:
        self._folder, self._cluster, self._keyring, self._log = folder, cluster, keyring, log
        keyring.logged = lambda: log.revoked
        self._disk = DiskThread()

    async def answer(self, caller: link.Link, told: tree.Revoked) -> None:
        """A name is only looked up. The message may have waited so long that its user has a new token."""
        try:
            self._keyring.ban(told.digests)
            async with asyncio.timeout(SILENCE_S / 2):
                await self._log.revoke(frozenset(told.digests))
                named = await self._disk.run(partial(tokens.named, self._folder, told.who)) if told.who else []
            caller.send(tree.Revoked(await self._take(told.digests), named={it.digest: it.user for it in named}))
        except (OSError, SteeringError) as error:
            caller.send(tree.Denied(str(error) or "its log or its folder doesn't answer", final=False))

    async def keep_up(self, own: int, spawn: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        """Learn from the other gateways what was revoked while this one was down and, later, while it is cut off."""
        with suppress(OSError):
            async with asyncio.timeout(SILENCE_S / 2):
                await self._take(await self._disk.run(self._witnessed))
        spawn(self._match_log())
        first_tries = {index: asyncio.Event() for index in range(len(self._cluster.gateways)) if index != own}
        for index, tried in first_tries.items():
            spawn(self._follow(index, tried))
        with suppress(TimeoutError):
            async with asyncio.timeout(self._cluster.silence_s):
                for tried in first_tries.values():
                    await tried.wait()

    def _witnessed(self) -> list[str]:
        return witness.revoked_among([it.digest for it in tokens.permits(self._folder)])

    async def _match_log(self) -> None:
        """Gives the folder and the log what each lacks, at the start and whenever the log gains a revocation."""
        matched = None
        while True:
            if matched != (logged := self._log.revoked):
                with suppress(OSError, SteeringError):
                    await self._log.revoke(frozenset(await self._take(list(logged))))
                    matched = logged
            await asyncio.sleep(SWAP_S)

    async def _follow(self, index: int, tried: asyncio.Event) -> None:
        with closing(Neighbour(self._cluster, index, _answers, SILENCE_S)) as other:
            while True:
                with suppress(OSError, SteeringError):
                    answer = await other.ask(tree.Revoked([]))
                    if isinstance(answer, tree.Revoked) and answer.digests:
                        await self._take(answer.digests)
                tried.set()
                await asyncio.sleep(SWAP_S)

    async def _take(self, digests: list[str]) -> list[str]:
        self._keyring.ban(digests)
        async with asyncio.timeout(SILENCE_S / 2):
            return await self._disk.run(partial(tokens.revoke_digests, self._folder, digests))
