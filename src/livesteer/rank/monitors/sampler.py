"""Samples one grid at each step, and folds that into all of its tracks. They share the reading of their fields.

Where each sample goes in the tiles is worked out only when this rank's part of the grid changes.
"""

from __future__ import annotations

import math
from contextlib import suppress
from itertools import groupby
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.budget.laps import Laps
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve
from livesteer.model.kinds import TRAITS
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import quietly
from livesteer.model.units import COORDINATES, changed_unit
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.exchange import gather_numbers, is_so_anywhere
from livesteer.rank.monitors import one_pass
from livesteer.rank.monitors.duties import PiecesOf
from livesteer.rank.monitors.track import Track
from livesteer.rank.objects.catalogue import Objects
from livesteer.tracks import windows
from livesteer.tracks.tiles import USED
from livesteer.views.basis import basis_of
from livesteer.views.cell_samples import Claims

_SPARE_SLOTS = np.zeros(256)  # See `_native.fold`.


def samplers_of(tracks: list[Track], objects: Objects, comm: Communicator) -> list[Sampler]:
    groups: dict[bytes, list[Track]] = {}
    for track in tracks:
        groups.setdefault(windows.sampling_of(track.order.args), []).append(track)
    return [Sampler(it, objects, comm) for it in groups.values()]


def _winners(comm: Communicator, claims: Claims | None) -> np.ndarray:
    """Which of this rank's claims a window would show. Collective."""
    disputed = np.unique(gather_numbers(comm, claims.near["sample"] if claims else np.empty(0)))
    samples = claims.located.samples() if claims else disputed[:0]
    rivals = np.flatnonzero(np.isin(samples, disputed))
    places, wins = disputed.searchsorted(samples[rivals]), np.ones(len(rivals), bool)
    for axis in "yx" if len(disputed) else "":
        votes, least = np.full(len(rivals), -np.inf), np.full(len(disputed), np.inf)
        if claims:
            votes[rivals >= claims.located.firm] = -claims.near[axis]
        least[places[wins]] = votes[wins]
        comm.minimum(least)
        wins &= least[places] == votes
    return np.delete(np.arange(len(samples)), rivals[~wins])


