"""ADIOS2's SST engine: ranks publish every step, and a reader process pulls the rows that its queries need.

The reader is also the server, on a spare core, and evaluates with Livesteer's own kernels. It answers all waiting
queries from the newest step, with one round of reads for them all, in contiguous runs of rows. The solver's speed
bounds spare it most of the reading for a maximum. Each rank has a stream of its own, so that the peer runs with or
without MPI. SST carries nothing back, so commands go in band.

Optional: it needs a Python that has `adios2`, from PyPI or conda-forge.
"""

from __future__ import annotations

import asyncio
import importlib.util
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import numpy as np

from bench.peers.inband import InbandServer, Rank, peer_system
from bench.peers.marsh import FIELDS
from bench.peers.server import Job, Steer
from bench.setting import Served, Setting
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.views import batch

RUN_GAP_ROWS = 8  # a gap this short is cheaper to read than to skip
PARAMETERS = {"RendezvousReaderCount": "1", "OpenTimeoutSecs": "120", "SpeculativePreloadMode": "OFF"}
PARAMETERS |= {"NetworkInterface": "lo", "StatsLevel": "0"}


class Stream:
    def __init__(self, folder: Path, rank: int, mode: str) -> None:
        from adios2 import bindings

        self.adios = bindings
        self._owner = bindings.ADIOS()
        self.io = self._owner.DeclareIO("marsh")
        self.io.SetEngine("SST")
        self.io.SetParameters(PARAMETERS)
        self.engine = self.io.Open(str(folder / f"rank{rank}"), getattr(bindings.Mode, mode))


class Writer(Stream):
    def put(self, name: str, array: np.ndarray) -> None:
        shape, start = [array.size], [0]
        variable = self.io.InquireVariable(name) or self.io.DefineVariable(name, array, shape, start, shape)
        variable.SetShape(shape)
        variable.SetSelection([start, shape])
        self.engine.Put(variable, array, self.adios.Mode.Deferred)


class SstRank(Rank):
    def begin(self, boundary: Any) -> None:
        super().begin(boundary)
        self._stream = Writer(self.folder, boundary.comm.rank, "Write")

    def publish(self, boundary: Any) -> None:
        part, stream = self.marsh.part(), self._stream
        layout, (rows, size, _) = part.layout, part.fields["level"].shape
        columns = np.column_stack([layout.level, layout.lo, layout.row, boundary.speed_max])
        table = np.concatenate([[boundary.time, self.index, rows, size], columns.reshape(-1)])
        stream.engine.BeginStep()
        stream.put("table", table)
        for name in FIELDS:
            stream.put(name, part.fields[name].reshape(-1))
        stream.engine.EndStep()


class Reader(Stream):
    """One rank's stream, and a copy of its arrays in which only the rows that were asked for are up to date."""

    step = -1

    def __init__(self, folder: Path, rank: int) -> None:
        super().__init__(folder, rank, "Read")
        self.rank = rank
        self.fields = {name: np.empty((0, 0, 0)) for name in FIELDS}

    def advance(self, step: int) -> None:
        """Steps that are passed over are never read, and leaving one frees it in the rank."""
        while self.step < step:
            if self.step >= 0:
                self.engine.EndStep()
            self.engine.BeginStep()
            self.step += 1
            self._part: MeshPart | None = None

    def part(self) -> MeshPart:
        if self._part is None:
            variable = self.io.InquireVariable("table")
            table = np.empty(variable.Shape())
            variable.SetSelection([[0], [table.size]])
            self.engine.Get(variable, table, self.adios.Mode.Sync)
            self.time, self.index, rows, size = table[0], *map(int, table[1:4])
            columns = table[4:].reshape(-1, 5)
            level, lo, row = (np.array(columns[:, at], np.int64) for at in (0, slice(1, 3), 3))
            if len(self.fields["level"]) != rows:
                self.fields = {name: np.zeros((rows, size, size)) for name in FIELDS}
            bounds = np.zeros(rows)
            bounds[row] = columns[:, 4]
            self._part = MeshPart(self.rank, Layout(level, lo, lo + size, row), self.fields, {"speed": (None, bounds)})
            self._held = {name: np.zeros(rows, bool) for name in FIELDS}
        return self._part

    def fetch(self, wanted: dict[str, list[np.ndarray]]) -> None:
        for name, some in wanted.items():
            rows, array, held = np.unique(np.concatenate(some)), self.fields[name], self._held[name]
            rows, variable = rows[~held[rows]], self.io.InquireVariable(name)
            for run in np.split(rows, np.flatnonzero(np.diff(rows) > RUN_GAP_ROWS) + 1) if len(rows) else ():
                into = array[run[0] : run[-1] + 1].reshape(-1)
                variable.SetSelection([[int(run[0]) * array[0].size], [into.size]])
                self.engine.Get(variable, into, self.adios.Mode.Deferred)
                held[run[0] : run[-1] + 1] = True
        self.engine.PerformGets()


