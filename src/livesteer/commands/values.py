"""How a write's value changes a stored one, within the field's limits."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import cache, cached_property, partial
from typing import Any, Protocol

import numpy as np

from livesteer.compat.rules import Rules
from livesteer.model.expressions import resolve
from livesteer.model.shortfall import FAINT, NOTABLE, Shortfall, Tally
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import read_field

SET, ADD = "set", "add"
_CLIPPING_MAX = 1e-9  # A sum that only rounding takes past the limit, as 0.1 + 0.2 is past 0.3, has arrived too.
_TINY = 1e-30  # Near zero, floats are no closer together than they are here.


class Target(Protocol):
    spec: ObjectSpec
    rules: Rules  # of the command's log format

    layout: Any  # of a mesh
    topology: Any  # of an unstructured one

    def array(self, field: str) -> Any: ...
    def part(self) -> Any: ...
    def announce(self, field: str, rows: np.ndarray) -> None: ...
    def edit(self, field: str, rows: np.ndarray, *, announced: bool) -> Any: ...
    def __setitem__(self, name: str, value: Any) -> None: ...


@cache
def _range_of(dtype: np.dtype) -> tuple[Any, Any]:
    if dtype.kind == "f":
        return float(np.finfo(dtype).min), float(np.finfo(dtype).max)
    return (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)


@cache
def _precision_of(dtype: np.dtype) -> float:
    return float(np.finfo(dtype).eps) if dtype.kind == "f" else 0.0


def limits(field: Field, dtype: np.dtype) -> tuple[Any, Any]:
    """What a command may write: the field's range, within its type's."""
    low, high = _range_of(dtype)
    if field.low is not None and field.low > low:
        low = field.low if dtype.kind == "f" else math.ceil(field.low)
    if field.high is not None and field.high < high:
        high = field.high if dtype.kind == "f" else math.floor(field.high)
    return low, high


def put(field: Field, cells: np.ndarray, values: Any, where: Any) -> None:
    """The values were checked against the field's range when they were logged, and a later attempt repeats them."""
    np.copyto(cells, values, "unsafe", where)


@np.errstate(all="ignore")
def _add(field: Field, cells: np.ndarray, values: Any, where: Any) -> None:
    """A sum stops at the field's limit, and a value that is already past it is left alone."""
    low, high = limits(field, cells.dtype)
    sums, rises = _sums(cells, values), np.greater(values, 0)
    for own, stop, keep, limit in ((rises, np.minimum, np.maximum, high), (~rises, np.maximum, np.minimum, low)):
        if own.any():
            keep(cells, stop(sums, limit), out=cells, where=where & own, casting="unsafe")


def _keep(extreme: np.ufunc, field: Field, cells: np.ndarray, values: Any, where: Any) -> None:
    extreme(cells, np.asarray(values).astype(cells.dtype), out=cells, where=where)


# By `how`. Each changes cells in place, by a number or an array, where a mask is true.
CHANGES: dict[str, Callable[[Field, np.ndarray, Any, Any], None]] = {
    SET: put,
    ADD: _add,
    "max": partial(_keep, np.maximum),
    "min": partial(_keep, np.minimum),
}


def _sums(cells: np.ndarray, values: Any) -> np.ndarray:
    """In a type that is wide enough."""
    if cells.dtype.kind == "f":
        return np.add(cells, values, dtype=np.float64)
    if cells.dtype.itemsize < 8:
        return cells.astype(np.int64) + np.asarray(values, np.float64).clip(-(2.0**40), 2.0**40).astype(np.int64)
    return cells.astype(object) + np.frompyfunc(int, 1, 1)(values)


def adds_plainly(field: Field, dtype: np.dtype, least: float, most: float, value: float) -> bool:
    """Whether any cell in this range would gain all of the value, and meet no limit."""
    low, high = limits(field, dtype)
    is_resolved = max(most, -least, _TINY) * _precision_of(dtype) < NOTABLE * abs(value)
    return bool(is_resolved and low <= least + value and most + value <= high)


def may_round(dtype: np.dtype, least: float, most: float, value: float) -> bool:
    """Whether a cell in this range may round the value by enough to be reported."""
    return (max(most, -least) + abs(value)) * _precision_of(dtype) / 2 > FAINT * abs(value)


def _tally_of_sums(
    asked: np.ndarray, gained: np.ndarray, lost: np.ndarray, where: Any, volumes: Callable[[], Any]
) -> Tally | None:
    """A number is judged only by the cells that round it, since the ranks that add it plainly tell nothing."""
    is_rounded = (lost > FAINT * np.abs(asked)) & (lost < math.inf)
    is_rounded = is_rounded if where is True else is_rounded & where
    count, changed, missing = np.count_nonzero(is_rounded), gained[is_rounded], lost[is_rounded]
    if asked.ndim:
        weights = np.broadcast_to(volumes(), lost.shape)
        total, size = np.broadcast_to(asked, lost.shape)[is_rounded].sum(), (np.abs(asked) * weights).sum(where=where)
        missing = missing * weights[is_rounded]
    else:
        total, size = asked * count, abs(asked) * count
    if not size:
        return None
    return Tally(
        rounded=int(count),
        sums_asked=float(total),
        sums_changed=float(changed.sum()),
        missing=float(missing.sum()),
        size=float(size),
    )


