"""One track on one rank: the samples that this rank has had, folded over time."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.errors import BadRequest
from livesteer.model.orders import Order
from livesteer.model.spec import ObjectSpec
from livesteer.model.units import COORDINATES, changed_unit
from livesteer.rank.comm import Communicator
from livesteer.rank.exchange import exchange, gather_numbers
from livesteer.tracks import windows
from livesteer.tracks.snapshot import Account
from livesteer.tracks.tiles import Tiles
from livesteer.views import batch as batches
from livesteer.views.basis import basis_of

_HOME_TILES = 4  # So many in a row have one home.


class Track:
    def __init__(self, order: Order) -> None:
        self.order = order
        self.object = order.object
        self.tiles = Tiles(order.args["how"], order.args["shape"])
        self.account = Account(order.step, index=order.index)
        self.key = ""  # The query key of the declaration that it was planned for.
        self.question = b""  # Its window, if a kernel answers that. Tracks of one window have the same.
        self.places = b""  # On a nested mesh, this rank's blocks of samples.
        self._min_level = order.args["min_level"]
        self._finest: Any = b""  # On a nested mesh, the finest level that any rank has at each of those samples.
        self._view: Any = None
        self._args: dict[str, Any] = {}
        self._grid: Any = None

    def plan(self, spec: ObjectSpec, key: str) -> None:
        """Raises BadRequest if the object is no longer declared as the track needs."""
        units = {name: it.unit for name, it in spec.fields.items()} | {COORDINATES: spec.unit}
        if change := changed_unit(self.order.command.units, {name: it for name, it in units.items() if it}):
            raise BadRequest(change)
        if windows.form_of(spec) != self.order.args["form"]:
            raise BadRequest(f"{spec.name} has been declared as another kind of mesh")
        self._view, plan = windows.view_of(spec), windows.plan_of(spec, self.order.args)
        self._args = plan.args
        if spec.traits.boxes:
            self._grid = basis_of(spec).grid.native
            self.question = batches.pack(0, key, windows.path_of(spec), plan)
        self.key = key

    def fold_blocks(self, parts: list[Any], time: float, elapsed: float) -> None:
        window = self._grid, self._args["question"], parts
        _native.fold(self.tiles.native, time, elapsed, window, self._min_level, self._finest)

    def fold_pieces(self, pieces: Any, time: float, elapsed: float) -> None:
        places, values = self._view.samples(pieces, self._args)
        places, values = np.ascontiguousarray(places, np.int64), np.ascontiguousarray(values, np.float64)
        _native.fold_points(self.tiles.native, time, elapsed, places, values)

    def has_moved(self, parts: list[Any]) -> bool:
        """Whether this rank's blocks differ from the last step's."""
        window, before = (self._grid, self._args.get("question"), parts), self.places
        self.places = _native.block_places(window, self.tiles.rows, self.tiles.columns) if parts else b""
        return self.places != before

    def share_places(self, comm: Communicator) -> None:
        """Learn where finer levels cover this rank's samples. Collective."""
        own = np.frombuffer(self.places, np.int32).reshape(-1, 5)
        finer = gather_numbers(comm, own[own[:, 0] > 0]).reshape(-1, 5)
        self._finest = finest = np.zeros((self.tiles.rows, self.tiles.columns), np.uint8)
        if len(own):
            near = (finer[:, 1::2] < own[:, 2::2].max(0)).all(1) & (finer[:, 2::2] > own[:, 1::2].min(0)).all(1)
            for level, top, bottom, left, right in sorted(finer[near & (finer[:, 0] > own[:, 0].min())].tolist()):
                finest[top:bottom, left:right] = level

    def send_home(self, comm: Communicator, numbers: np.ndarray) -> None:
        """Hand these tiles over. Each has one home, so what many ranks have held of it is merged there. Collective."""
        homes = homes_of(numbers, comm.size)
        numbers, homes = numbers[homes != comm.rank], homes[homes != comm.rank]
        parcels = {home: b"".join(self.tiles.part(numbers[homes == home])) for home in set(homes.tolist())}
        self.tiles.drop(numbers)
        for part in exchange(comm, parcels):
            self.tiles.merge(part)


def homes_of(numbers: np.ndarray, ranks: int) -> np.ndarray:
    return numbers // _HOME_TILES % ranks
