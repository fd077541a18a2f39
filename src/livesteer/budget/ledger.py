"""Shares something out between users, and between each user's connections, by one rule:

    a connection may take more while what it holds + what its user holds + what everybody holds < the depth.

So one connection alone gets a third of the depth, and one user half, however many connections that user opens. Several
greedy users get equal parts, and a part is always left for whoever holds little.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterator
from operator import itemgetter
from typing import TypeVar

_Key = TypeVar("_Key")
_NOTHING = 1e-9
_NEW = object()


class Ledger:
    """Only those who hold something have an entry."""

    def __init__(self, depth: float) -> None:
        self.depth = depth
        self.total = 0.0
        self.users: dict[Hashable, float] = {}
        self._connections: dict[Hashable, dict[Hashable, float]] = {}  # by user

    def room(self, user: Hashable, connection: Hashable = _NEW) -> float:
        """The connection may take more if this is above 0. With no connection, it is the room of a new one."""
        if user not in self.users:
            return self.depth - self.total
        return self.depth - self.total - self.users[user] - self._connections[user].get(connection, 0.0)

    def held(self, user: Hashable, connection: Hashable) -> float:
        return self._connections[user].get(connection, 0.0) if user in self.users else 0.0

    def main_holder(self, user: Hashable) -> Hashable:
        """The connection that holds over half of what its user does, or else None."""
        return next((it for it, held in self._connections.get(user, {}).items() if 2 * held > self.users[user]), None)

    def add(self, user: Hashable, connection: Hashable, amount: float) -> None:
        """A negative amount gives back at most what the connection holds."""
        connections = self._connections.setdefault(user, {})
        before = connections.pop(connection, 0.0)
        if (after := before + amount) > _NOTHING:
            connections[connection] = after
        else:
            after = 0.0
        if connections:
            self.users[user] = self.users.get(user, 0.0) + after - before
        else:
            del self._connections[user]
            self.users.pop(user, None)
        self.total = self.total + after - before if self.users else 0.0

    def pay(self, amount: float) -> float:
        """Take `amount` off, in equal parts for each user and then for each connection. Returns what is left of it."""
        if amount >= self.total:
            left = amount - self.total
            self.total = 0.0
            self.users.clear()
            self._connections.clear()
            return left
        for user, users_part in _equal_parts(self.users, amount):
            for connection, part in _equal_parts(self._connections[user], users_part):
                self.add(user, connection, -part)
        return 0.0


def _equal_parts(held: dict[_Key, float], amount: float) -> Iterator[tuple[_Key, float]]:
    """Those who hold less than an equal part leave the rest of it to the others."""
    ordered = sorted(held.items(), key=itemgetter(1))
    for place, (key, most) in enumerate(ordered):
        part = min(most, amount / (len(ordered) - place))
        amount -= part
        yield key, part