class Write:
    """What one write does to the values that it selects on a rank, whatever kind of object holds them.

    `value` is the command's number or its whole array, and `program` is its `where`, packed and in hexadecimal.
    As the write is staged, `shortfall` adds up what makes it partial for certain, and `tally` all that it loses.
    """

    def __init__(self, target: Target, field: str, value: Any, how: str, program: str) -> None:
        self.target, self.field, self.how = target, field, how
        self.declared = target.spec.fields[field]
        self.condition = resolve(target.spec, bytes.fromhex(program)) if program else None
        self.shortfall: Shortfall | None = None
        self.tally: Tally | None = None
        self._value = value

    @property
    def keeps_integral(self) -> bool:
        """Whether all of an array is meant to arrive, so that an edge which misplaces some of it falls short."""
        return self.how in (SET, ADD) and not self.condition

    def fall_short(self, more: Shortfall | None) -> None:
        if more:
            self.shortfall = more + self.shortfall

    def count(self, more: Tally | None) -> None:
        if more:
            self.tally = more + self.tally

    def allowed(self, read: Callable[[str], np.ndarray]) -> Any:
        """Where its `where` holds, given a way to read a stored field at some places. A NaN doesn't hold."""
        if not self.condition:
            return True
        # A derived field's function may work in its arguments, so it gets copies.
        met = read_field(self.target.spec, self.condition.source, lambda name: np.array(read(name)))
        return np.abs(met) > 0

    def competed(self, extreme: np.ufunc, cells: np.ndarray, values: np.ndarray, is_partly: np.ndarray) -> np.ndarray:
        """For an array that is resampled by an extreme. In a cell that it covers partly, to do nothing competes."""
        if self.how == ADD:
            return np.where(is_partly, extreme(np.zeros_like(values), values), values)
        values = values.astype(cells.dtype)
        return np.where(is_partly, extreme(cells, values), values)

    def foresee(self, cells: np.ndarray, values: Any, where: Any, volumes: Callable[[], Any]) -> None:
        """Note how far these cells will fall short, for any write but a set."""
        if self.how == ADD:
            self.fall_short(self._shortfall_of_add(cells, values, where, volumes))
        elif cells.dtype.kind == "f" and (count := int((np.isnan(cells) & where).sum())):
            self.fall_short(Shortfall(nonfinite=count))

    @np.errstate(all="ignore")
    def count_rounding(self, cells: np.ndarray, value: float, where: Any = True) -> None:
        """For a number that `adds_plainly`."""
        gained = np.subtract(_sums(cells, value).astype(cells.dtype), cells, dtype=np.float64)
        self.count(_tally_of_sums(np.asarray(value), gained, np.abs(gained - value), where, lambda: 1.0))

    @cached_property
    def _largest(self) -> float:
        """A cell's loss is judged against the largest increment, as the faint tails of an array are always lost."""
        return max(abs(float(np.min(self._value))), abs(float(np.max(self._value))))

    @np.errstate(all="ignore")
    def _shortfall_of_add(
        self, cells: np.ndarray, values: Any, where: Any, volumes: Callable[[], Any]
    ) -> Shortfall | None:
        """The least and greatest of the cells usually show that a number will arrive in all of them."""
        field, (low, high) = self.declared, limits(self.declared, cells.dtype)
        if not np.ndim(values):
            values = values if cells.dtype.kind == "f" else int(values)
            if not values:
                return None
            if adds_plainly(field, cells.dtype, *(span := (cells.min().item(), cells.max().item())), values):
                if may_round(cells.dtype, *span, values):
                    self.count_rounding(cells, values, where)
                return None
        _add(field, new := cells.copy(), values, True)
        asked, sums = np.asarray(values, np.float64), _sums(cells, values)
        gained = (_sums(new, 0) - _sums(cells, 0)).astype(np.float64)
        past, lost = np.where(asked > 0, sums > high, sums < low), np.abs(gained - asked)
        self.count(_tally_of_sums(asked, gained, lost, where, volumes))
        short = where & (asked != 0) & ~(lost <= np.where(past, _CLIPPING_MAX, NOTABLE) * np.abs(asked))
        if short.any():
            short &= ~(lost <= np.where(past, _CLIPPING_MAX, NOTABLE) * self._largest)
        if not (count := int(short.sum())):
            return None
        finite = short & np.isfinite(gained)
        return Shortfall(
            clipped=int((finite & past).sum()),
            rounded=int((finite & ~past).sum()),
            nonfinite=count - int(finite.sum()),
            asked=float(np.broadcast_to(asked, short.shape)[short].sum() if asked.ndim else asked * count),
            changed=float(gained[finite].sum()),
        )
