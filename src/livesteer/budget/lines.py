"""Where requests wait until there is room for them. Users take turns, and so do each user's connections,
beginning with the one that has lately had fewest.

A burst is only delayed. But waiting doesn't help a backlog that goes on growing, so that loses its oldest requests.
While it does, a connection may queue only as many as it has lately been served in time, and the rest are refused on
arrival, since queueing a query costs the gateway half as much as answering it.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Hashable
from enum import Enum, auto
from typing import Generic, TypeVar

from livesteer.budget.fading import Fading

WAITING_MAX, CONNECTION_WAITING_MAX = 8192, 1024
# No more than this many requests make a backlog.
BACKLOG = 16
# A backlog that is growing loses a request when more are still coming this long after it, from its own connection or
# from a crowd. It loses any that have waited for the second time.
PATIENCE_S, PATIENCE_S_MAX = 0.15, 2.0
_CROWD = 4  # connections of one user, or users
_TREND_S = 0.1  # Growth is judged over this long, and it is the wait in an overload that lasts.
_LIMITED_S = 0.5  # An overload is taken to last for this long after it has cost a request.
_RECENT_S = 5.0  # A connection's turns are forgotten by a factor of e in this long.
_Item = TypeVar("_Item")
Line = deque[tuple[float, _Item]]  # with when each was queued


class Turn(Enum):
    GO = auto()
    WAIT = auto()  # this connection has to wait
    ALL_WAIT = auto()  # and so do the user's others


class _Latest(dict[Hashable, float]):
    """When each of the last few has queued a request."""

    @property
    def crowd_at(self) -> float:
        return next(iter(self.values())) if len(self) == _CROWD else -math.inf

    def note(self, key: Hashable, now: float) -> None:
        if self.pop(key, None) is None and len(self) == _CROWD:
            del self[next(iter(self))]
        self[key] = now


class _Turns(dict[Hashable, float]):
    """How many turns each connection has lately had. A count is kept as the time at which it will have faded to 1.

    So counts can be compared without being brought up to date.
    """

    def __init__(self) -> None:
        self._swept_at = -math.inf

    def __missing__(self, connection: Hashable) -> float:
        return -math.inf

    def note(self, connection: Hashable, now: float) -> None:
        self[connection] = now + _RECENT_S * math.log1p(math.exp((self[connection] - now) / _RECENT_S))
        if now > self._swept_at + 1.0:
            self._swept_at = now
            for key in [key for key, faded_at in self.items() if faded_at < now - _RECENT_S]:
                del self[key]


class _User(Generic[_Item]):
    def __init__(self, patient: bool) -> None:
        self.patient = patient  # Only their deadlines end the waits.
        self.lines: dict[Hashable, Line[_Item]] = {}  # by connection
        self.served = Fading(2 * _TREND_S)
        self.latest = _Latest()  # connections
        self.limited_until: dict[Hashable, float] = {}  # by connection, or None for all

    def is_limited(self, connection: Hashable, now: float) -> bool:
        return any([now <= self.limited_until.get(it, -math.inf) for it in (connection, None)])


class Lines(Generic[_Item]):
    def __init__(self) -> None:
        self.size = 0
        self.count = 0  # of lines
        self._users: dict[Hashable, _User[_Item]] = {}  # the next in turn first
        self._turns = _Turns()
        self._latest = _Latest()  # users
        self._excess = 0  # of those that have come over those that have been served
        self._excesses: deque[tuple[float, int]] = deque()  # lately
        self._slack_s = 0.0

    def line(self, user: Hashable, connection: Hashable) -> Line[_Item] | None:
        return self._users[user].lines.get(connection) if user in self._users else None

    def size_of(self, user: Hashable) -> int:
        return sum(map(len, self._users[user].lines.values())) if user in self._users else 0

    def turns_away(self, user: Hashable, connection: Hashable, now: float) -> bool:
        """Whether one more from this connection would only lose its place. If so, it counts as having come."""
        if not (line := self.line(user, connection)):
            return False
        if len(line) >= CONNECTION_WAITING_MAX or (self.size >= WAITING_MAX and len(line) * self.count >= self.size):
            return True
        own = self._users[user]
        if not own.is_limited(connection, now):
            return False
        if len(line) * len(own.lines) < own.served.per_s(now) * (_TREND_S + self._slack_s):
            return False
        self._note_arrival(user, own, connection, now)
        own.limited_until[connection if connection in own.limited_until else None] = now + _LIMITED_S
        return True

    def put(self, user: Hashable, connection: Hashable, item: _Item, now: float, patient: bool = False) -> _Item | None:
        """Returns the item that has lost its place to this one, if any: the newest of the longest line."""
        own = self._users.get(user) or self._users.setdefault(user, _User(patient))
        self.count += connection not in own.lines
        own.lines.setdefault(connection, deque()).append((now, item))
        self.size += 1
        if not patient:
            self._note_arrival(user, own, connection, now)
        if self.size <= WAITING_MAX:
            return None
        user = max(self._users, key=self.size_of)
        lines = self._users[user].lines
        return self._take(user, max(lines, key=lambda it: len(lines[it])), -1)

    def serve(self, offer: Callable[[Hashable, _Item], Turn], now: float) -> None:
        """Offer the first of each line, with its user, in turns, until all that are left have to wait."""
        had = self._turns.__getitem__
        turns = deque([(user, own, deque(sorted(own.lines, key=had))) for user, own in self._users.items()])
        while turns:
            user, own, connections = turn = turns.popleft()
            while connections:
                connection = connections.popleft()
                if (answer := offer(user, own.lines[connection][0][1])) is Turn.ALL_WAIT:
                    break
                if answer is Turn.GO:
                    own.served.add(1, now)
                    self._excess -= not own.patient
                    self._users[user] = self._users.pop(user)
                    self._turns.note(connection, now)
                    self._take(user, connection)
                    if connection in own.lines:
                        connections.append(connection)
                    turns.append(turn)
                    break

    def shed(self, now: float, since: float, slack_s: float) -> list[_Item]:
        """Take out what a growing backlog loses. Call it several times in PATIENCE_S.

        Once it has lost some, it goes on doing so until its waits are short. Until then waits count from `since` at
        the earliest. They may be `slack_s` longer, if room comes only that often.
        """
        self._slack_s = slack_s
        pressing = {user: own for user, own in self._users.items() if not own.patient}
        backlog = sum(map(self.size_of, pressing))
        is_growing = self._is_growing(now)
        if backlog <= BACKLOG:
            return []
        shed = []
        for user, own in pressing.items():
            crowd_at = max(own.latest.crowd_at, self._latest.crowd_at)
            own.limited_until = {key: until for key, until in own.limited_until.items() if until >= now}
            for connection, line in list(own.lines.items()):
                own_at = own.latest.get(connection, line[-1][0])
                before = max(max(own_at, crowd_at) - PATIENCE_S, now - PATIENCE_S_MAX) - slack_s
                if line[0][0] < before and ((is_growing and since < before) or own.is_limited(connection, now)):
                    own.limited_until[None if crowd_at > now - PATIENCE_S else connection] = now + _LIMITED_S
                    while line and line[0][0] < before:
                        shed.append(self._take(user, connection))
        return shed

    def withdraw(self, chosen: Callable[[_Item], bool]) -> list[_Item]:
        """Take out these items, wherever they stand."""
        places = [
            (user, connection, place)
            for user, own in self._users.items()
            for connection, line in own.lines.items()
            for place, (_, item) in enumerate(line)
            if chosen(item)
        ]
        return [self._take(*it) for it in reversed(places)][::-1]

    def firsts(self) -> list[tuple[float, _Item]]:
        """The first of each line, with when it was queued."""
        return [line[0] for own in self._users.values() for line in own.lines.values()]

    def take_line(self, user: Hashable, connection: Hashable) -> list[_Item]:
        return [self._take(user, connection) for _ in range(len(self.line(user, connection) or ()))]

    def _note_arrival(self, user: Hashable, own: _User[_Item], connection: Hashable, now: float) -> None:
        self._excess += 1
        self._latest.note(user, now)
        own.latest.note(connection, now)

    def _is_growing(self, now: float) -> bool:
        excesses = self._excesses
        excesses.append((now, self._excess))
        while len(excesses) > 1 and excesses[1][0] <= now - _TREND_S - self._slack_s:
            excesses.popleft()
        return self._excess > excesses[0][1]

    def _take(self, user: Hashable, connection: Hashable, place: int = 0) -> _Item:
        lines = self._users[user].lines
        _, item = lines[connection][place]
        del lines[connection][place]
        self.size -= 1
        if not lines[connection]:
            self.count -= 1
            del lines[connection]
            if not lines:
                del self._users[user]
        return item
