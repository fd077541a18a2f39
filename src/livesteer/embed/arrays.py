"""Where a compiled solver's fields are.

A field that changes is bound only inside the object's binder: a callback that is run whenever that field is needed, so
no pointer outlives the library call that asked for it. A static field may also be bound once, from anywhere.

The shim writes each `livesteer_bind` call down as a row of numbers. A binder's rows reach Python in one piece, and rows
that were seen before need no new views. See journal/compiled-contracts.md.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from livesteer.embed.device import Callbacks, Transfer
from livesteer.embed.memory import Allocations, array_at, dtype_of
from livesteer.model.errors import UsageError
from livesteer.rank.bindings.binding import Asked, Binding, Finish, Unusable
from livesteer.rank.objects.objects import Mesh, Points
from livesteer.rank.objects.unstructured import Unstructured

AXES_MAX = 4
ROW = np.dtype(  # as `struct row` in shim.c
    [(name, np.int64) for name in ("form", "type", "patch", "address", "size")]
    + [(name, np.int64, AXES_MAX) for name in ("shape", "strides")]
)
BLOCK, POINTERS, POINTER, STRIDED = range(4)  # A row's form. `size` counts a block's elements, or else axes.
WHOLE = -1  # in place of a patch
_VIEWS_PER_FIELD = 3  # so that a solver which takes turns between buffers makes each view once
_BARE = (
    "can change or move, so bind it inside a callback, and give that to livesteer_binder. "
    "If it is a constant, declare it with static = true"
)

# It is given a field's name and the number of patches, and returns that field's rows or the cause of its failure.
Binder = Callable[[str, int], bytes | str]


class _Asked(Asked):
    """A field that the binder is asked for."""

    def __init__(self, arrays: Arrays, field: str, binder: Binder) -> None:
        self._arrays = arrays
        self._field = field
        self._binder = binder
        self._views: deque[tuple[bytes, Any]] = deque(maxlen=_VIEWS_PER_FIELD)

    def read(self) -> Any:
        rows = self._binder(self._field, self._arrays.count)
        if isinstance(rows, str):
            raise Unusable(f"has a binder that failed: {rows}")
        for seen, values in self._views:  # Comparing many patches' rows is ten times as quick as hashing them.
            if seen == rows:
                return values
        values = self._arrays.values_of(self._field, np.frombuffer(rows, ROW))
        self._views.appendleft((rows, values))
        return values

    def begin_write(self, values: Any, rows: Any) -> Finish | None:
        """Only built-in writes name rows. A handler writes the solver's own variables, and may free what was bound."""
        return None if rows is None else super().begin_write(values, rows)

    def forget(self) -> None:
        self._views.clear()


class _Patchwise(Binding):
    """A static field that is given one patch at a time."""

    def __init__(self, count: int) -> None:
        self.patches: list[Any] = [None] * count

    def read(self) -> Any:
        return _complete(self.patches)


