"""The window that a track samples. Its entry holds that window's checked arguments, and each role plans from those."""

from __future__ import annotations

import math
from typing import Any

from msgspec.structs import replace

from livesteer.model.entries import TRACK
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import with_present_masks
from livesteer.model.monitors import LIVE_MAX, Monitor, Monitors
from livesteer.model.outlines import is_nested
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.staggering import staggered_axes
from livesteer.model.view import Plan, load_view
from livesteer.tracks.tiles import HOWS
from livesteer.wire import codec

SAMPLES_MAX = 16_000_000  # of one track
ALL_SAMPLES_MAX = 8 * SAMPLES_MAX
# Ranks keep so many forgotten tracks, if they have no more samples in all than one track may. It is as many as can be
# in force, so those that are forgotten together don't push each other out before they are copied.
FORGOTTEN_MAX = LIVE_MAX[TRACK]
NESTED = "nested"

SHARED = ("field", "region", "shape", "axis", "offset")  # the window's parameters that a track takes too


def path_of(spec: ObjectSpec) -> str:
    """Of the built-in window, even if the solver has its own view of that name."""
    if "window" not in spec.traits.views:
        raise BadRequest(f"{spec.name} is a {spec.traits.noun}, which has no window to track; record a view of it")
    return f"livesteer.views.{spec.traits.views['window']}"


def view_of(spec: ObjectSpec) -> Any:
    return load_view(path_of(spec))


def form_of(spec: ObjectSpec) -> str:
    """What ranks that lack the object must know of it."""
    return NESTED if is_nested(spec) else spec.kind


def params_of(spec: ObjectSpec) -> dict[str, Param]:
    """What `track` takes after the name, in order."""
    shared = {name: it for name, it in view_of(spec).params.items() if name in SHARED}
    return {
        "field": shared["field"],
        "how": Param("max", choices=HOWS, type="str"),
        **shared,
        "shape": replace(shared["shape"], max_items=SAMPLES_MAX),
        "min_level": Param(0, low=0, high=spec.levels - 1, type="int", doc="Coarser cells are ignored."),
        "keep_every": Param(low=1, type="int", nullable=True, doc="Also store the map at each multiple of this step."),
        "keep_every_time": Param(low=0, type="float", nullable=True, doc="Or at each multiple of this model time."),
    }


def plan_of(spec: ObjectSpec, args: dict[str, Any]) -> Plan:
    view = view_of(spec)
    checked = {name: args[name] if name in SHARED else it.default for name, it in view.params.items()}
    if "program" in args:
        checked["field"] = with_present_masks(spec, bytes.fromhex(args["program"]))
    plan: Plan = view.lay_out(spec, checked | {"by_level": args["min_level"] > 0, "halved": staggered_axes(spec)}, 1)
    return plan


def sampling_of(args: dict[str, Any]) -> bytes:
    """Equal for tracks that are sampled together. A solver's function that raises stops only those that call it."""
    return codec.encode(
        [args[it] for it in ("object", "form", "region", "shape", "axis", "offset", "min_level", "calls")]
    )


def samples_in(order: Monitor) -> int:
    return int(math.prod(order.args["shape"]))


def kept_by_ranks(orders: Monitors) -> list[Monitor]:
    """The tracks in force, and then the last that were forgotten."""
    kept, samples = orders.of(TRACK), 0
    for order in [it for it in reversed(orders.ended.values()) if it.kind == TRACK][:FORGOTTEN_MAX]:
        if (samples := samples + samples_in(order)) <= SAMPLES_MAX:
            kept.append(order)
    return kept
