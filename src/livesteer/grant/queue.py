"""A gateway's one queue of queries: bounded, and fair between users, then between each user's connections.

Whoever has had the least work done lately goes next. So a modest client never waits behind a runaway's backlog, and
when the queue is full it is the longest backlog that loses a place.

A burst is only delayed. Waiting would not help a backlog that goes on growing, so that loses its oldest queries. It may
be one caller's, or that of a crowd in which nobody has many. Queueing a query costs half as much as answering it, so
once many are being lost, their callers may for a while queue only as many as they have lately been served in time.
"""

from __future__ import annotations

import heapq
import math
from collections import deque
from collections.abc import Callable, Hashable
from enum import Enum, auto
from typing import Generic, TypeVar

from livesteer.grant import constants
from livesteer.grant.fading import Fading

QUEUED_MAX, CALLER_QUEUED_MAX = 8192, 1024
_CROWD = 64  # callers; fewer, with one query each, wait for as long as they have said that they would
_HEAVY_S_MIN = 2e-3  # of recent work: a few queries make nobody heavy, even on a run that nobody else is watching
_GROWTH_MIN = 3  # queries
_TREND_S = constants.BACKLOG_S / 2  # growth is judged over this long, and it is the wait in an overload that lasts
_MANY = 8  # queries that are shed at once; fewer cost too little to limit their callers for
_LIMITED_S, _RATE_S = 1.0, 0.5  # how long that limit lasts, and over how long a caller's service is averaged
_Item = TypeVar("_Item")


class Turn(Enum):
    GO = auto()
    SKIP = auto()  # this caller has to wait
    STOP_PRESSING = auto()  # and so do all who press
    STOP = auto()  # and so do all who come after it

    def holds(self, account: Account[_Item], now: float) -> bool:
        return self is Turn.STOP or (self is Turn.STOP_PRESSING and account.is_pressing(now))


class Account(Generic[_Item]):
    """One connection's place in the queue. `used` is in the queue's own units, which shrink as time passes."""

    __slots__ = (
        *("cut_at", "epoch", "items", "lost_at", "patient", "served", "turned_at", "used", "user"),
        *("served_at", "waited_at", "waits_since"),
    )

    def __init__(self, user: Hashable, patient: bool = False) -> None:
        self.user, self.patient = user, patient
        self.items: deque[tuple[float, _Item, float]] = deque()  # with when each was queued, and its likely cost
        self.used, self.epoch = 0.0, 0
        self.served = Fading(_RATE_S)  # from the queue
        self.served_at = self.turned_at = self.cut_at = self.lost_at = -math.inf
        self.waited_at = self.waits_since = -math.inf  # the last and the first time in a spell of waits

    def note_waiting(self, now: float) -> None:
        if now > self.waited_at + constants.RECENT_S:
            self.waits_since = now
        self.waited_at = now

    def is_pressing(self, now: float) -> bool:
        """Whether it has kept waiting, or passing callers who press and have had less, for longer than a burst may."""
        return self.waits_since + constants.QUEUED_S < self.waited_at > now - constants.RECENT_S

    def is_of_crowd(self, now: float) -> bool:
        """Whether it has no backlog of its own."""
        return len(self.items) <= constants.BACKLOG and now > self.cut_at + constants.BACKLOG_S and not self.patient


