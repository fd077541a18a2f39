"""Bounds the time that queries with long arguments, such as detailed polygons, take from a gateway's loop.

A query must be planned before `admission` can weigh it, and one such plan may take tens of milliseconds. So:

1. A built-in view's plan is kept, and a subscription or a repeated query pays for it once.
2. Making them takes at most a share of the loop's time, for each user and for all together. Beyond that, a query waits
   between two of its questions, and is refused at its deadline.

Ordinary queries don't come here.
"""

from __future__ import annotations

import time
from collections import OrderedDict
from collections.abc import Hashable
from typing import Any

from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, View
from livesteer.wire import codec

_USER_SHARE, _ALL_SHARE = 0.3, 0.5
_SAVED_S = 0.1  # Time in which nothing was planned counts up to this.
_KEPT_BYTES_MAX = 8 << 20  # of the arguments. Their plans are a few times as large.
_ALL = object()


class NotReady(Exception):
    """The plan can't be had yet: a view is making it in a thread, or its user must wait for `wait_s`."""

    def __init__(self, wait_s: float = 0.0) -> None:
        self.wait_s = wait_s


class Planner:
    def __init__(self) -> None:
        self._kept: OrderedDict[bytes, tuple[ObjectSpec, Plan]] = OrderedDict()  # The least recently used is first.
        self._kept_bytes = 0
        self._paid_at: dict[Hashable, float] = {}  # by user: when the plans so far will have been within the share

    def check_turn(self, user: str) -> None:
        """Raises NotReady unless a plan may be made for this user now."""
        now = time.monotonic()
        if (wait_s := max(self._paid_at.get(user, now), self._paid_at.get(_ALL, now)) - now) > 0:
            raise NotReady(wait_s)

    def plan(self, user: str, spec: ObjectSpec, path: str, view: View, args: dict[str, Any], nodes: int) -> Plan:
        """Raises NotReady, or whatever the view does. A simulation's own view is only charged, and never waits here."""
        if not view.in_ranks or view.plans_slowly:  # The latter keeps its own plans.
            return self._make(user, spec, view, args, nodes)
        key = codec.encode((spec.name, path, args))
        if (kept := self._kept.get(key)) and kept[0] is spec:
            self._kept.move_to_end(key)
            return kept[1]
        self.check_turn(user)
        plan = self._make(user, spec, view, args, nodes)
        self._kept[key] = spec, plan
        self._kept_bytes += 0 if kept else len(key)
        while self._kept_bytes > _KEPT_BYTES_MAX:
            self._kept_bytes -= len(self._kept.popitem(last=False)[0])
        return plan

    def _make(self, user: str, spec: ObjectSpec, view: View, args: dict[str, Any], nodes: int) -> Plan:
        now, began = time.monotonic(), time.thread_time()
        try:
            return view.plan(spec, args, nodes)
        finally:
            spent_s, earliest = time.thread_time() - began, now - _SAVED_S
            self._paid_at = {payer: at for payer, at in self._paid_at.items() if at > earliest}
            for payer, share in ((user, _USER_SHARE), (_ALL, _ALL_SHARE)):
                self._paid_at[payer] = self._paid_at.get(payer, earliest) + spent_s / share
