"""Binds a compiled solver's arrays, and forgets them as soon as they may have been freed."""

from __future__ import annotations

from collections.abc import Callable, Hashable
from functools import cached_property
from typing import Any

import numpy as np

from livesteer.embed.memory import Allocations, array_at, dtype_of
from livesteer.model.errors import UsageError
from livesteer.rank.objects import Mesh, Points

_VIEWS_PER_FIELD = 3  # so that a solver which takes turns between buffers makes each view once


class Arrays:
    """The arrays of one object, for one layout or one number of points."""

    def __init__(self, owner: Mesh | Points, allocations: Allocations, boundary: Callable[[], int]) -> None:
        self._owner, self._allocations = owner, allocations
        self._boundary = boundary  # It counts the calls of `publish`.
        self._bound: dict[str, Any] = {}  # What the owner was last given for each field.
        self._bound_at: dict[str, int] = {}
        self._views: dict[Hashable, Any] = {}
        self._patches: dict[str, dict[int, np.ndarray]] = {}  # the latest round of each field bound patch by patch
        for name, field in owner.stored.items():
            owner.unbind(name)
            if not self.count:
                self._give(name, np.empty((0, *[0] * owner.spec.dim * isinstance(owner, Mesh)), field.dtype))

    @cached_property
    def count(self) -> int:
        return len(self._owner.layout.level if isinstance(self._owner, Mesh) else self._owner.rows.ids)

    def bind(self, field: str, kind: int, data: int, count: int) -> None:
        def views() -> Any:
            return self._split(field, self._allocations.view(data, dtype_of(kind), (count,), None, self._name(field)))

        self._bind(field, (kind, data, count), views)

    def bind_patches(self, field: str, kind: int, patches: int) -> None:
        starts = array_at(patches, np.uintp, (self.count,), "patches")

        def views() -> list[np.ndarray]:
            return self._allocations.views(starts.tolist(), dtype_of(kind), self._shapes, self._name(field))

        self._bind(field, (kind, starts.tobytes()), views)

    def bind_strided(self, field: str, patch: int, kind: int, data: int, shape: list[int], strides: list[int]) -> None:
        name = self._name(field)
        array = self._allocations.view(data, dtype_of(kind), shape, strides, name)
        if patch == -1:
            self._patches.pop(field, None)
            self._give(field, array)
            self._owner.array(field)
            return
        if not 0 <= patch < len(self._shapes):
            raise UsageError(f"{name} has no patch {patch}, counting from 0; this rank's layout has {self.count}")
        if array.shape != self._shapes[patch]:
            wanted = f"{self._shapes[patch]}, with ghosts and the fastest axis last"
            raise UsageError(f"patch {patch} of {name} has the shape {array.shape}, and its box needs {wanted}")
        patches, owner = self._round_of(field), self._owner
        was_whole, patches[patch] = len(patches) == self.count, array
        if len(patches) < self.count:
            owner.unbind(field)
        elif was_whole and field in owner.bound and array.dtype == owner.dtypes[field]:
            self._bound[field][patch] = array  # a new list for each would take quadratic time
            owner.unchanged.discard(field)
        else:
            self._give(field, [patches[at] for at in range(self.count)])

    def forget(self, freed: np.ndarray) -> None:
        self._views.clear()
        for field in self._patches:
            self._patches[field] = {at: it for at, it in self._round_of(field).items() if it.base is not freed}
        for field, bound in list(self._bound.items()):
            if any(it.base is freed for it in (bound if isinstance(bound, list) else [bound])):
                self._owner.unbind(field)
                del self._bound[field]

    def _round_of(self, field: str) -> dict[int, np.ndarray]:
        """Each binds every patch, so none is left over from an old buffer. One that is whole lasts until a boundary."""
        patches = self._patches.setdefault(field, {})
        if len(patches) == self.count and self._bound_at.get(field) != self._boundary():
            patches.clear()
        return patches

    def _bind(self, field: str, key: Hashable, make: Callable[[], Any]) -> None:
        if (view := self._views.get(key)) is None:
            if len(self._views) >= _VIEWS_PER_FIELD * len(self._owner.stored):
                self._views.clear()
            view = self._views[key] = make()
        self._patches.pop(field, None)
        self._give(field, view)

    def _give(self, field: str, values: Any) -> None:
        self._owner.bind_array(field, values)
        self._bound[field] = values
        self._bound_at[field] = self._boundary()

    def _name(self, field: str) -> str:
        return f"{self._owner.spec.name}[{field!r}]"

    @cached_property
    def _sizes(self) -> np.ndarray:
        if not isinstance(mesh := self._owner, Mesh):
            raise UsageError(f"{mesh.spec.name} is a point set, and has no patches")
        return (mesh.layout.hi - mesh.layout.lo)[:, ::-1] + 2 * mesh.spec.ghosts

    @cached_property
    def _shapes(self) -> list[tuple[int, ...]]:
        return list(map(tuple, self._sizes.tolist()))

    def _split(self, field: str, block: np.ndarray) -> Any:
        name = self._name(field)
        if isinstance(self._owner, Points):
            if len(block) == self.count:
                return block
            if not self.count or not len(block) or len(block) % self.count:
                raise UsageError(
                    f"{name} has {len(block)} elements, which is not the same for each of {self.count} points"
                )
            return block.reshape(self.count, -1)
        sizes = self._sizes
        if (needed := int(sizes.prod(1).sum())) != len(block):
            raise UsageError(f"{name} has {len(block)} elements, and the layout needs {needed}, with ghosts")
        if self.count and (sizes == sizes[0]).all():
            return block.reshape(self.count, *sizes[0])
        parts = np.split(block, sizes.prod(1).cumsum())[:-1]
        return [part.reshape(shape) for part, shape in zip(parts, self._shapes, strict=True)]
