"""How a client follows gateways that move to other hosts.

Only an address that the client was given is followed. So one that knows a single gateway, or a forwarded port, stays
with that.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Thread

from livesteer.client.places import Place, load_connection, locate
from livesteer.model.errors import SteeringError
from livesteer.wire import api, secure

_READ_EVERY_S = 0.5


def after_moves(places: list[Place], moves: api.Moves) -> list[Place]:
    """Those that stay are the same objects. A token is never sent to a new host unless that must prove itself."""
    found = {place.address: place for place in places}
    for place in places:
        if type(place.keys) is not secure.Keys:
            address = moves.moved.get(place.address, place.address)
            if address != place.address:
                del found[place.address]
            for heir in (address, *moves.heirs.get(address, ())):
                found.setdefault(heir, Place(heir, place.keys))
    return list(found.values())


class FileWatch:
    """Reads the client's connection file again while no gateway answers, since the run may have moved."""

    def __init__(self, path: Path, token: str, ca: str | os.PathLike[str] | None) -> None:
        self._path = path.absolute()
        self._token = token
        self._ca = ca
        self._loop = asyncio.get_running_loop()
        self._reader: Thread | None = None
        self._due_at = self._loop.time() + _READ_EVERY_S

    def look(self, run_id: str, take: Callable[[list[Place]], None]) -> None:
        """On a thread, since the folder may hang."""

        def read() -> None:
            with suppress(SteeringError, OSError, RuntimeError):  # The last is from a loop that has closed.
                if load_connection(self._path).run == run_id:
                    self._loop.call_soon_threadsafe(take, locate(self._path, self._token, self._ca)[0])

        if self._loop.time() >= self._due_at and not (self._reader and self._reader.is_alive()):
            self._due_at = self._loop.time() + _READ_EVERY_S
            self._reader = Thread(target=read, name="connection file", daemon=True)
            self._reader.start()
