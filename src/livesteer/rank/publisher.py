"""Turns a rank's objects into a frame: lent arrays by reference, all others by copy, tables only when they change."""

from __future__ import annotations

import logging
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec import Raw

from livesteer.frames.control import Head, Ref, Share
from livesteer.frames.pool import Buffer
from livesteer.frames.writer import FrameWriter
from livesteer.model.errors import UsageError
from livesteer.model.spec import name_in
from livesteer.rank.editor import Editor
from livesteer.rank.objects import Fielded, Mesh, Parameters, Steerable
from livesteer.wire import codec

_SMALL_BYTES = 1 << 16
_FRAME_S, _PATCH_S, _BYTES_PER_S = 1e-4, 1e-6, 3e9  # with all of a node's ranks copying at once
logger = logging.getLogger(__name__)


class Copy(NamedTuple):
    """A copy that later frames can use again."""

    source: Any
    buffer: Buffer
    refs: tuple[Ref, ...]


class Publisher:
    """With no writer there is no shared memory, and nothing to do."""

    def __init__(self, writer: FrameWriter | None) -> None:
        self._writer = writer
        self._copies: dict[tuple[str, str], Copy] = {}
        self._sentinel: tuple[str, str, Buffer, int, np.ndarray, bytes] | None = None
        self._editor = Editor(writer.pool, self.empty) if writer else None
        self._problems: dict[str, str] = {}  # by subject

    def empty(self, shape: int | Sequence[int], dtype: Any, in_place: bool = False) -> np.ndarray:
        if self._writer:
            pool = self._writer.pool
            if type(shape) is tuple and (array := pool.lend_unseen(shape, dtype)) is not None:
                return array
            try:
                return pool.lend(tuple(np.array(shape, np.int64, ndmin=1).tolist()), np.dtype(dtype))
            except OSError as error:
                self._lack_room(error)
        return np.empty(shape, dtype)

    def release(self, array: np.ndarray) -> None:
        if self._writer:
            self._writer.pool.give_back(array)

    def share(self, array: np.ndarray) -> np.ndarray:
        return np.array(array)

    def writing(self, arrays: tuple[np.ndarray, ...]) -> None:
        pass

    def report(self, subject: str, problem: str) -> None:
        """Tell clients and the run's status of a problem, or with no text that it is over."""
        if self._problems.get(subject, "") != problem:
            self._problems[subject] = problem
            if problem:
                logger.warning("%s", problem)
            if self._writer:
                self._writer.control.write_problem("; ".join(filter(None, self._problems.values())))

    def estimate_s(self, objects: Iterable[Steerable], regular: bool = True) -> float:
        """About how long keeping a frame of these would take now."""
        if not self._writer:
            return 0.0
        find, cost_s = self._writer.pool.find, _FRAME_S
        for it in objects:
            if isinstance(it, Fielded):
                for field, array in it.arrays.items():
                    if it.stored[field].static:
                        continue
                    if not isinstance(array, np.ndarray):
                        cost_s += sum([_PATCH_S + patch.nbytes / _BYTES_PER_S for patch in array])
                    elif not find(array):
                        cost_s += array.nbytes / _BYTES_PER_S
        return cost_s

    def enrol(self, owner: Fielded) -> None:
        if self._editor:
            self._editor.owners[owner.key] = owner

    def withdraw(self, owner: Fielded, field: str, rows: Any) -> None:
        if self._editor:
            self._editor.withdraw(owner, field, rows)

    def take_editing_s(self) -> float:
        """The CPU time that copy on write has taken since this was last called."""
        if not self._editor:
            return 0.0
        spent_s, self._editor.spent_s = self._editor.spent_s, 0.0
        return spent_s

    def redeclare(self) -> None:
        self._forget(("", ""))

    def forget(self, key: str) -> None:
        if self._editor:
            self._editor.forget(key)
            self._editor.owners.pop(key, None)
        for name in [name for name in self._copies if name[0] in (key, "")]:
            self._forget(name)

    def close(self) -> None:
        self._writer = self._editor = None
        self._copies.clear()

    def publish(
        self,
        serial: int,
        step: int,
        time: float,
        index: int,
        objects: Iterable[Steerable],
        regular: bool,
        lasting: bool = False,
    ) -> bool:
        """Keep a frame, and say whether there was room for it.

        `regular` is whether the ranks mean to keep every step. Such a frame only names the arrays that are read in
        place, and is lost when the solver next writes to them, unless it is `lasting`. Any other frame copies them.
        """
        if not self._writer:
            return False
        self._check_sentinel()
        buffers: list[Buffer] = []
        head, objects = None, list(objects)
        try:
            if ("", "") not in self._copies:
                buffer, ref = self._writer.pool.store_bytes(codec.encode([codec.encode(it.spec) for it in objects]))
                self._copies["", ""] = Copy(None, buffer, (ref,))
            catalogue = self._use(self._copies["", ""], buffers)[0]
            tables: dict[str, tuple[Ref, ...]] = {}
            shares = {}
            for it in objects:
                if isinstance(it, Fielded):
                    tables[it.key] = self._table(it, buffers)
                    shares[it.key] = Share(self._fields(it, serial, buffers), it.bounds)
                elif isinstance(it, Parameters):
                    tables[it.key], shares[it.key] = (), Share(values=it.shown())
            head = Head(step, time, index, regular, False, catalogue, tables, Raw(_encoded(shares)))
        except OSError as error:
            self._lack_room(error)
        if kept := self._writer.publish(serial, head, buffers):
            self.report("room", "")
        return kept

    def _table(self, owner: Fielded, buffers: list[Buffer]) -> tuple[Ref, ...]:
        name, table = (owner.key, ""), owner.table()
        if name not in self._copies or self._copies[name].source is not table:
            self._copy(name, table, owner.columns())
        return self._use(self._copies[name], buffers)

    def _fields(self, owner: Fielded, serial: int, buffers: list[Buffer]) -> dict[str, tuple[Ref, ...]]:
        assert self._writer
        pool, small = self._writer.pool, {}
        fields: dict[str, tuple[Ref, ...]] = {}
        if not len(owner.columns()[0]):
            return {}
        for turn, (field, declared) in enumerate(owner.stored.items(), serial):
            array, name = owner.arrays.get(field), (owner.key, field)
            if array is None:
                raise UsageError(f"{owner.spec.name}[{field!r}] must be bound to an array before it is published")
            if field in owner.unchanged:
                owner.check_unchanged(field)
                fields[field] = self._use(self._copies[name], buffers)
                continue
            owner.check(field)
            stacked = isinstance(array, np.ndarray)
            buffer, slight = pool.find(array) if stacked else None, stacked and array.nbytes < _SMALL_BYTES
            if buffer:
                if name in self._copies:
                    self._forget(name)
                buffer.holds += 1
                buffer.exposed = True
                buffers.append(buffer)
                fields[field] = (pool.refer(buffer, array),)
                if isinstance(owner, Mesh) and not turn % len(owner.stored):
                    self._post_sentinel(owner, field, buffer)
                continue
            if slight and not declared.static:
                small[field] = array
                continue
            self._copy(name, None, [array] if stacked else _packed(owner, field))
            fields[field] = self._use(self._copies[name], buffers)
            if declared.static:
                owner.unchanged.add(field)
            else:
                self._forget(name)
        if small:  # these share a buffer, since taking one costs more than filling it
            buffer, refs = pool.store(list(small.values()))
            buffers.append(buffer)
            fields.update(zip(small, zip(refs, strict=True), strict=True))
        return fields

    def _post_sentinel(self, mesh: Mesh, field: str, buffer: Buffer) -> None:
        """Remember one line of cells, to catch a solver that writes to what it has published."""
        ghosts, array = mesh.spec.ghosts, mesh.arrays[field]
        middle = tuple(extent // 2 for extent in array.shape[1:-1])
        line = array[(mesh.layout.row[0], *middle, slice(ghosts, -ghosts or None))]
        self._sentinel = (mesh.spec.name, field, buffer, buffer.generation, line, line.tobytes())

    def _check_sentinel(self) -> None:
        if self._sentinel:
            (name, field, buffer, generation, line, before), self._sentinel = self._sentinel, None
            if buffer.generation == generation and line.tobytes() != before:
                raise UsageError(
                    f"{name}[{field!r}] was written to after it was published; "
                    f"write to a new array from steering.empty, or call {name}.edit first"
                )

    def _copy(self, name: tuple[str, str], source: Any, arrays: list[np.ndarray]) -> None:
        assert self._writer
        self._forget(name)
        self._copies[name] = Copy(source, *self._writer.pool.store(arrays))

    def _forget(self, name: tuple[str, str]) -> None:
        if self._writer and (copy := self._copies.pop(name, None)):
            self._writer.pool.drop(copy.buffer)

    @staticmethod
    def _use(copy: Copy, buffers: list[Buffer]) -> tuple[Ref, ...]:
        copy.buffer.holds += 1
        copy.buffer.exposed = True
        buffers.append(copy.buffer)
        return copy.refs

    def _lack_room(self, error: OSError) -> None:
        self.report("room", f"shared memory has no room for a step ({error.strerror}); the simulation goes on")


def _encoded(shares: dict[str, Share]) -> bytes:
    try:
        return codec.encode(shares)
    except codec.ENCODE_ERRORS as error:
        if len(shares) > 1:
            for key in shares:
                _encoded({key: shares[key]})
        name = name_in(next(iter(shares)))
        raise UsageError(f"the bounds or values of {name} must be plain numbers or NumPy arrays: {error}") from error


def _packed(mesh: Fielded, field: str) -> list[np.ndarray]:
    assert isinstance(mesh, Mesh)
    patches = mesh.interiors(field)
    starts = np.cumsum([0, *(patch.size for patch in patches)])
    flat = np.concatenate(patches, axis=None) if patches else np.empty(0, mesh.stored[field].dtype)
    return [flat, starts[:-1]]
