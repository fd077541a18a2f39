"""A rank's tracks. It folds its own samples at every step, in its own memory, and needs no steering process for that.

A patch that moves takes nothing along, since shares merge in any order. The ranks meet for three things only:

- When patches have left many tiles behind, those are sent home, so that no rank comes to hold the whole grid.
- On a nested mesh, each rank must know where another's finer level covers its own.
- A resume deals out the shares that a checkpoint has kept (saved_tracks.py).
"""

from __future__ import annotations

import contextlib
import logging
import os
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace

from livesteer.budget.laps import Laps
from livesteer.frames.room import NoRoom
from livesteer.model.entries import TRACK
from livesteer.model.errors import BadRequest
from livesteer.model.monitors import Monitors
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.exchange import is_so_anywhere
from livesteer.rank.monitors import saved_tracks
from livesteer.rank.monitors.duties import Duty, Mark, PiecesOf
from livesteer.rank.monitors.sampler import Sampler, samplers_of
from livesteer.rank.monitors.track import Track, homes_of
from livesteer.rank.objects.catalogue import Objects
from livesteer.tracks import finals, interim, snapshot, windows
from livesteer.tracks.shares import Shelf
from livesteer.tracks.snapshot import Account, Loss
from livesteer.tracks.tiles import FRESH, USED, bytes_of
from livesteer.wire import codec

if TYPE_CHECKING:
    from livesteer.rank.node import Node

_SWEEP_STEPS = 256
_STRAYS_MIN = 64  # So many tiles are not worth a meeting.
logger = logging.getLogger(__name__)