class Arrays:
    """The bindings of one object's fields."""

    def __init__(self, owner: Mesh | Unstructured | Points, allocations: Allocations) -> None:
        self._owner = owner
        self._allocations = allocations
        self._asked: dict[str, _Asked] = {}  # These outlast layouts, so that a binder's writes are proved only once.
        self._given: dict[str, Any] = {}  # The static fields' arrays that were bound outside the binder.
        self._on_device: dict[str, Callbacks] = {}  # These outlast layouts too, and come before the binder.
        self.reset()

    def reset(self) -> None:
        """For a new layout or number of points, after which the old arrays may be freed."""
        owner = self._owner
        self.count = len(owner.columns()[0])
        self._shapes: dict[Any, np.ndarray] = {}  # of patches, by margin
        self._stack_shapes: dict[str, Any] = {}
        self._given.clear()
        for field in owner.stored:
            self._leave_to_binder(field)

    def set_binder(self, binder: Binder) -> None:
        """It is tried at once, so that a mistake shows here and not in some later query."""
        self._asked = {field: _Asked(self, field, binder) for field in self._owner.stored}
        for field in [it for it in self._owner.stored if it not in self._given]:
            self._leave_to_binder(field)
            if self.count and field not in self._owner.static:
                self._owner.array(field)

    def bind(self, field: str, row: np.ndarray) -> None:
        """One call from outside the binder."""
        owner = self._owner
        self._check_stored(field)
        if field not in owner.static:
            raise owner.misfit(field, _BARE)
        try:
            if row["patch"][0] == WHOLE:
                self._bind_whole(field, self.values_of(field, row))
            else:
                self._bind_patch(field, row[0])
        except Unusable as problem:
            raise owner.misfit(field, str(problem)) from None

    def bind_device(self, field: str, read: Transfer, write: Transfer | None, survey: Transfer | None) -> None:
        owner = self._owner
        self._check_stored(field)
        if owner.stored[field].writable and not write:
            raise owner.misfit(field, "has no write callback; give it one, or declare it with writable = false")
        self._on_device[field] = Callbacks(owner.dtypes[field], partial(self._shape, field), read, write, survey)
        self._given.pop(field, None)
        self._leave_to_binder(field)
        if write:
            owner.allow_writes(field)

    def forget(self, freed: np.ndarray) -> None:
        """Drop every view of an allocation that has been released."""
        for field, given in list(self._given.items()):
            if isinstance(binding := self._owner.bound.get(field), _Patchwise):
                binding.patches = self._given[field] = [None if _is_in(it, freed) else it for it in given]
                self._owner.bind(field, binding)
            elif any(_is_in(it, freed) for it in (given if isinstance(given, list) else [given])):
                del self._given[field]
                self._leave_to_binder(field)
        for binding in self._owner.bound.values():
            if isinstance(binding, _Asked):
                binding.forget()

    def values_of(self, field: str, rows: np.ndarray) -> Any:
        """The array, or the list of patches, that these calls describe. A later call overrides an earlier."""
        if not len(rows):
            raise Unusable("is not bound by its object's binder")
        try:
            if (last := rows[-1])["patch"] == WHOLE:
                return self._whole(field, last)
            if (rows["form"] == POINTER).all():
                return self._pointed_to(field, rows["address"][-self.count :], last)
            if self._is_each_in_turn(field, rows):
                shapes, strides = (rows[name][:, : last["size"]].copy() for name in ("shape", "strides"))
                return self._allocations.views(rows["address"], dtype_of(last["type"]), shapes, strides)
            patches: list[Any] = [None] * len(self._sizes(field))
            for row in rows[rows["patch"] != WHOLE]:
                array = self._patch(field, row)
                patches[row["patch"]] = array
            return _complete(patches)
        except UsageError as error:
            raise Unusable(f"can't be bound: {error}") from None

    def _is_each_in_turn(self, field: str, rows: np.ndarray) -> bool:
        """Whether they give every patch once, in order and with its own shape, as a Fortran loop does."""
        sizes = self._sizes(field)[:, -self._owner.spec.axes :]
        axes = sizes.shape[1]
        is_alike = (rows["form"] == STRIDED) & (rows["size"] == axes) & (rows["type"] == rows["type"][0])
        in_turn = np.array_equal(rows["patch"], np.arange(self.count))
        return bool(in_turn and is_alike.all() and (rows["shape"][:, :axes] == sizes).all())

    def _check_stored(self, field: str) -> None:
        if field not in (owner := self._owner).stored:
            raise UsageError(f"{owner.spec.name} stores no field {field!r}; it has {', '.join(owner.stored)}")

    def _shape(self, field: str) -> Any:
        """Of a field on a device: a stack's, or a list of each patch's."""
        if isinstance(self._owner, Unstructured):
            return (self._owner.rows_of(field),)
        if field not in self._stack_shapes:
            shapes = list(map(tuple, self._sizes(field).tolist())) if isinstance(self._owner, Mesh) else [()]
            self._stack_shapes[field] = (self.count, *shapes[0]) if len(set(shapes)) == 1 else shapes
        return self._stack_shapes[field]

    def _leave_to_binder(self, field: str) -> None:
        owner = self._owner
        if not self.count:
            shape = (0, *[0] * owner.spec.dim * isinstance(owner, Mesh))
            owner.bind_array(field, np.empty(shape, owner.dtypes[field]))
        elif callbacks := self._on_device.get(field):
            owner.bind(field, callbacks)
        elif asked := self._asked.get(field):
            asked.forget()
            owner.bind(field, asked)
        else:
            owner.unbind(field)

    def _bind_whole(self, field: str, values: Any) -> None:
        self._owner.bind_array(field, values)
        self._given[field] = values
        self._owner.array(field)

    def _bind_patch(self, field: str, row: np.void) -> None:
        array = self._patch(field, row)
        binding = self._owner.bound.get(field)
        binding = binding if isinstance(binding, _Patchwise) else _Patchwise(self.count)
        binding.patches[row["patch"]] = array
        self._given[field] = binding.patches
        self._owner.bind(field, binding)

    def _whole(self, field: str, row: np.void) -> Any:
        if row["form"] == POINTERS:
            return self._pointed_to(field, array_at(int(row["address"]), np.uintp, (self.count,), "patches"), row)
        if row["form"] == STRIDED:
            return self._strided(row)
        shape = (int(row["size"]),)
        return self._split(field, self._allocations.view(int(row["address"]), dtype_of(row["type"]), shape, None, "it"))

    def _pointed_to(self, field: str, starts: np.ndarray, row: np.void) -> list[np.ndarray]:
        return self._allocations.views(starts, dtype_of(row["type"]), self._sizes(field))

    def _strided(self, row: np.void) -> np.ndarray:
        if not 1 <= (axes := row["size"]) <= AXES_MAX:
            raise Unusable(f"needs a shape and strides, of 1 to {AXES_MAX} axes")
        shape, strides = (row[name][:axes].tolist() for name in ("shape", "strides"))
        return self._allocations.view(int(row["address"]), dtype_of(row["type"]), shape, strides, "it")

    def _patch(self, field: str, row: np.void) -> np.ndarray:
        shapes = self._sizes(field)
        if not 0 <= (patch := row["patch"]) < self.count:
            raise Unusable(f"has no patch {patch}, counting from 0; this rank's layout has {self.count}")
        shape = tuple(shapes[patch].tolist())
        if row["form"] == POINTER:
            return self._allocations.view(int(row["address"]), dtype_of(row["type"]), shape, None, "it")
        if (array := self._strided(row)).shape != (shape := shape[-self._owner.spec.axes :]):
            wanted = f"{shape}, with ghosts and the fastest axis last"
            raise Unusable(f"has the shape {array.shape} in patch {patch}, and its box needs {wanted}")
        return array

    def _sizes(self, field: str) -> np.ndarray:
        mesh = self._mesh()
        if (margin := mesh.margins[field]) not in self._shapes:
            self._shapes[margin] = (mesh.layout.hi - mesh.layout.lo + margin)[:, ::-1].copy()
        return self._shapes[margin]

    def _mesh(self) -> Mesh:
        if not isinstance(mesh := self._owner, Mesh):
            raise Unusable(f"belongs to a {mesh.spec.traits.noun}, which has no patches")
        return mesh

    def _split(self, field: str, block: np.ndarray) -> Any:
        if isinstance(self._owner, Unstructured):
            return block
        if isinstance(self._owner, Points):
            if len(block) == self.count:
                return block
            if not self.count or not len(block) or len(block) % self.count:
                raise Unusable(f"has {len(block)} elements, which is not the same for each of {self.count} points")
            return block.reshape(self.count, -1)
        sizes = self._sizes(field)
        if (needed := int(sizes.prod(1).sum())) != len(block):
            raise Unusable(f"has {len(block)} elements, and the layout needs {needed}, with ghosts")
        if self.count and (sizes == sizes[0]).all():
            return block.reshape(self.count, *sizes[0])
        parts = np.split(block, sizes.prod(1).cumsum())[:-1]
        return [part.reshape(shape) for part, shape in zip(parts, sizes.tolist(), strict=True)]


def _is_in(array: np.ndarray | None, allocation: np.ndarray) -> bool:
    return array is not None and array.base is allocation


def _complete(patches: list[Any]) -> list[np.ndarray]:
    if missing := [at for at, patch in enumerate(patches) if patch is None]:
        raise Unusable(f"has no array for patch {missing[0]}, counting from 0; bind every patch")
    return list(patches)
