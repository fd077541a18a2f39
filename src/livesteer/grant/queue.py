"""A gateway's one queue of queries: bounded, and fair between users, then between each user's connections.

Whoever has had the least work done lately goes next. So a modest client never waits behind a runaway's backlog, and
when the queue is full it is the longest backlog that loses a place.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from typing import Generic, TypeVar

from livesteer.grant import constants

QUEUED_MAX, CALLER_QUEUED_MAX = 8192, 1024
_Item = TypeVar("_Item")


class Account(Generic[_Item]):
    """One connection's place in the queue. `used` is in the queue's own units, which shrink as time passes."""

    __slots__ = ("epoch", "items", "used", "user")

    def __init__(self, user: Hashable) -> None:
        self.user = user
        self.items: deque[_Item] = deque()
        self.used, self.epoch = 0.0, 0


class FairQueue(Generic[_Item]):
    """Usage fades by half every RECENT_S / 2. Accounts are brought up to date only when they are touched."""

    def __init__(self) -> None:
        self.size = 0
        self._waiting: dict[Account[_Item], None] = {}
        self._users: dict[Hashable, float] = {}
        self._total, self._epoch = 0.0, 0

    def advance(self, now: float) -> None:
        epoch = int(2 * now / constants.RECENT_S)
        if epoch != self._epoch:
            kept, self._epoch = math.ldexp(1.0, min(self._epoch - epoch, 0)), epoch
            self._total *= kept
            self._users = {user: used * kept for user, used in self._users.items() if used * kept > 1e-9}

    def is_full(self, account: Account[_Item]) -> bool:
        """Whether this caller's next item would be the one to lose its place."""
        count = len(account.items)
        return count >= CALLER_QUEUED_MAX or (self.size >= QUEUED_MAX and count >= len(self._longest().items) - 1)

    def put(self, account: Account[_Item], item: _Item) -> _Item | None:
        """Returns the item that lost its place to this one, if any."""
        account.items.append(item)
        self._waiting[account] = None
        self.size += 1
        return self._take(self._longest(), last=True) if self.size > QUEUED_MAX else None

    def is_heavy(self, account: Account[_Item]) -> bool:
        return self._used(account) > constants.HEAVY_SHARE * self._total

    def charge(self, account: Account[_Item], cost_s: float) -> None:
        account.used = self._used(account) + cost_s
        self._users[account.user] = self._users.get(account.user, 0.0) + cost_s
        self._total += cost_s

    def take(self, may_go: Callable[[Account[_Item], _Item], bool]) -> Iterator[_Item]:
        """Items in fair order, for the caller to `charge` as it gets them. One that may not go holds only its own."""
        candidates = list(self._waiting)
        while candidates:
            account = candidates[0] if len(candidates) == 1 else min(candidates, key=self._turn)
            if account.items and may_go(account, account.items[0]):
                yield self._take(account)
                if account.items:
                    continue
            candidates.remove(account)

    def remove(self, unwanted: Callable[[Account[_Item], _Item], bool]) -> list[_Item]:
        """Take out each caller's oldest items, for as long as they are unwanted."""
        removed = []
        for account in list(self._waiting):
            while account.items and unwanted(account, account.items[0]):
                removed.append(self._take(account))
        return removed

    def _take(self, account: Account[_Item], last: bool = False) -> _Item:
        item = account.items.pop() if last else account.items.popleft()
        self.size -= 1
        if not account.items:
            del self._waiting[account]
        return item

    def _longest(self) -> Account[_Item]:
        return max(self._waiting, key=lambda account: len(account.items))

    def _turn(self, account: Account[_Item]) -> tuple[float, float]:
        return self._users.get(account.user, 0.0), self._used(account)

    def _used(self, account: Account[_Item]) -> float:
        if account.epoch != self._epoch:
            account.used, account.epoch = math.ldexp(account.used, min(account.epoch - self._epoch, 0)), self._epoch
        return account.used
