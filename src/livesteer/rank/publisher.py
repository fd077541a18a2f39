"""Turns a rank's objects into a frame: lent arrays by reference, all others by copy, tables only when they change."""

from __future__ import annotations

import logging
from collections.abc import Collection
from typing import Any

import numpy as np
from msgspec import Struct

from livesteer.frames.control import Head, Ref, Share
from livesteer.frames.pool import SMALL_BYTES, Buffer
from livesteer.frames.writer import FrameWriter
from livesteer.model.errors import UsageError
from livesteer.rank.editor import Editor
from livesteer.rank.objects import Fielded, Mesh, Parameters, Steerable
from livesteer.wire import codec

_CATALOGUE = ("", "")
logger = logging.getLogger(__name__)


class Copy(Struct, frozen=True):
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
        self._warned = False

    def empty(self, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        if self._writer:
            try:
                return self._writer.pool.lend(shape, dtype)
            except OSError as error:
                self._warn(error)
        return np.empty(shape, dtype)

    def release(self, array: np.ndarray) -> None:
        if self._writer:
            self._writer.pool.give_back(array)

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
        self._forget(_CATALOGUE)

    def forget(self, key: str) -> None:
        if self._editor:
            self._editor.forget(key)
        for name in [name for name in self._copies if name[0] in (key, "")]:
            self._forget(name)

    def close(self) -> None:
        self._writer = self._editor = None
        self._copies.clear()

    def publish(self, serial: int, step: int, time: float, index: int, objects: Collection[Steerable]) -> None:
        if not self._writer:
            return
        if self._sentinel:
            self._check_sentinel()
        holds: list[Buffer] = []
        head = None
        try:
            catalogue = self._use(self._copies.get(_CATALOGUE) or self._catalogue(objects), holds)[0]
            tables: dict[str, tuple[Ref, ...]] = {}
            shares = {}
            for it in objects:
                if isinstance(it, Fielded):
                    tables[it.key] = self._table(it, holds)
                    shares[it.key] = Share(self._fields(it, serial, holds) if it.count else {}, it.bounds)
                elif isinstance(it, Parameters):
                    tables[it.key], shares[it.key] = (), Share(values=it.values)
            head = Head(step, time, index, catalogue, tables, shares)
        except OSError as error:
            self._warn(error)
        self._writer.publish(serial, head, holds)

    def _catalogue(self, objects: Collection[Steerable]) -> Copy:
        assert self._writer
        data = codec.encode([codec.encode(it.spec) for it in objects])
        return self._copy(_CATALOGUE, None, [np.frombuffer(data, np.uint8)])

    def _table(self, owner: Fielded, holds: list[Buffer]) -> tuple[Ref, ...]:
        name, table = (owner.key, ""), owner.table()
        copy = self._copies.get(name)
        return self._use(copy if copy and copy.source is table else self._copy(name, table, owner.columns()), holds)

    def _fields(self, owner: Fielded, serial: int, holds: list[Buffer]) -> dict[str, tuple[Ref, ...]]:
        assert self._writer
        pool, small = self._writer.pool, {}
        fields: dict[str, tuple[Ref, ...]] = {}
        for turn, (field, declared) in enumerate(owner.stored.items(), serial):
            array, name = owner.arrays.get(field), (owner.key, field)
            if array is None:
                raise UsageError(f"{owner.spec.name}[{field!r}] must be bound to an array before it is published")
            if field in owner.unchanged:
                owner.check_unchanged(field)
                fields[field] = self._use(self._copies[name], holds)
                continue
            stacked = isinstance(array, np.ndarray)
            if not stacked or array.shape != owner.fitting:
                owner.check(field)
            if stacked and (refs := pool.show(array, holds)):
                fields[field] = refs
                if name in self._copies:
                    self._forget(name)
                if not turn % len(owner.stored) and isinstance(owner, Mesh):
                    self._post_sentinel(owner, field, holds[-1])
            elif stacked and not declared.static and array.nbytes < SMALL_BYTES:
                small[field] = array
            else:
                fields[field] = self._use(self._copy(name, None, [array] if stacked else _packed(owner, field)), holds)
                if declared.static:
                    owner.copied(field)
                else:
                    self._forget(name)
        if small:  # these share a buffer, since taking one costs more than filling it
            buffer, stored = pool.store(list(small.values()))
            holds.append(buffer)
            fields.update(zip(small, zip(stored, strict=True), strict=True))
        return fields

    def _post_sentinel(self, mesh: Mesh, field: str, buffer: Buffer) -> None:
        """Remember one line of cells, to catch a solver that writes to what it has published."""
        ghosts, array = mesh.spec.ghosts, mesh.arrays[field]
        middle = [extent // 2 for extent in array.shape[1:-1]]
        line = array[(mesh.layout.row.item(0), *middle, slice(ghosts, -ghosts or None))]
        self._sentinel = (mesh.spec.name, field, buffer, buffer.generation, line, line.tobytes())

    def _check_sentinel(self) -> None:
        assert self._sentinel
        (name, field, buffer, generation, line, before), self._sentinel = self._sentinel, None
        if buffer.generation == generation and line.tobytes() != before:
            raise UsageError(
                f"{name}[{field!r}] was written to after it was published; "
                f"write to a new array from steering.empty, or call {name}.edit first"
            )

    def _copy(self, name: tuple[str, str], source: Any, arrays: list[np.ndarray]) -> Copy:
        assert self._writer
        self._forget(name)
        copy = self._copies[name] = Copy(source, *self._writer.pool.store(arrays))
        return copy

    def _forget(self, name: tuple[str, str]) -> None:
        if self._writer and (copy := self._copies.pop(name, None)):
            self._writer.pool.drop(copy.buffer)

    @staticmethod
    def _use(copy: Copy, holds: list[Buffer]) -> tuple[Ref, ...]:
        copy.buffer.holds += 1
        copy.buffer.exposed = True
        holds.append(copy.buffer)
        return copy.refs

    def _warn(self, error: OSError) -> None:
        if not self._warned:
            self._warned = True
            logger.warning("no room in shared memory (%s); the simulation goes on, but may not be visible", error)


def _packed(mesh: Fielded, field: str) -> list[np.ndarray]:
    assert isinstance(mesh, Mesh)
    patches = mesh.interiors(field)
    starts = np.cumsum([0, *(patch.size for patch in patches)])
    flat = np.concatenate(patches, axis=None) if patches else np.empty(0, mesh.stored[field].dtype)
    return [flat, starts[:-1]]
