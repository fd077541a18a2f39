"""A view's answer, as users hold it."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

from livesteer.client import labelled
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api

GAPS_NAMED_MAX = 5
STOCK_WINDOW = "livesteer.views.window:Window"


def spans(numbers: list[int]) -> str:
    """Such as `0-3, 7`."""
    runs: list[list[int]] = []
    for number in sorted(numbers):
        if runs and number == runs[-1][-1] + 1:
            runs[-1][1:] = [number]
        else:
            runs.append([number])
    return ", ".join("-".join(map(str, run)) for run in runs)


def shortfall(answer: api.Reply | Reply) -> str:
    """What an incomplete answer lacks, in words."""
    gaps = [
        f"{gap.node or 'an unknown node'} (ranks {spans(gap.ranks) or 'unknown'}: {gap.reason})"
        for gap in answer.missing[:GAPS_NAMED_MAX]
    ]
    more = len(answer.missing) - len(gaps)
    return f"step {answer.step} lacks {', '.join(gaps)}" + (f" and {more} more" if more else "")


class Reply:
    """Every piece of it comes from `step`. The view's results, such as `position` or `unit`, are attributes too.

    If any sample is missing, `value` is a masked array with NaN under the mask. `index` is the last command that
    the answer shows, and `skipped` counts the updates that a subscription missed before this one.
    """

    def __init__(self, answer: api.Reply, spec: ObjectSpec, view: str, args: dict[str, Any], skipped: int = 0) -> None:
        self.spec, self.view, self.args, self.skipped = spec, view, args, skipped
        self.attempt, self.step, self.time, self.index = answer.attempt, answer.step, answer.time, answer.index
        self.result, self.missing, self.ended = answer.result, answer.missing, answer.ended
        self.complete = not answer.missing
        if "packed" in self.result and spec.views[view].path == STOCK_WINDOW:
            from livesteer.views.window import unpack

            self.result = unpack(spec, self.result)
        self.value: Any = self.result.get("value")
        mask = self.result.get("mask")
        if isinstance(self.value, np.ndarray) and isinstance(mask, np.ndarray) and mask.shape == self.value.shape:
            self.value = np.ma.masked_array(
                self.value, mask, fill_value=np.nan if self.value.dtype.kind == "f" else None
            )

    @property
    def mask(self) -> Any:
        """True for each missing sample. A NaN that is not masked is the simulation's own."""
        return self.result["mask"] if "mask" in self.result else np.zeros(np.shape(self.value), bool)

    @property
    def title(self) -> str:
        field = self.args.get("field")
        return f"{self.spec.name}.{self.view}({field or ''}) at step {self.step}, time {self.time:g}"

    def to_xarray(self) -> Any:
        """A DataArray with coordinates, units, step and time, or a Dataset if `value` has several columns."""
        return labelled.to_xarray(self)

    def save(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """As NetCDF (.nc), or for a window as GeoTIFF (.tif), by the name's suffix."""
        labelled.save(self, path, overwrite)

    def __getattr__(self, name: str) -> Any:
        result = self.__dict__.get("result", {})
        if name not in result:
            raise AttributeError(f"this reply has no {name!r}; its view gives {', '.join(result)}")
        return result[name]

    def __dir__(self) -> list[str]:
        return sorted({*super().__dir__(), *self.result})

    def __repr__(self) -> str:
        from livesteer.client.display import summary

        unit = f" {self.result['unit']}" if self.result.get("unit") else ""
        return f"<Reply {self.title}: {summary(self.value)}{unit}{'' if self.complete else ', INCOMPLETE'}>"

    def _repr_html_(self) -> str:
        from livesteer.client.display import to_html

        return to_html(self)