class Tracks(Duty):
    """One rank's shares of the tracks. `_live` has those that it still updates."""

    name = TRACK

    def __init__(self, orders: Monitors, objects: Objects, comm: Communicator, laps: Laps, shelf: Shelf | None) -> None:
        super().__init__(orders, objects, comm, laps)
        self._shelf = shelf
        self._kept: dict[int, Track] = {}  # By index. It has the last few that were forgotten too.
        self._live: list[Track] = []
        self._keeping: list[Track] = []  # The live ones that have interim maps.
        self._waiting = interim.Waiting()
        self._samplers: list[Sampler] = []
        self._node: Node | None = None
        self._files: dict[int, set[Path]] = {}  # The snapshots of each.

    def restore(self, saved: bytes, later_shares: list[memoryview] | None) -> None:
        """Fill the tracks from a checkpoint, or from the shares that have completed it. Collective."""
        self.follow()
        if self._kept:
            saved_tracks.deal_out(self.comm, self._shelf, saved, later_shares, self._kept)

    def follow(self) -> bool:
        before = self._kept
        self._kept = {it.index: before.get(it.index) or Track(it) for it in windows.kept_by_ranks(self.orders)}
        for order in [it for it in (*self.orders.live.values(), *self.orders.ended.values()) if it.index in before]:
            before[order.index].order = order
        for index in sorted(before.keys() - self._kept.keys()):
            self._leave_final(before[index])
        self.orders.let_go(
            [key for key, it in self.orders.ended.items() if it.kind == TRACK and it.index not in self._kept]
        )
        if (live := [self._kept[it.index] for it in self.orders.of(TRACK) if it.is_served]) != self._live:
            self._live, self._samplers = live, samplers_of(live, self.objects, self.comm)
            self._keeping = [it for it in live if interim.has_maps(it.order.args)]
        for index in self._files.keys() - self._kept.keys():
            for path in self._files.pop(index):
                path.unlink(missing_ok=True)
        return bool(self._live)

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        step, time, index, _ = mark
        sweeps = pieces_of and self.comm.size > 1 and self.orders.published % _SWEEP_STEPS == _SWEEP_STEPS - 1
        for track in self._keeping:
            track.begin_step(time)
        for sampler in self._samplers:
            if sweeps:
                sampler.age_tiles()
            if pieces_of and self.laps.is_weighing and len(sampler.orders) > 1:
                sampler.time_fetches(pieces_of, self.laps)
            sampler.serve(step, time, index, pieces_of)
            self.laps.end(sampler.lap)
        for track in self._keeping:
            if node and track.account.is_due(track.order.args):
                self._leave_interim(node, track)
                self.laps.end(track.order.index)
        if sweeps:
            self._sweep()
        return False

    def costs_s(self) -> dict[int, float]:
        """Tracks that are sampled together divide the work that they share by what each was expected to add."""
        costs: dict[int, float] = {}
        for sampler in self._samplers:
            guesses = {it.index: 1 + it.command.cost_us for it in sampler.orders}
            unit = self.laps.spent_s[sampler.lap] / sum(guesses.values())
            costs |= {index: self.laps.spent_s[index] + unit * it for index, it in guesses.items()}
        return costs

    def join(self, node: Node) -> None:
        self._node = node
        for path in node.folder.glob("track-*-*"):
            if int(path.name.split("-")[1]) < node.attempt:
                path.unlink(missing_ok=True)

    def leave_snapshot(self, index: int, reader: int) -> int | None:
        """Returns the last step in it, or None if there is no such track."""
        if not (self._node and (track := self._kept.get(index))):
            return None
        path = snapshot.path_of(self._node.folder, self._node.attempt, self.comm.rank, index, reader)
        self._files.setdefault(index, set()).add(path)
        try:
            _write(self._node, path, track)
        except OSError as error:
            raise BadRequest(f"rank {self.comm.rank} can't copy the track to shared memory: {error.strerror}") from None
        return track.account.step

    def _leave_final(self, track: Track) -> None:
        """No gateway may have copied it yet. If the registry has dropped its order too, it ends after its last step."""
        if not (node := self._node):
            return
        order = track.order if track.order.ended_step else replace(track.order, ended_step=track.account.step + 1)
        path = snapshot.path_of(node.folder, node.attempt, self.comm.rank, order.index, snapshot.FINAL)
        try:
            self._leave_map(node, path, track, finals.Offer(node.attempt, order, self.comm.size))
        except OSError as error:
            logger.warning("rank %d has no room for the forgotten track %r: %s", self.comm.rank, order.name, error)

    def _leave_interim(self, node: Node, track: Track) -> None:
        offer = finals.Offer(node.attempt, track.order, self.comm.size, step=track.account.step)
        path = finals.interim_folder(node.folder, offer.key) / str(self.comm.rank)
        with contextlib.suppress(OSError):  # Even an empty folder shows that the map was due.
            path.parent.parent.mkdir(exist_ok=True)
            path.parent.mkdir(exist_ok=True)
        with contextlib.suppress(OSError):  # Whoever asks for this map is told that it was lost.
            self._leave_map(node, path, track, offer)

    def _leave_map(self, node: Node, path: Path, track: Track, offer: finals.Offer) -> None:
        """In shared memory, or else on the disk. Raises OSError if neither has room."""
        label, size = codec.encode(offer), snapshot.size_of(track.tiles)
        if self._waiting.has_room(size):
            with contextlib.suppress(OSError):
                _write(node, path, track, label)
                return self._waiting.add(path, size)
        assert self._shelf
        pieces = snapshot.pieces_of(track.account, track.tiles, label)
        self._shelf.spill(node.folder, path.relative_to(node.folder), pieces, size)

    def rest(self) -> None:
        for index in self._kept:
            try:
                self.leave_snapshot(index, snapshot.AT_REST)
            except BadRequest as error:  # A reply will name this rank as missing, but not the cause.
                logger.warning("%s", error)

    def stand(self, mark: Mark, pieces_of: PiecesOf) -> None:
        """The snapshots have the paused step as queries see it. The tracks take it only once it is published."""
        accounts = [replace(it.account) for it in self._live]
        with contextlib.ExitStack() as trials:
            for track in self._live:
                trials.enter_context(track.tiles.on_trial())
                track.account.is_paused = True
            for track in self._keeping:
                track.begin_step(mark[1])
            for sampler in self._samplers:
                sampler.serve(*mark[:3], pieces_of)
            self.rest()
        for track, account in zip(self._live, accounts, strict=True):
            track.account = account
        for sampler in self._samplers:
            sampler.age_tiles()

    def miss(self) -> None:
        """Count the step of the checkpoint, which was taken before that step was folded."""
        for track in self._live:
            track.miss(track.account.problem if track.account.lost else "a checkpoint came before publish")

    def save(self, step: int, together: bool) -> bytes:
        if not self._kept:
            return b""
        saved = saved_tracks.Saved({index: self._if_lost(it) for index, it in self._kept.items()})
        if together:
            for sampler in self._samplers:
                sampler.age_tiles()
            saved.collect(self.comm, self._kept.values())
        elif self._shelf:
            place = self._shelf.leave(step, self.orders.published, self.share(), self.grids_bytes)
            saved.place, saved.files = os.fsencode(place), self._shelf.ranks
        return codec.encode(saved)

    def share(self) -> bytes:
        """This rank's part of all the tracks."""
        return saved_tracks.share_of(self._kept.values())

    @property
    def grids_bytes(self) -> int:
        return sum([bytes_of(it.order.args["shape"]) for it in self._kept.values()])

    @property
    def maps_bytes(self) -> int:
        """The most that one step's interim maps can take, on all ranks alike."""
        return sum([bytes_of(it.order.args["shape"]) for it in self._keeping])

    def _if_lost(self, track: Track) -> Account:
        account, first = track.account, track.order.step
        missed = min(self.orders.published - track.order.born, account.step - first + 1)
        lost, problem = Loss(0, account.step, account.time, missed), f"steps {first} to {account.step} are missing"
        return replace(account, missed=missed, failed=0, problem=problem, lost=lost)

    def _sweep(self) -> None:
        """Send home the tiles that this step has not used, if some rank has more of those than of the others."""
        strays, crowded = [], []
        for track in self._live:
            unused = np.flatnonzero(track.tiles.states == USED)
            strays.append(unused[homes_of(unused, self.comm.size) != self.comm.rank])
            crowded.append(len(strays[-1]) > max(_STRAYS_MIN, int((track.tiles.states == FRESH).sum())))
        for track, numbers, due in zip(self._live, strays, is_so_anywhere(self.comm, crowded), strict=True):
            if due:
                track.send_home(self.comm, numbers)


def _write(node: Node, path: Path, track: Track, label: bytes = b"") -> None:
    """A final map has no later chance, so near the memory limit the rank gives up its frames for it at once."""
    try:
        snapshot.write(path, track.account, track.tiles, label)
    except NoRoom:
        node.give_way(at_once=True)
        snapshot.write(path, track.account, track.tiles, label)