class FairQueue(Generic[_Item]):
    """Usage fades by half every RECENT_S / 2. Accounts are brought up to date only when they are touched."""

    def __init__(self) -> None:
        self.size = 0
        self.saver: _Item | None = None  # credit is being put by for it, so only its deadline ends its wait
        self._waiting: dict[Account[_Item], None] = {}
        self._users: dict[Hashable, float] = {}
        self._total, self._epoch = 0.0, 0
        self._served_at = self._in_turn_at = self._held_at = self._crowd_cut_at = self._shed_at = -math.inf
        self._slack_s = 0.0
        self._excess = 0  # of the crowd's queries that have come, over those that have been served
        self._excesses: deque[tuple[float, int]] = deque()  # lately

    @property
    def callers(self) -> int:
        return len(self._waiting)

    def advance(self, now: float) -> None:
        epoch = int(2 * now / constants.RECENT_S)
        if epoch != self._epoch:
            kept, self._epoch = math.ldexp(1.0, min(self._epoch - epoch, 0)), epoch
            self._total *= kept
            self._users = {user: used * kept for user, used in self._users.items() if used * kept > 1e-9}

    def turns_away(self, account: Account[_Item], now: float) -> bool:
        """Whether this caller's next item would only lose its place. If so, it counts as having come and been cut."""
        count = len(account.items)
        if count >= CALLER_QUEUED_MAX or (self.size >= QUEUED_MAX and (count + 1) * self.callers >= self.size):
            return True
        if now > account.lost_at + _LIMITED_S:
            return False
        if count <= account.served.read(now) / _RATE_S * (_TREND_S + self._slack_s):
            return False
        account.turned_at = now
        if account.is_of_crowd(now):
            self._excess += 1
        else:
            account.cut_at = now
        return True

    def put(self, account: Account[_Item], item: _Item, cost_s: float, now: float) -> _Item | None:
        """Returns the item that lost its place to this one, if any."""
        account.items.append((now, item, cost_s))
        self._waiting[account] = None
        self.size += 1
        self._excess += account.is_of_crowd(now)
        return self._take(self._longest(), -1) if self.size > QUEUED_MAX else None

    def is_heavy(self, account: Account[_Item]) -> bool:
        """Beside other users it is its user's work that counts, since each query may come on a new connection."""
        if account.patient:  # it has no user
            return self._used(account) > constants.HEAVY_SHARE * self._total
        used = self._users.get(account.user, 0.0) if len(self._users) > 1 else self._used(account)
        return used > _HEAVY_S_MIN and used > constants.HEAVY_SHARE * self._total

    def choose_saver(self, costly: Callable[[_Item], bool]) -> None:
        """Of the costly items that are next for callers who aren't heavy: the oldest of the user who has had least."""
        accounts = [it for it in self._waiting if not self.is_heavy(it) and costly(it.items[0][1])]
        first = min(accounts, key=lambda it: (self._users.get(it.user, 0.0), it.items[0][0]), default=None)
        self.saver = first.items[0][1] if first else None

    def charge(self, account: Account[_Item], cost_s: float) -> None:
        account.used = cost_s + (account.used if account.epoch == self._epoch else self._used(account))
        self._users[account.user] = self._users.get(account.user, 0.0) + cost_s
        self._total += cost_s

    def note_shared(self, account: Account[_Item], cost_s: float) -> None:
        """Work that has been charged to a caller came through this account, which belongs to no user."""
        account.used = self._used(account) + cost_s

    def serve(self, offer: Callable[[Account[_Item], _Item], Turn], now: float) -> Turn | None:
        """Offer items in fair order. `offer` is to `charge` for those that go. Returns what has stopped many."""
        self.advance(now)
        heaps: dict[Hashable, list[tuple[float, int, Account[_Item]]]] = {}
        for place, account in enumerate(self._waiting):
            heaps.setdefault(account.user, []).append((self._turn(account, now), place, account))
        for heap in heaps.values():
            heapq.heapify(heap)
        stopped, passing = None, False
        while heaps:
            heap = min(heaps.values(), key=lambda heap: self._users_turn(heap[0][2]))
            _, place, account = heapq.heappop(heap)
            turn = offer(account, account.items[0][1])
            if turn is Turn.STOP:
                return turn
            if turn is Turn.GO:
                self._served_at, self._excess = now, self._excess - account.is_of_crowd(now)
                account.served.add(1, now)
                account.served_at = now
                if passing:
                    account.note_waiting(now)
                else:
                    self._in_turn_at = now
                self._take(account)
                if account.items:
                    heapq.heappush(heap, (self._turn(account, now), place, account))
            if not heap:
                del heaps[account.user]
            if turn is Turn.STOP_PRESSING:
                kept = {user: [it for it in some if not it[2].is_pressing(now)] for user, some in heaps.items()}
                heaps, stopped = {user: sorted(some) for user, some in kept.items() if some}, turn
                passing = True
        return stopped

    def shed(self, now: float, since: float, slack_s: float, expired: Callable[[_Item], bool]) -> list[_Item]:
        """Take out the items that are to be refused. Call it several times in BACKLOG_S.

        Waits count from `since` at the earliest, and may be `slack_s` longer, if room comes only that often.
        """
        crowd_before, long_ago = self._watch_crowd(now, since, slack_s), now - constants.QUEUED_S - slack_s
        kept, self._slack_s = int(self.callers <= _CROWD), slack_s
        shed: list[_Item] = []
        losses: tuple[list[Account[_Item]], list[Account[_Item]]] = [], []  # one for each item: backlogs', the crowd's
        for account in list(self._waiting):
            items, count, of_crowd = account.items, len(shed), account.is_of_crowd(now)
            if items[0][0] < self._shed_at:
                account.note_waiting(now)
            limited = account.turned_at > now - _TREND_S - slack_s  # so its backlog can't be seen to grow
            if of_crowd:
                before = _cut_before(now, account.lost_at, since, slack_s) if limited else crowd_before
                if not self._is_owed(account, now) and self._cut(account, before, 0, shed):
                    self._crowd_cut_at = now
            elif not account.patient and (limited or items[-1][0] > now - _TREND_S - slack_s):
                before = _cut_before(now, account.cut_at, since, slack_s)
                if self._cut(account, before, 0, shed):
                    account.cut_at = now
            losses[of_crowd].extend([account] * (len(shed) - count))
            if account.patient:  # it is shared, so its deadlines are in no order
                shed += self.withdraw(account, expired)
            elif since < long_ago and self._cut(account, long_ago, kept, shed) and of_crowd:
                self._crowd_cut_at = now
            while account.items and expired(account.items[0][1]):
                shed.append(self._take(account))
        for account in [it for some in losses if len(some) >= _MANY for it in some]:
            account.lost_at = now
        self._shed_at = now
        return shed

    def withdraw(self, account: Account[_Item], chosen: Callable[[_Item], bool]) -> list[_Item]:
        """Take out some of an account's items, wherever they stand."""
        taken = [item for _, item, _ in account.items if chosen(item)]
        if taken:
            account.items = deque([it for it in account.items if not chosen(it[1])])
            self.size -= len(taken)
            if not account.items:
                del self._waiting[account]
        return taken

    def _cut(self, account: Account[_Item], before: float, kept: int, shed: list[_Item]) -> bool:
        count, items = len(shed), account.items
        first = int(bool(items) and items[0][1] is self.saver)
        while len(items) > max(kept, first) and items[first][0] < before:
            shed.append(self._take(account, first))
        return len(shed) > count

    def _watch_crowd(self, now: float, since: float, slack_s: float) -> float:
        """The time before which the crowd's queries are too old.

        While nobody is served, growth says nothing, unless the overload has already cost it some.
        Even then its newest queries must fill a batch, or the next burst would go half empty.
        """
        excesses = self._excesses
        excesses.append((now, self._excess))
        while len(excesses) > 1 and excesses[1][0] <= now - _TREND_S - slack_s:
            excesses.popleft()
        count = sum([len(it.items) for it in self._waiting if it.is_of_crowd(now)])
        lasting = self._excess > excesses[0][1] + constants.BACKLOG and now <= self._crowd_cut_at + constants.QUEUED_S
        if now > self._served_at + _TREND_S + slack_s and not lasting:
            self._held_at = now
        if count <= constants.BACKLOG or self._excess < excesses[0][1] + _GROWTH_MIN:
            return -math.inf
        return _cut_before(now, self._crowd_cut_at, max(since, self._held_at), slack_s)

    def _take(self, account: Account[_Item], at: int = 0) -> _Item:
        _, item, _ = account.items[at]
        del account.items[at]
        if item is self.saver:
            self.saver = None
        self.size -= 1
        if not account.items:
            del self._waiting[account]
        return item

    def _longest(self) -> Account[_Item]:
        return max(self._waiting, key=lambda account: len(account.items))

    def _is_owed(self, account: Account[_Item], now: float) -> bool:
        """Whether it is likely to be next, however long others must wait.

        No turns have been given without it since its query came, and it is new or its user has had under an even share.
        """
        if max(account.items[0][0], account.served_at) < self._in_turn_at:
            return False
        users = len(self._users) + (account.user not in self._users)
        behind = users > 1 and users * self._users.get(account.user, 0.0) < self._total
        return behind or not (account.used or account.is_pressing(now))

    def _users_turn(self, account: Account[_Item]) -> float:
        if account.patient:
            return math.inf if self.is_heavy(account) else 0.0
        return self._users.get(account.user, 0.0)

    def _turn(self, account: Account[_Item], now: float) -> float:
        """With half of the next cost, since dear queries would otherwise gain by the time that passes between turns.

        That fades too while a caller presses in vain, or new connections with cheaper queries would always go first.
        """
        unserved_s = now - max(account.served_at, account.waits_since) if account.is_pressing(now) else 0.0
        return self._used(account) + account.items[0][2] / 2 / (1 + unserved_s / constants.RECENT_S)

    def _used(self, account: Account[_Item]) -> float:
        if account.epoch != self._epoch:
            account.used, account.epoch = math.ldexp(account.used, min(account.epoch - self._epoch, 0)), self._epoch
        return account.used


def _cut_before(now: float, cut_at: float, since: float, slack_s: float) -> float:
    before = now - slack_s - (_TREND_S if now < cut_at + constants.QUEUED_S else constants.BACKLOG_S)
    return before if before > since else -math.inf