class SstServer(InbandServer):
    newest = (-1, 0)  # the stream's step and the solver's, which differ since bare turns publish nothing

    async def prepare(self, folder: Path) -> None:
        self._thread = ThreadPoolExecutor(1)  # reads block, and clients must be heard meanwhile
        self._readers = [Reader(folder, rank) for rank in range(self.holders)]
        self._queued: list[Job] = []
        self._wake = asyncio.Event()
        self._task = asyncio.create_task(self._serve())

    def dispatch(self, work: Job | Steer) -> None:
        if isinstance(work, Steer):
            return super().dispatch(work)
        self._queued.append(work)
        self._wake.set()

    def reached(self, step: int) -> None:
        self.newest = (self.newest[0] + 1, step)
        self._wake.set()

    async def _serve(self) -> None:
        while await self._wake.wait():
            self._wake.clear()
            jobs, self._queued, (published, step) = self._queued, [], self.newest
            found = await asyncio.get_running_loop().run_in_executor(
                self._thread, self._evaluate, jobs, published, step
            )
            for job in jobs:
                first = self._readers[0]
                self.answered(job.id, found.get(job.id), step, float(first.time), first.index)

    def _evaluate(self, jobs: list[Job], published: int, step: int) -> dict[int, batch.Answer]:
        for reader in self._readers:
            reader.advance(published)
        if not jobs:
            return {}
        parts = [reader.part() for reader in self._readers]
        owner = np.concatenate([np.full(len(part.layout.row), part.rank) for part in parts])
        row = np.concatenate([part.layout.row for part in parts])
        chooser, wanted = Chooser(self.objects[0], parts), defaultdict(lambda: np.zeros(len(row), bool))
        for job in jobs:
            query = self.waiting[job.id][1]
            if field := query.args.get("field"):
                needed = chooser.needed(query.view, query.args)
                for name in ("u", "v") if field == "speed" else (field,):
                    wanted[name] |= needed
        for reader in self._readers:
            reader.fetch({name: [row[needed & (owner == reader.rank)]] for name, needed in wanted.items()})
        pieces = make_pieces(self.objects[0], parts, step, float(self._readers[0].time), None)
        return batch.split([batch.answer(b"".join([job.question for job in jobs]), lambda _: pieces)])


class Chooser:
    """Which patches a query has to read."""

    def __init__(self, spec: Any, parts: list[MeshPart]) -> None:
        self.domain = np.array(spec.domain)
        level, lo, hi = (np.concatenate([getattr(p.layout, name) for p in parts]) for name in ("level", "lo", "hi"))
        cell = (self.domain[2:] - self.domain[:2]) / spec.cells / (1 << level)[:, None]
        self.low, self.high = self.domain[:2] + lo * cell, self.domain[:2] + hi * cell
        self.speed = np.concatenate([part.bounds["speed"][1][part.layout.row] for part in parts])

    def needed(self, view: str, args: dict[str, Any]) -> np.ndarray:
        ends = [args["at"]] * 2 if view == "probe" else [args["start"], args["end"]] if view == "line" else None
        low, high = np.sort(np.reshape(ends or args.get("region", self.domain), (2, 2)), axis=0)
        near = ((self.low <= high) & (self.high >= low)).all(axis=1)
        if view == "line":
            start, end = np.array(ends)
            normal = (end - start)[::-1] * [1, -1]
            reach = (self.high - self.low) / 2 @ np.abs(normal)
            near &= np.abs(((self.low + self.high) / 2 - start) @ normal) <= reach * 1.001
        elif view == "max" and args["field"] == "speed":
            within = ((self.low >= low) & (self.high <= high)).all(axis=1)
            near &= self.speed >= self.speed[within].max(initial=0) * (1 - 1e-9)  # the bounds are tight
        return near


def sst_system(setting: Setting, solver: dict[str, Any], folder: Path) -> AbstractContextManager[Served]:
    if importlib.util.find_spec("adios2") is None:
        raise ValueError("the SST peer needs adios2; `pip install adios2` brings it")
    return peer_system("sst", setting, solver, folder)
