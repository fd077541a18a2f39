"""Sends questions to children and collects their parts. Stations and gateways both use it.

Asking a child is always right. One is skipped only on its own summary of the very frame in question, and its
ranks then count as ruled out. Questions that arrive together leave together, in one message a link.

A child that is short of budget asks for rests between batches. A query's later rounds would each wait for a whole
rest, so they cut it short, and the rests that follow are a little longer to make up for that.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from livesteer.model import bits
from livesteer.tree.children import Child, Children
from livesteer.tree.tally import Tally
from livesteer.wire import tree

OPEN_MAX = 16384
_OWED_RESTS_MAX, _STRETCH = 2, 0.25


class Fanout:
    def __init__(self, children: Children) -> None:
        self.open: dict[int, Tally] = {}
        self.asked = self.skipped = 0
        self._children = children
        self._loop = asyncio.get_running_loop()
        self._batches: dict[Child, list[tree.Ask]] = {}
        self._last_id = 0
        self._flushing = False
        self._wake_at = 0.0

    def ask(self, ask: tree.Ask, on_news: Callable[[Tally], None]) -> Tally:
        """Give `ask` an id and send it. `on_news` is called as parts come in, but never from here."""
        if len(self.open) >= OPEN_MAX:
            self._give_up(next(iter(self.open.values())))
        self._last_id += 1
        ask.id = self._last_id
        tally = self.open[ask.id] = Tally(ask, self._loop.time() + ask.timeout_s, on_news)
        if ask.attempt != self._children.attempt:
            return tally
        wanted = None if ask.cover is None else bits.unpack(ask.cover)
        for child in self._children.current:
            holding = child.holdings.get(ask.serial)
            if holding and not child.ranks & ~holding.ranks:
                cover = holding.covers.get(ask.key)
                if cover is None or (wanted is not None and not cover & wanted):
                    # A node that has changed station may be in two summaries; it has nothing to add to either.
                    tally.ranks |= holding.ranks
                    tally.found |= cover is not None
                    self.skipped += 1
                    continue
            (tally.expected if child.heard else tally.late).add(child)
            if ask.urgent:
                self._wake(child)
            if not self._flushing:
                self._flushing = True
                self._loop.call_soon(self._flush)
            self._batches.setdefault(child, []).append(ask)
            self.asked += 1
        return tally

    @property
    def all_quiet(self) -> bool:
        """Then the fault may well be this machine's own link, and there is no other child to keep busy."""
        return all(child.quiet or not child.heard for child in self._children.current)

    def close(self, tally: Tally) -> None:
        self.open.pop(tally.ask.id, None)

    def take(self, child: Child, message: tree.Parts) -> None:
        child.quiet, child.answered_at = False, self._loop.time()
        owed_s = min(child.rest_owed_s, _OWED_RESTS_MAX * message.rest_s)
        repaid_s = min(owed_s, _STRETCH * message.rest_s)
        child.rested_at, child.rest_owed_s = child.answered_at + message.rest_s + repaid_s, owed_s - repaid_s
        for part in message.parts:
            tally = self.open.get(part.id)
            if tally and (child in tally.expected or child in tally.late):
                tally.add(child, part)
                tally.on_news(tally)

    def child_changed(self, child: Child) -> None:
        """Stop waiting for a child that has gone, and stop expecting one that is silent or hears none of its nodes."""
        gone = child.link.closed
        if not gone and child.heard:
            return
        for tally in list(self.open.values()):
            if child in tally.expected or (gone and child in tally.late):
                tally.expected.discard(child)
                (tally.late.discard if gone else tally.late.add)(child)
                tally.on_news(tally)

    def expire(self) -> None:
        now = self._loop.time()
        for tally in [tally for tally in self.open.values() if tally.expires_at < now]:
            self._give_up(tally)

    def _wake(self, child: Child) -> None:
        if child.rested_at > (now := self._loop.time()):
            child.rested_at, child.rest_owed_s = now, child.rest_owed_s + child.rested_at - now

    def _give_up(self, tally: Tally) -> None:
        self.close(tally)
        tally.expected.clear()
        tally.late.clear()
        tally.on_news(tally)

    def _flush(self) -> None:
        self._flushing = False
        now = self._loop.time() + 0.001
        for child in [child for child in self._batches if child.rested_at <= now]:
            child.link.send(tree.Asks(self._batches.pop(child)))
        if self._batches:
            wake_at = min(child.rested_at for child in self._batches)
            if not now < self._wake_at <= wake_at:
                self._wake_at = wake_at
                self._loop.call_at(wake_at, self._flush)
