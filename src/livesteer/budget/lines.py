"""Where requests wait until there is room for them. Users take turns, and so do each user's connections,
beginning with the one that has lately had least work done.

A burst is only delayed. But waiting doesn't help a backlog that goes on growing, so that loses its oldest requests.
While it does, a connection may queue only as many as it has lately been served in time, and the rest are refused on
arrival, since queueing a query costs the gateway half as much as answering it. A connection that has had far less than
its user's others is not the cause of their backlog, and is spared both. Where most connections come only once, as
those of scripts do, they count as one for that.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Hashable
from enum import Enum, auto
from heapq import heapify, heappop, heappush
from itertools import count
from statistics import median_high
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
_MODEST = 1 / 4  # of what the middle one of its user's waiting connections has had and asks for
_GROUP_MAX = 64  # So many newcomers at once are no crowd, if one other connection has most of their user's work.
_MOSTLY_NEW = 0.8  # of a user's waiting connections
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
    """How much work each has lately had done. A count is kept as the time at which it will have faded to 1.

    So counts can be compared without being brought up to date.
    """

    def __init__(self) -> None:
        self._swept_at = -math.inf

    def __missing__(self, connection: Hashable) -> float:
        return -math.inf

    def read(self, connection: Hashable, now: float) -> float:
        return math.exp((self[connection] - now) / _RECENT_S)

    def note(self, connection: Hashable, work: float, now: float) -> None:
        self[connection] = now + _RECENT_S * math.log(work + self.read(connection, now))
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
        self.new: set[Hashable] = set()  # connections that are waiting for the first time
        self.limited_until: dict[Hashable, float] = {}  # by connection, or None for all
        self.modest: set[Hashable] = set()  # connections

    def is_limited(self, connection: Hashable, now: float) -> bool:
        return any([now <= self.limited_until.get(it, -math.inf) for it in (connection, None)])


class Lines(Generic[_Item]):
    """`work_of` gives an item's weight, which is about 1 for the lightest.

    `runaway_beside` gives the one connection that has taken most of the room for which an item waits, or else None.
    """

    def __init__(
        self,
        work_of: Callable[[_Item], float] = lambda _: 1.0,
        runaway_beside: Callable[[_Item], Hashable] = lambda _: None,
    ) -> None:
        self._work_of, self._runaway_beside = work_of, runaway_beside
        self.size = 0
        self.count = 0  # of lines
        self._users: dict[Hashable, _User[_Item]] = {}
        self._turns, self._users_turns = _Turns(), _Turns()
        self._new_turns = _Turns()  # by user, of their new connections
        self._latest = _Latest()  # users
        self._excess = 0  # of those that have come over those that have been served
        self._excesses: deque[tuple[float, int]] = deque()  # lately
        self._slack_s = 0.0

    def line(self, user: Hashable, connection: Hashable) -> Line[_Item] | None:
        return self._users[user].lines.get(connection) if user in self._users else None

    def size_of(self, user: Hashable) -> int:
        return sum(map(len, self._users[user].lines.values())) if user in self._users else 0

    def note_new(self, user: Hashable, connection: Hashable) -> None:
        """Call it after `put`, for a connection that has never waited before."""
        if self.line(user, connection):
            self._users[user].new.add(connection)

    def is_modest(self, user: Hashable, connection: Hashable) -> bool:
        return user in self._users and connection in self._users[user].modest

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
        if connection in own.modest and len(line) < BACKLOG:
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
        users_had, ties = self._users_turns, count()
        turns = [(users_had[it], next(ties), it, self._in_turn(own)) for it, own in self._users.items()]
        heapify(turns)
        while turns:
            _, _, user, connections = heappop(turns)
            own = self._users[user]
            while connections:
                connection = connections.popleft()
                if (answer := offer(user, item := own.lines[connection][0][1])) is Turn.ALL_WAIT:
                    break
                if answer is Turn.GO:
                    own.served.add(1, now)
                    self._excess -= not own.patient
                    self._turns.note(connection, work := self._work_of(item), now)
                    users_had.note(user, work, now)
                    if connection in own.new:
                        self._new_turns.note(user, work, now)
                    self._take(user, connection)
                    if connection in own.lines:
                        connections.append(connection)
                    if connections:
                        heappush(turns, (users_had[user], next(ties), user, connections))
                    break

    def shed(self, now: float, since: float, slack_s: float) -> list[_Item]:
        """Take out what a growing backlog loses. Call it several times in PATIENCE_S.

        Once it has lost some, it goes on doing so until its waits are short. Until then waits count from `since` at
        the earliest. They may be `slack_s` longer, if room comes only that often.
        """
        self._slack_s = slack_s
        pressing = {user: own for user, own in self._users.items() if not own.patient}
        backlog = sum(map(self.size_of, pressing))
        is_growing = self._is_growing(now) and backlog > BACKLOG
        shed = []
        for user, own in pressing.items():
            if backlog <= BACKLOG and not own.limited_until:
                continue
            crowd_at = max(own.latest.crowd_at, self._latest.crowd_at)
            own.limited_until = {key: until for key, until in own.limited_until.items() if until >= now}
            own.modest = self._find_modest(user, own, now)
            for connection, line in list(own.lines.items()):
                own_at = own.latest.get(connection, line[-1][0])
                before = max(max(own_at, crowd_at) - PATIENCE_S, now - PATIENCE_S_MAX) - slack_s
                if line[0][0] < before and ((is_growing and since < before) or own.is_limited(connection, now)):
                    if connection in own.modest:
                        continue
                    if backlog > BACKLOG:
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

    def _find_modest(self, user: Hashable, own: _User[_Item], now: float) -> set[Hashable]:
        had, work_of = self._turns.read, self._work_of
        works = {it: had(it, now) + len(line) * work_of(line[0][1]) for it, line in own.lines.items()}
        most = _MODEST * median_high(ordered := sorted(works.values()))
        modest = {it for it, work in works.items() if work < most}
        if len(works) <= _GROUP_MAX:  # They may outnumber a runaway, which may be pausing or in another line.
            firsts = {it: line[0][1] for it, line in own.lines.items() if len(line) == 1 and it not in self._turns}
            if firsts and self._runaway_beside(next(iter(firsts.values()))) not in (None, *works):
                modest |= firsts.keys()
            elif 2 * ordered[-1] > sum(ordered):
                modest |= {it for it in firsts if works[it] < _MODEST * ordered[-1]}
        if len(own.new) >= _MOSTLY_NEW * len(works):
            most = _MODEST * self._new_turns.read(user, now)
            modest |= {it for it in works.keys() - own.new if works[it] < most and len(own.lines[it]) < _CROWD}
        return modest

    def _in_turn(self, own: _User[_Item]) -> deque[Hashable]:
        connections = sorted(own.lines, key=self._turns.__getitem__)
        if own.modest:
            connections.sort(key=own.modest.__contains__, reverse=True)
        return deque(connections)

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
            self._users[user].new.discard(connection)
            if not lines:
                del self._users[user]
        return item
