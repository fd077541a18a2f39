"""A rank's work for the orders in force. All ranks hold the same orders, so they do it at the same steps."""

from __future__ import annotations

from livesteer.model.orders import Orders
from livesteer.rank.catalogue import Objects
from livesteer.rank.comm import Communicator
from livesteer.rank.duties import Duty, Mark, PiecesOf
from livesteer.rank.node import Node
from livesteer.rank.recording import Recording

DUTIES: list[type[Duty]] = [
    Recording,
]


class Duties:
    def __init__(self, orders: Orders, objects: Objects, comm: Communicator, saved: dict[str, bytes]) -> None:
        self.busy: list[Duty] = []  # those that have orders to serve
        self.looking = False  # whether any needs the objects at the next `publish`
        self._orders = orders
        self._objects = objects
        self._all = [kind(orders, objects, comm, saved.get(kind.name, b"")) for kind in DUTIES]
        self._revision = 0
        self._step: int | None = None  # the last that was served
        self.follow()

    def follow(self) -> None:
        """Call it when the orders may have changed."""
        if self._revision != self._orders.revision:
            self._revision = self._orders.revision
            self._objects.list_orders(self._orders)
            self.busy = [it for it in self._all if it.follow()]
            self.looking = any([it.looks() for it in self.busy])

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        """A step that is published twice counts once. True if there is news for the agent."""
        if mark[0] == self._step:
            return False
        self._step = mark[0]
        news = [it.serve(mark, pieces_of if self.looking else None, node) for it in self.busy]
        self._orders.published += 1
        self.follow()
        self.looking = any([it.looks() for it in self.busy])
        return any(news)

    def save(self) -> dict[str, bytes]:
        return {it.name: data for it in self._all if (data := it.save())}
