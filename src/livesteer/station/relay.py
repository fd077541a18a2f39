"""Carries gateways' questions to a cell's agents, and their merged answers back.

A question's parts go up together when the last is in. If that takes long, what has come goes ahead, since it may
prove the answer whole without the node that is slow; the rest follows as it comes. Once a node is known to be quiet,
later questions don't wait for it at all.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec import Raw

from livesteer.model import bits
from livesteer.model.view import VIEW_ERRORS, blame, load_view
from livesteer.tree.children import Child
from livesteer.tree.credit import Credit
from livesteer.tree.fanout import Fanout
from livesteer.tree.tally import Tally
from livesteer.wire import codec, tree
from livesteer.wire.link import Link
from livesteer.wire.tree import More

UNMERGED_MAX = 4  # so few partials cost the gateway less to merge than they would cost here to decode and encode
_LINGER_S = 0.08


class Errand:
    __slots__ = ("area_sent", "asked_at", "gateway", "id", "ranks_sent", "stranded")

    def __init__(self, gateway: Link, id: int, asked_at: float) -> None:
        self.gateway, self.id, self.asked_at = gateway, id, asked_at
        self.ranks_sent = self.area_sent = 0
        self.stranded = False  # the gateway has been told so


class Relay:
    """`before_parts` is called before any go up."""

    def __init__(self, fanout: Fanout, before_parts: Callable[[], None]) -> None:
        self._fanout, self._before_parts = fanout, before_parts
        self._loop = asyncio.get_running_loop()
        self._errands: dict[Tally, Errand] = {}
        self._outbox: dict[Link, list[tree.Part]] = {}
        self._resume_at = 0.0
        self._credit = Credit(self._loop.time)
        self._lingering = False

    def ask(self, gateway: Link, asks: list[tree.Ask]) -> None:
        now = self._loop.time()
        for ask in asks:
            errand = Errand(gateway, ask.id, now)
            tally = self._fanout.ask(ask, partial(self._news, errand))
            self._errands[tally] = errand
            self._news(errand, tally)
        self._keep_lingering()

    def take(self, child: Child, message: tree.Parts) -> None:
        if message.pause_s:
            self._resume_at = max(self._resume_at, self._loop.time() + message.pause_s)
        self._credit.note(message.saved_s)
        self._fanout.take(child, message)

    def _news(self, errand: Errand, tally: Tally) -> None:
        if tally.more != More.EXPECTED or (tally.stranded and not errand.stranded):
            self._send(errand, tally)

    def _send(self, errand: Errand, tally: Tally) -> None:
        partials, tally.partials = tally.partials, []
        if len(partials) > UNMERGED_MAX and not tally.error:
            try:
                merged = load_view(tally.ask.view).merge(
                    list(map(codec.decode, partials)), codec.decode(tally.ask.args)
                )
                partials = [Raw(codec.encode(merged))]
            except VIEW_ERRORS as error:
                tally.error = blame("the view's merge raised", error)
        more = tally.more
        errand.stranded = more == More.EXPECTED and tally.stranded
        part = tree.Part(
            errand.id,
            bits.pack(tally.ranks & ~errand.ranks_sent),
            [] if tally.error else partials,
            tally.area - errand.area_sent,
            tally.found,
            more,
            tally.lost,
            tally.error,
            tally.cost_s,
            errand.stranded,
        )
        errand.ranks_sent, errand.area_sent = tally.ranks, tally.area
        if more == More.NOTHING:
            self._fanout.close(tally)
            self._errands.pop(tally, None)
        if not self._outbox:
            self._loop.call_soon(self._flush)
        self._outbox.setdefault(errand.gateway, []).append(part)

    def _flush(self) -> None:
        self._before_parts()
        outbox, self._outbox = self._outbox, {}
        pause_s = max(self._resume_at - self._loop.time(), 0.0)
        for gateway, parts in outbox.items():
            first = size = 0
            for end, part in enumerate(parts, 1):
                size += sum(map(len, part.partials))
                if size > 1 << 20 or end == len(parts):
                    gateway.send(tree.Parts(parts[first:end], pause_s, saved_s=self._credit.saved_s))
                    first, size = end, 0

    def _keep_lingering(self) -> None:
        if self._errands and not self._lingering:
            self._lingering = True
            self._loop.call_later(_LINGER_S / 2, self._linger)

    def _linger(self) -> None:
        self._lingering = False
        self._fanout.expire()
        overdue = self._loop.time() - _LINGER_S
        for tally, errand in list(self._errands.items()):
            if errand.asked_at > overdue:
                break
            if errand.asked_at < overdue - 3 * tally.ask.cost_s:
                tally.suspect(overdue)
            if tally.ranks != errand.ranks_sent or (tally.expected and tally.stranded and not errand.stranded):
                self._send(errand, tally)
        self._keep_lingering()
