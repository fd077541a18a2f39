"""Joins rows of values whose points differ, as those of a record do when a point is added or deleted."""

from __future__ import annotations

import math
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.errors import BadRequest


class Rows(NamedTuple):
    """The first axis of `values` runs over steps. If there are `ids`, the second runs over those points."""

    values: np.ndarray
    mask: Any = None
    ids: Any = None


def shapes_differ(parts: list[Rows]) -> bool:
    """In more than their steps and their points. A part with no points has no shape of its own."""
    shapes = {it.values.shape[1 if it.ids is None else 2 :] for it in _telling(parts)}
    return len(shapes) > 1 or len({it.ids is None for it in parts}) > 1


def _all_ids(parts: list[Rows]) -> Any:
    """Those of every part. They are sorted, unless all parts agree on another order."""
    if all([np.array_equal(it.ids, parts[0].ids) for it in parts]):
        return parts[0].ids
    return np.unique(np.concatenate([it.ids for it in _telling(parts)]))


def join(name: str, parts: list[Rows], bytes_max: int) -> Rows:
    """The parts, one after another. A point is masked at the steps that don't have it.

    If each step brings new points, the table grows as the square of the steps. So one that is over `bytes_max` is
    refused if it is mostly masked.
    """
    if len(parts) == 1:
        return parts[0]
    ids, like = _all_ids(parts), _telling(parts)[0].values
    if ids is not None:
        size = sum([len(it.values) for it in parts]) * len(ids) * math.prod(like.shape[2:]) * like.itemsize
        if size > max(bytes_max, 2 * sum([it.values.nbytes for it in parts])):
            raise BadRequest(f"too many points come and go in these steps of {name!r}; ask for fewer")
    parts = [it if np.array_equal(it.ids, ids) else _spread(it, ids, like) for it in parts]
    values = np.concatenate([it.values for it in parts])
    if all([it.mask is None for it in parts]):
        return Rows(values, None, ids)
    masks = [np.zeros(it.values.shape, bool) if it.mask is None else it.mask for it in parts]
    return Rows(values, np.concatenate(masks), ids)


def _telling(parts: list[Rows]) -> list[Rows]:
    return [it for it in parts if it.ids is None or len(it.ids)] or parts[:1]


def _spread(part: Rows, ids: np.ndarray, like: np.ndarray) -> Rows:
    like = part.values if len(part.ids) else like
    shape, places = (len(part.values), len(ids), *like.shape[2:]), ids.searchsorted(part.ids)
    values, mask = np.zeros(shape, like.dtype), np.ones(shape, bool)
    if len(places):
        values[:, places], mask[:, places] = part.values, False if part.mask is None else part.mask
    return Rows(values, mask, ids)
