"""Saltmarsh's speed, and its own views, which run in agents, stations and gateways, never in the ranks."""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer import BadRequest, Param, View
from saltmarsh.options import DRY_M, RING_STEPS

SPEED = "sqrt(u * u + v * v)"  # to the last bit as the solver works out its bounds


class Volume(View):
    """The water in a region: `value` in cubic metres, and `wet_area` in square metres."""

    params: ClassVar[dict[str, Param]] = {"region": Param(type="region")}

    def evaluate(self, pieces: Any, args: dict[str, Any]) -> list[float]:
        volume = wet_area = 0.0
        for stack in pieces.stacks(args["region"]):
            depth = stack["level"]
            np.maximum(np.subtract(depth, stack["bed"], out=depth), 0, out=depth)
            volume += float(depth.sum(where=stack.mask)) * stack.cell_area
            wet_area += int(np.count_nonzero((depth > DRY_M) & stack.mask)) * stack.cell_area
        return [volume, wet_area]

    def merge(self, partials: list[list[float]], args: dict[str, Any]) -> list[float]:
        return [sum(partial[index] for partial in partials) for index in range(2)]

    def finish(self, spec: Any, partials: list[list[float]], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        volume, wet_area = self.merge(partials, args)
        return {"value": float(volume), "unit": "m3", "wet_area": float(wet_area), "units": {"wet_area": "m2"}}


class Series(View):
    """One gauge's level at each of the last steps, oldest first, with the `steps` and its `peak` since it was made."""

    params: ClassVar[dict[str, Param]] = {
        "id": Param(type="int", required=True),
        "steps": Param(RING_STEPS, "steps", low=1, high=RING_STEPS),
    }

    def evaluate(self, pieces: Any, args: dict[str, Any]) -> dict[str, Any] | None:
        rows = pieces.select(ids=[args["id"]])
        if not len(rows):
            return None
        since, peak, peak_step, history = (
            pieces.take(name, rows)[0] for name in ("since", "peak", "peak_step", "history")
        )
        steps = np.arange(max(int(since), pieces.step + 1 - args["steps"]), pieces.step + 1)
        return {
            "value": history[steps % RING_STEPS],
            "steps": steps,
            "peak": float(peak),
            "peak_step": int(peak_step),
            "position": pieces.positions[rows[0]].tolist(),
        }

    def merge(self, partials: list[dict[str, Any]], args: dict[str, Any]) -> dict[str, Any]:
        return partials[0]  # a gauge is on one rank at any step

    def finish(self, spec: Any, partials: list[dict[str, Any]], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        if whole and not partials:
            raise BadRequest(f"there is no gauge {args['id']}; the view `layout` lists them")
        return (partials[0] if partials else {"value": None}) | {"unit": "m", "units": {"peak": "m"}}
