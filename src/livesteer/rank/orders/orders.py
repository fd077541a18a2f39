"""A rank's work for the orders in force. All ranks hold the same orders, so they do it at the same steps."""

from __future__ import annotations

from typing import Any

from livesteer.model.orders import Orders
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.orders.duties import Duty, Mark, PiecesOf
from livesteer.rank.orders.recording import Recording
from livesteer.rank.orders.tracks import Tracks
from livesteer.tracks.shares import Shelf


class Duties:
    def __init__(
        self, orders: Orders, objects: Objects, comm: Communicator, saved: dict[str, bytes], shelf: Shelf | None
    ) -> None:
        self.busy: list[Duty] = []  # those that have orders to serve, the cheapest first
        self.looking = False  # whether any needs the objects at the next `publish`
        self._orders = orders
        self._objects = objects
        self._all = [
            Recording(orders, objects, comm, saved.get(Recording.name, b"")),
            Tracks(orders, objects, comm, saved.get(Tracks.name, b""), shelf),
        ]
        self._revision = 0
        self._step: int | None = None  # the last that was served
        self._last_saved: dict[str, bytes] | None = None  # once the run has ended
        self.follow()

    def __getitem__(self, name: str) -> Any:
        return next(it for it in self._all if it.name == name)

    def follow(self) -> None:
        """Call it when the orders may have changed."""
        if self._revision != self._orders.revision:
            self.busy = sorted([it for it in self._all if it.follow()], key=Duty.cost_us)
            self._revision = self._orders.revision
            self._objects.list_orders(self._orders)
            self.looking = any([it.looks() for it in self.busy])

    def serve(self, mark: Mark, pieces_of: PiecesOf, afforded: int, node: Node | None) -> bool:
        """The first `afforded` may look. A step that is published twice counts once. True if the agent has news."""
        if mark[0] == self._step:
            return False
        self._step = mark[0]
        news = [it.serve(mark, pieces_of if at < afforded else None, node) for at, it in enumerate(self.busy)]
        self._orders.published += 1
        self.follow()
        self.looking = any([it.looks() for it in self.busy])
        return any(news)

    def join(self, node: Node) -> None:
        for it in self._all:
            it.join(node)

    def stand(self, mark: Mark, pieces_of: PiecesOf) -> None:
        for it in self._all:
            it.stand(mark, pieces_of)

    def end(self, step: int) -> None:
        """After the last step, and again on closing. A checkpoint then needs no other rank. Collective."""
        if self._last_saved is None or self._revision != self._orders.revision:
            self.follow()
            for it in self._all:
                it.rest()
            self._last_saved = self._save(step, True)

    def save(self, step: int, together: bool) -> dict[str, bytes]:
        """It waits for no other rank, unless they are `together` already."""
        return self._save(step, together) if self._last_saved is None else self._last_saved

    def _save(self, step: int, together: bool) -> dict[str, bytes]:
        return {it.name: data for it in self._all if (data := it.save(step, together))}
