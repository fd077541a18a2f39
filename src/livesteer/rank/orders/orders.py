"""A rank's work for the orders in force. All ranks hold the same orders, so they do it at the same steps."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.orders import Orders
from livesteer.rank.collectives.comm import Communicator, have_all_come
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.orders.duties import Duty, Mark, PiecesOf
from livesteer.rank.orders.recording import Recording
from livesteer.rank.orders.tracks import Tracks

_ALONE = "alone"  # marks a checkpoint that the ranks did not take together
_COMPARE_STEPS = 64
SAVERS_WAIT_S = 10.0
_PATIENCE = 6  # times as long for ranks that have saved together before, and so are more likely to be late than absent

DUTIES: list[type[Duty]] = [Recording, Tracks]


class Duties:
    def __init__(self, orders: Orders, objects: Objects, comm: Communicator, saved: dict[str, bytes]) -> None:
        self.busy: list[Duty] = []  # those that have orders to serve, the cheapest first
        self.looking = False  # whether any needs the objects at the next `publish`
        self._orders = orders
        self._objects = objects
        self._all = [kind(orders, objects, comm, saved.get(kind.name, b"")) for kind in DUTIES]
        self._revision = 0
        self._step: int | None = None  # the last that was served
        self._comm = comm
        self._saves = 0
        self._saves_alone = _ALONE in saved  # The solver has been seen to take checkpoints on only some ranks.
        self._can_ask = hasattr(comm, "post_message")  # whether all have come; never again once they haven't
        self._have_met = False
        self._came_alone = False  # Unlike those, this may differ between ranks.
        self._last_saved: dict[str, bytes] | None = None  # once the run has ended
        self.follow()

    def __getitem__(self, name: str) -> Any:
        return next(it for it in self._all if it.name == name)

    @property
    def saves_together(self) -> bool:
        return self._would_meet and not self._came_alone

    @property
    def _would_meet(self) -> bool:
        return self._last_saved is None and not self._saves_alone and any([it.saves_together for it in self._all])

    def find_savers(self, step: int) -> None:
        """Before a checkpoint. The solver may take any on only some ranks, which must not wait for ever."""
        if self.saves_together and self._can_ask:
            self._have_met = have_all_come(self._comm, step, SAVERS_WAIT_S * (_PATIENCE if self._have_met else 1))
            self._came_alone = not self._have_met

    def follow(self) -> None:
        """Call it when the orders may have changed."""
        if self._revision != self._orders.revision:
            together = self._would_meet
            self.busy = sorted([it for it in self._all if it.follow()], key=Duty.cost_us)
            if self._would_meet and not together:
                self._compare_saves()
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
        if not self._orders.published % _COMPARE_STEPS and self._doubts_savers():
            self._compare_saves()
        self.follow()
        self.looking = any([it.looks() for it in self.busy])
        return any(news)

    def join(self, node: Node) -> None:
        for it in self._all:
            it.join(node)

    def rest(self) -> None:
        for it in self._all:
            it.rest()

    def end(self, step: int) -> None:
        """After the last step, and again on closing. A checkpoint then needs no other rank. Collective."""
        if self._last_saved is None or self._revision != self._orders.revision:
            self.follow()
            self.rest()
            self._last_saved = self._save([it for it in self._all if it.saves_together], step)

    def save(self, step: int) -> dict[str, bytes]:
        self._saves += 1
        saving = [it for it in self._all if self.saves_together or not it.saves_together]
        return self._save(saving, step) | (self._last_saved or {}) | ({_ALONE: b""} if self._saves_alone else {})

    def _doubts_savers(self) -> bool:
        """A resumed solver that had saved alone may have been mended."""
        return self._saves_alone or (self._would_meet and self._can_ask)

    def _compare_saves(self) -> None:
        self._comm.minimum(saves := np.array([self._saves, -self._saves, -self._came_alone], float))
        if saves[1]:
            self._saves_alone = bool(saves[0] != -saves[1])
            self._can_ask = self._can_ask and not saves[2]
            self._have_met = not self._saves_alone
            self._came_alone = False

    def _save(self, duties: list[Duty], step: int) -> dict[str, bytes]:
        for it in duties:
            it.step = step
        return {it.name: data for it in duties if (data := it.save())}
