"""A view's answer, as users hold it."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

from livesteer.client import display
from livesteer.client.display import shortfall
from livesteer.model.errors import BadRequest, Incomplete
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import load_view
from livesteer.wire import api

# The built-in views that send the nodes' parts as they came, and leave it to the client to make the result.
PACKING = frozenset(
    f"livesteer.views.{it}"
    for it in ("window:Window", "sampling:Line", "layouts:Layout", "cell_samples:Window", "cell_samples:Line")
)


class Reply:
    """Every piece of it comes from `step`. The view's results, such as `position` or `unit`, are attributes too.

    If any sample is missing, `value` is a masked array with NaN under the mask. `index` is the last command that
    the answer shows, and `skipped` counts the updates that a subscription missed before this one.
    """

    def __init__(self, answer: api.Reply, spec: ObjectSpec, view: str, args: dict[str, Any], skipped: int = 0) -> None:
        self.spec = spec
        self.view = view
        self.args = args
        self.skipped = skipped
        self.run_id, self.parent_run_id = answer.run_id, answer.parent_run_id
        self.attempt = answer.attempt
        self.step = answer.step
        self.time = answer.time
        self.index = answer.index
        result = answer.result
        self.missing = answer.missing
        self.ended = answer.ended
        self.complete = not answer.missing
        if "packed" in result and (path := spec.views[view].path) in PACKING:
            result = load_view(path).unpack(result)  # type: ignore[attr-defined]
        self.result = result
        self.value: Any = result.get("value")
        if "mask" in result:
            value = self.value
            mask = result["mask"]
            if isinstance(value, np.ndarray) and isinstance(mask, np.ndarray) and mask.shape == value.shape:
                self.value = np.ma.masked_array(value, mask, fill_value=np.nan if value.dtype.kind == "f" else None)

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
        from livesteer.client import labelled

        return labelled.to_xarray(self)

    def save(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """As NetCDF (.nc), or for a window as GeoTIFF (.tif), by the name's suffix."""
        from livesteer.client import labelled

        labelled.save(self, path, overwrite)

    def contours(self, levels: Any, lines: bool = False) -> Any:
        """Of a picture, as GeoJSON with a `save`: the polygons above each level, or the `lines` at it."""
        from livesteer.client import meanings
        from livesteer.export.contours import contours
        from livesteer.export.fields import run_attrs

        meanings.check("levels", levels, self.result.get("unit", ""))
        if (self.args.get("axis") or "z") != "z":
            raise BadRequest("an upright plane is on no map, so it has no contours")
        facts = {"field": self.args.get("field") or self.view, "step": self.step, "time": self.time}
        return contours(self.spec, self.result, levels, lines, facts | {"complete": self.complete} | run_attrs(self))

    def __getattr__(self, name: str) -> Any:
        result = self.__dict__.get("result", {})
        if name not in result:
            raise AttributeError(f"this reply has no {name!r}; its view gives {', '.join(result)}")
        return result[name]

    def __dir__(self) -> list[str]:
        return sorted({*super().__dir__(), *self.result})

    def __repr__(self) -> str:
        unit = f" {self.result['unit']}" if self.result.get("unit") else ""
        return f"<Reply {self.title}: {display.summary(self.value)}{unit}{'' if self.complete else ', INCOMPLETE'}>"

    def _repr_html_(self) -> str:
        return display.to_html(self)


def whole(reply: Reply, allow_partial: bool) -> Reply:
    if reply.missing and not allow_partial and api.is_short(reply.missing):
        raise Incomplete(f"{shortfall(reply)}; allow_partial=True returns what arrived", reply)
    return reply
