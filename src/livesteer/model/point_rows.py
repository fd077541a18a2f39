"""Joins rows of values whose points differ, as those of a record do when a point is added or deleted."""

from __future__ import annotations

from typing import Any, NamedTuple

import numpy as np


class Rows(NamedTuple):
    """The first axis of `values` runs over steps. If there are `ids`, the second runs over those points."""

    values: np.ndarray
    mask: Any = None
    ids: Any = None


def all_ids(parts: list[Rows]) -> Any:
    """Those of every part. They are sorted, unless all parts agree on another order."""
    lists = [it.ids for it in parts]
    return lists[0] if all([np.array_equal(it, lists[0]) for it in lists]) else np.unique(np.concatenate(lists))


def join(parts: list[Rows]) -> Rows:
    """The parts, one after another. A point is masked at the steps that don't have it."""
    ids = all_ids(parts)
    parts = [it if np.array_equal(it.ids, ids) else _spread(it, ids) for it in parts]
    if len(parts) == 1:
        return parts[0]
    values = np.concatenate([it.values for it in parts])
    if all([it.mask is None for it in parts]):
        return Rows(values, None, ids)
    masks = [np.zeros(it.values.shape, bool) if it.mask is None else it.mask for it in parts]
    return Rows(values, np.concatenate(masks), ids)


def _spread(part: Rows, ids: np.ndarray) -> Rows:
    shape, places = (len(part.values), len(ids), *part.values.shape[2:]), ids.searchsorted(part.ids)
    values, mask = np.zeros(shape, part.values.dtype), np.ones(shape, bool)
    values[:, places], mask[:, places] = part.values, False if part.mask is None else part.mask
    return Rows(values, mask, ids)