class Sampler:
    """`tracks` come oldest first."""

    def __init__(self, tracks: list[Track], objects: Objects, comm: Communicator) -> None:
        args = tracks[0].order.args
        self.orders = [it.order for it in tracks]
        self.lap = -self.orders[0].index  # for the work that they share
        self._tracks = tracks
        self._objects = objects
        self._comm = comm
        self._object = args["object"]
        self._shape: tuple[int, int] = args["shape"]
        self._min_level = args["min_level"]
        self._is_nested = args["form"] == windows.NESTED
        # Only the ranks together can tell whose some samples are.
        self._meets = self._is_nested or not TRAITS[args["form"]].boxes

        # For one declaration of the object.
        self._key = ""
        self._plans: dict[Track, dict[str, Any]] = {}
        self._misfits: dict[Track, BadRequest] = {}
        self._sources: tuple[bytes, ...] = ()
        self._natives: tuple[Any, ...] = ()
        self._view: Any = None
        self._grid: Any = None  # None unless it is a mesh of boxes.
        self._question = b""
        self._one_pass: one_pass.OnePass | None = None

        # For one layout.
        self._blocks = b""
        self._claims: Claims | None = None  # On an unstructured mesh, whose blocks list these.
        self._won = np.empty(0, np.int64)  # Their slots, less those to which another rank has a better claim.
        self._finest: Any = b""  # On a nested mesh, the finest level that any rank has at each of this one's samples.
        self._routes: Any = None  # None once they are out of date.

        self._columns: Any = bytearray()

    def serve(self, step: int, time: float, index: int, pieces_of: PiecesOf | None) -> None:
        """Collective on a nested or unstructured mesh."""
        before = self._tracks[0].account.time
        is_timed = math.isfinite(time) and (before is None or time >= before)
        if not pieces_of:
            self._miss("the solver had been told that nothing was looking")
        else:
            slots = self._sample(pieces_of)
            if self._meets and is_so_anywhere(self._comm, [self._routes is None])[0]:
                if self._is_nested:
                    self._find_finer()
                else:
                    self._won, self._routes = _winners(self._comm, self._claims if slots else None), None
            if not is_timed:
                untimed = self._tracks[0].account.is_paused and math.isnan(time)
                why = "a paused step has no model time, unless the solver calls apply(step, time)"
                self._fail(BadRequest(why if untimed else f"the model time went from {before} to {time}"))
            elif slots:
                self._fold(slots, time)
            else:
                self._routes = b""
            if self._one_pass:
                self._one_pass.stacks = ()
        for track in self._tracks:
            account = track.account
            account.step, account.index, account.time = step, index, time if is_timed else before

    def time_fetches(self, pieces_of: PiecesOf, laps: Laps) -> None:
        """Get each field from the solver ahead of `serve`, at the expense of the oldest track that reads it."""
        if self._blocks and (key := self._objects.query_key(self._object)):
            fetched: set[str] = set()
            with suppress(Exception):  # `serve` meets it again.
                pieces = pieces_of(key)
                laps.end(self.lap)
                for order in self.orders:
                    for field in set(order.args["reads"]) - fetched:
                        pieces.check(field)
                        fetched.add(field)
                    laps.end(order.index)

    def age_tiles(self) -> None:
        """Call it before any are dropped. After the next step, only those that it has used will be fresh."""
        self._routes = None
        for track in self._tracks:
            np.minimum(track.tiles.states, USED, out=track.tiles.states)

    def _sample(self, pieces_of: PiecesOf) -> int:
        """Fill the columns, or find the stacks for one pass. Returns the number of slots."""
        blocks, slots = b"", 0
        if key := self._objects.query_key(self._object):
            if key != self._key:
                self._plan(self._objects.own[self._object].spec, key)
            for track, misfit in self._misfits.items():
                track.fail(misfit)
            try:
                if self._grid:
                    blocks, slots = self._sample_boxes(pieces_of(key))
                elif self._plans:
                    blocks, slots = _native.without_traps(quietly, (self._sample_cells, pieces_of(key)))
            except Exception as error:
                self._fail(error)
        elif not self._objects.is_listed(self._object):
            self._miss(f"{self._object} had been deleted")
        if blocks != self._blocks:
            self._blocks, self._routes = blocks, None
        return slots

    def _sample_boxes(self, pieces: Any) -> tuple[bytes, int]:
        if self._one_pass and (found := self._one_pass.find(self._objects.own[self._object], pieces)):
            return found
        self._one_pass = None
        return _native.sample(pieces, self._question, self._sources, self._columns, False)

    def _sample_cells(self, pieces: Any) -> tuple[bytes, int]:
        claims, columns = zip(*[self._view.samples(pieces, it) for it in self._plans.values()], strict=True)
        self._claims, self._columns = claims[0], np.concatenate([*columns, _SPARE_SLOTS], dtype=np.float64)
        return claims[0].listed if claims[0] else b"", len(columns[0])

    def _fold(self, slots: int, time: float) -> None:
        if (are_new := self._routes is None) and self._grid:
            self._routes = _native.route(self._window(), *self._shape, self._min_level, self._finest)
        elif are_new and self._claims:
            samples = self._claims.located.samples()[self._won].astype(np.int64)
            self._routes = _native.route_points(samples, self._won, self._shape[1])
        which = slice(0, 0)
        for since, tracks in groupby([it.account.time for it in self._plans]):
            which, passed = slice(which.stop, which.stop + len(list(tracks))), time - (time if since is None else since)
            if self._one_pass:
                self._one_pass.fold(self._natives, which, self._routes, are_new, (time, passed))
            else:
                columns = np.frombuffer(self._columns)[which.start * slots :] if which.start else self._columns
                _native.fold(self._natives[which], self._routes, are_new, columns, slots, time, passed)

    def _plan(self, spec: ObjectSpec, key: str) -> None:
        self._key, self._plans, self._misfits, self._grid = key, {}, {}, None
        self._routes, self._columns = None, bytearray()
        units = {name: it.unit for name, it in spec.fields.items()} | {COORDINATES: spec.unit}
        for track in self._tracks:
            try:
                if change := changed_unit(track.order.command.units, {name: it for name, it in units.items() if it}):
                    raise BadRequest(change)
                if windows.form_of(spec) != track.order.args["form"]:
                    raise BadRequest(f"{spec.name} has been declared as another kind of mesh")
                self._plans[track] = args = windows.plan_of(spec, track.order.args).args
            except BadRequest as misfit:
                self._misfits[track] = misfit.with_traceback(None)
                continue
            self._view = windows.view_of(spec)
            if spec.traits.boxes:
                self._grid, self._question = basis_of(spec).grid.native, args["question"]
        formulas = [resolve(spec, it["field"]) for it in self._plans.values()]
        self._sources, self._one_pass = tuple([it.encoded for it in formulas]), None
        if self._grid and one_pass.suits(spec, formulas):
            self._one_pass = one_pass.OnePass(spec, formulas, self._question)
        self._natives = tuple([it.tiles.native for it in self._plans])

    def _window(self) -> tuple[Any, bytes, list[bytes]]:
        return self._grid, self._question, [self._blocks]

    def _find_finer(self) -> None:
        """Learn where finer levels cover this rank's samples. Collective."""
        places = _native.block_places(self._window(), *self._shape) if self._blocks else b""
        own = np.frombuffer(places, np.int32).reshape(-1, 5)
        finer = gather_numbers(self._comm, own[own[:, 0] > 0]).reshape(-1, 5)
        self._finest, self._routes = np.zeros(self._shape, np.uint8), None
        if len(own):
            near = (finer[:, 1::2] < own[:, 2::2].max(0)).all(1) & (finer[:, 2::2] > own[:, 1::2].min(0)).all(1)
            for level, top, bottom, left, right in sorted(finer[near & (finer[:, 0] > own[:, 0].min())].tolist()):
                self._finest[top:bottom, left:right] = level

    def _miss(self, why: str) -> None:
        for track in self._tracks:
            track.miss(why)

    def _fail(self, error: Exception) -> None:
        for track in self._plans:
            track.fail(error)
