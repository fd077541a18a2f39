"""The station's shell: it speaks for its cell to every gateway, with one roster and one summary a frame."""

from __future__ import annotations

import asyncio
from collections import Counter
from functools import partial
from typing import Any

from msgspec.structs import replace

from livesteer.model import bits
from livesteer.model.catalogue import Catalogue
from livesteer.model.cluster import Cluster
from livesteer.model.release import OURS
from livesteer.station.feed import Feed
from livesteer.station.relay import Relay
from livesteer.tree import topology
from livesteer.tree.children import Child, Children, total_areas
from livesteer.tree.outcomes import ReceiptRelay
from livesteer.tree.step_batcher import StepBatcher
from livesteer.tree.uplink import Uplink
from livesteer.wire import tree
from livesteer.wire.link import Link
from livesteer.wire.receipts import Receipts, Rewind

_CELL_S = 0.5  # A table of the cell's timings is sent this often.


class Station:
    """The process that passes requests down to one cell's agents, and merges their answers for the gateways."""

    def __init__(self, cluster: Cluster, index: int, listen: str | None = None) -> None:
        self._cluster = cluster
        self._index = index
        self._listen = listen
        self._children = Children(cluster, self, partial(topology.answer, cluster), self._orphaned, self._above_s)
        self._receipts = ReceiptRelay(self._children, self._tell)
        self._settings: tree.Settings | None = None
        self._roster = tree.Roster(0, 0, [], Catalogue())
        self._vitals = tree.Vitals()
        self._reported = 0
        self._roster_due_at = self._report_due_at = 0.0
        self._roster_stale = self._scheduled = False
        self._offers = tree.Offers([])
        self._uplinks: list[Uplink] = []
        self._cell_due_at = [0.0] * len(cluster.gateways)

    async def start(self) -> None:
        cluster = self._cluster
        self._loop = asyncio.get_running_loop()
        self._linked_at = self._loop.time() + cluster.silence_s
        step_batcher = self._step_batcher = StepBatcher(self._children, self._tell)
        self._feed = Feed(step_batcher.take_along)
        self._relay = Relay(self._children, step_batcher, self._speak_first, self._links)
        await self._children.listen(cluster.all_stations[self._index], self._listen)
        name = f"station{self._index}"
        hear = (self._opened, self._from_gateway, self._feed.forget)
        self._uplinks = [
            Uplink(cluster, name, [place.tree], *hear, striped=True, timings=partial(self._timings, number))
            for number, place in enumerate(cluster.gateways)
        ]
        cluster.followers.append(self._follow_gateways)

    def _follow_gateways(self) -> None:
        for uplink, place in zip(self._uplinks, self._cluster.gateways, strict=True):
            uplink.redirect([place.tree])

    async def close(self) -> None:
        for uplink in self._uplinks:
            uplink.close()
        self._children.close()
        self._relay.close()

    def in_use(self) -> bool:
        """Whether the simulation still needs it."""
        return self._children.ranks_at_work()

    @property
    def catalogue(self) -> Catalogue:
        """It is empty once every agent has gone."""
        return self._children.catalogue if self._children.by_name else Catalogue()

    def roster_changed(self, child: Child) -> None:
        if child.link.closed:
            self._feed.forget(child.link)
        elif self._settings and not child.roster.attempt:
            child.link.send(self._settings)
        self._roster_stale = True
        self._relay.child_changed(child)
        self._receipts.roster_changed()
        self.reported(child)

    def reported(self, child: Child) -> None:
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon(self._speak)

    def received(self, child: Child, message: Any) -> None:
        if type(message) is tree.Answers:
            self._relay.take(child, message)
        elif type(message) is tree.AnswersAgain:
            self._relay.pass_on(message)
        elif isinstance(message, tree.Want):
            self._feed.want(child.link, message.after)
        elif isinstance(message, Receipts):
            self._receipts.take(message)
        elif isinstance(message, tree.Lacking):
            self._tell(message)

    def _links(self) -> list[Link]:
        return [it.link for it in self._uplinks if it.link]

    def _orphaned(self) -> bool:
        """A gateway that restarts is back at once, and all agents shouldn't move for that."""
        if any(uplink.is_heard for uplink in self._uplinks):
            self._linked_at = self._loop.time()
        return self._loop.time() - self._linked_at > self._cluster.heartbeat_s

    def _above_s(self) -> float:
        """The least, since one slow gateway is no reason to leave this station."""
        return min([it.lag_s for it in self._uplinks if it.is_heard], default=0.0)

    def _timings(self, gateway: int, stamp: float) -> tree.Timings:
        children = self._children
        now = self._loop.time()
        if now < self._cell_due_at[gateway]:
            return tree.Timings(stamp)
        self._cell_due_at[gateway] = now + _CELL_S
        lags_s = [it.lag_s if it.is_heard else None for it in self._uplinks]
        parents = {f"gateway{at}": it.release for at, it in enumerate(self._uplinks)}
        others = {name: it for name, it in (children.releases() | parents).items() if it and it != OURS}
        cell = tree.Cell(children.held_s, lags_s, children.node_timings(), others)
        return tree.Timings(stamp, cell=cell)

    def _opened(self, link: Link) -> None:
        self._feed.add_source(link)
        if self._offers.offers or self._offers.holders:
            link.send(self._offers)
        link.send(self._roster)
        link.send(tree.Report(self._roster.attempt, self._summaries(0, self._reported), self._children.vitals()))

    def _from_gateway(self, link: Link, message: Any) -> None:
        if type(message) is tree.Batch:
            self._relay.ask(link, message)
        elif isinstance(message, tree.Repeat):
            self._relay.repeat(link, message)
        elif isinstance(message, tree.Stand | tree.Recall):
            self._relay.stand(link, message)
        elif isinstance(message, tree.Keep):
            for child in [it for it in self._children.current if it.heard][:2]:
                child.link.send(message)
        elif isinstance(message, tree.Read):
            for child in [it for it in self._children.current if it.heard]:
                self._step_batcher.take_along(child.link, message)
        elif isinstance(message, tree.Stored):
            self._step_batcher.pass_stored(message)
        elif isinstance(message, tree.Entries):
            self._feed.take(link, message)
        elif isinstance(message, Rewind):
            self._receipts.rewind(message)
        elif isinstance(message, tree.Settings) and message != self._settings:
            known = self._settings or message
            if message.attempt < known.attempt or message.budget_changes < known.budget_changes:
                return  # This gateway lags. Agents must know of an attempt before they get its entries.
            self._settings = message
            for child in self._children.by_name.values():
                child.link.send(message)

    def _speak_first(self) -> None:
        """A gateway that got answers without a node, before it heard of the loss, would give the node up at once."""
        if self._roster_stale:
            self._speak()

    def _speak(self) -> None:
        """Report a frame when all agents that can be heard have, or when a ballot has proved it."""
        self._scheduled = False
        children = self._children
        if self._roster_stale:
            self._send_roster()
        vitals = children.vitals()
        before = self._vitals
        heard = [child.newest for child in children.current if not child.silent]
        newest = max(min(heard, default=0), min(vitals.proved, max(heard, default=0)))
        summaries = self._summaries(self._reported, newest) if newest > self._reported else []
        self._reported = max(self._reported, newest)
        proof = vitals.proved > before.proved and vitals.proved >= max(heard, default=0)
        now = self._loop.time()
        if summaries or proof or vitals.news != before.news or (now > self._report_due_at and vitals != before):
            self._vitals = vitals
            self._report_due_at = now + self._cluster.heartbeat_s
            self._tell(tree.Report(children.attempt, summaries, vitals))

    def _send_roster(self) -> None:
        """In a long step every agent reports a stall. That is only for status, so such changes go up together."""
        children = self._children
        before = self._roster
        now = self._loop.time()
        roster = tree.Roster(children.attempt, children.size, children.members(), children.catalogue)
        urgent = _without_stalls(roster) != _without_stalls(before)
        self._roster_stale = False
        if (offers := tree.Offers(children.offers(), bits.pack(children.holders))) != self._offers:
            self._offers = offers
            self._tell(offers)
        if not urgent and now < self._roster_due_at - 0.002:
            return
        if urgent:
            self._reported = 0
        if roster != before:
            self._roster = roster
            self._roster_due_at = now + self._cluster.heartbeat_s
            self._loop.call_at(self._roster_due_at, self._send_roster_now)
            for uplink in self._uplinks:
                uplink.send_roster(roster)

    def _send_roster_now(self) -> None:
        self._roster_stale = True
        self._speak()

    def _summaries(self, after: int, last: int) -> list[tree.Summary]:
        summaries = []
        for serial in range(max(after + 1, last - 1), last + 1):
            holdings = [child.holdings[serial] for child in self._children.current if serial in child.holdings]
            holdings = [it for it in holdings if tree.is_one_step(it.mark, holdings[0].mark)]
            ranks = 0
            lasting = all([it.lasting for it in holdings])
            covers: dict[str, int] = {}
            counts: Counter[str] = Counter()
            areas = total_areas(holdings)
            for holding in holdings:
                ranks |= holding.ranks
                for key, cover in holding.covers.items():
                    covers[key] = covers.get(key, 0) | cover
                    counts[key] += holding.counts[key]
            if holdings:
                packed = {key: bits.pack(cover) for key, cover in covers.items()}
                facts = dict(counts), lasting, areas, sorted(set().union(*[it.lacking for it in holdings]))
                summaries.append(tree.Summary(holdings[0].mark, bits.pack(ranks), packed, *facts))
        return summaries

    def _tell(self, message: Any) -> None:
        for uplink in self._uplinks:
            uplink.send(message)


def _without_stalls(roster: tree.Roster) -> tree.Roster:
    members = [
        replace(it, stall="", stands_at=tree.NO_STEP, stalled_minutes=0) if it.stall else it for it in roster.members
    ]
    return replace(roster, members=members)
