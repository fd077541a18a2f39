"""Turns a request for a track into a monitor, and puts a cost on it."""

from __future__ import annotations

import math
from typing import Any

from livesteer.gateway import monitors
from livesteer.gateway.monitors import name_of
from livesteer.gateway.run_state import RunState
from livesteer.model import cover, crs, params
from livesteer.model.definitions import with_definitions
from livesteer.model.entries import DEFINE, TRACK, Command
from livesteer.model.errors import BadRequest, Overloaded
from livesteer.model.expressions import float32_mark, resolve
from livesteer.model.monitors import Monitor
from livesteer.model.spec import ObjectSpec
from livesteer.model.units import COORDINATES
from livesteer.tracks import windows
from livesteer.views.common import REGION
from livesteer.wire import api

# What a step takes of a rank; see journal/tracks.md. The ranks measure the truth, and go by that.
_SAMPLING_US, _TRACK_US = 30.0, 4.0  # with warm caches
_COLD_MAX, _WARM_S = 4.0, 0.01  # Longer steps leave them colder, and those two up to so many times costlier.
_FOLD_US, _READ_US, _WORK_US = 0.003, 0.004, 0.001  # for a sample: itself, each field, and its expression's weight
_MAP_US, _MAP_SAMPLE_US = 300.0, 0.05  # to leave an interim map on the node; see journal/kept-maps.md


def make(run_state: RunState, call: api.Call) -> Command:
    given = dict(call.args)
    name, spec = given.pop("name", None), run_state.spec(str(given.pop("object", "")))
    spec = with_definitions(spec, run_state.expected_monitors().of(DEFINE))
    spec.check_incarnation(call.incarnation)
    args = {"name": name, "object": spec.name} | params.check(spec, windows.params_of(spec), given)
    keeping = {key: it for key in ("keep_every", "keep_every_time") if (it := args.pop(key)) is not None}
    if len(keeping) > 1 or not all(keeping.values()):
        raise BadRequest("a track takes either keep_every, a number of steps, or keep_every_time, a model time above 0")
    args |= keeping
    args["region"] = (
        params.drawn_region(spec, "region", REGION, given["region"]) if args["region"] else list(spec.domain)
    )
    check_off_seam(spec, args["region"])
    formula = resolve(spec, args["field"])
    if isinstance(formula.source, bytes):
        args["program"] = formula.source.hex()
        args |= float32_mark(spec, args["field"])
    plan = windows.plan_of(spec, args)
    if plan.cover == 0:
        raise BadRequest(f"no sample of that region is in the domain of {spec.name}, {list(spec.domain)}")
    args |= {"axis": args.get("axis", "z"), "offset": None} | plan.args["plane"]
    args["unit"] = formula.field.unit if args["how"] in ("max", "min") else spec.time_unit
    args |= {"extent": plan.args["frame"], "form": windows.form_of(spec)}
    args |= {"reads": list(formula.stored), "calls": list(formula.calls)}
    args["space"] = space_of(spec)
    units = {it: spec.fields[it].unit for it in formula.stored} | {COORDINATES: spec.unit}

    samples, others = math.prod(args["shape"]), run_state.expected_monitors().of(TRACK)
    fixed_us, samples_us, folding_us = _cost_us(run_state, args, formula.weight, plan.cover, others)
    timed_s = run_state.timed_views.get(name_of(window_of(call.args)))
    units = {name: unit for name, unit in units.items() if unit}
    timed_us = folding_us + 1e6 * timed_s * max(run_state.allowance.crowding, 1.0) if timed_s else math.inf
    command = Command("", TRACK, args, cost_us=math.ceil(fixed_us + min(samples_us, timed_us)), units=units)

    monitors.check_name(run_state, command)
    if refusal := run_state.maps_refusal():
        raise Overloaded(f"forgotten tracks' maps are not stored yet, so no track can begin: {refusal}", 5.0)
    if samples + sum(map(windows.samples_in, others)) > windows.ALL_SAMPLES_MAX:
        raise BadRequest(f"a run's tracks may have {windows.ALL_SAMPLES_MAX:,} samples in all; forget one first")
    if command.cost_us > (room_us := monitors.room_us(run_state) - monitors.turns_us(run_state, command)):
        raise monitors.overload(run_state, command, _cure(args["shape"], (0.8 * room_us - fixed_us) / samples_us))
    return command


def check_off_seam(spec: ObjectSpec, region: Any) -> None:
    """A window shows at once that what is over a globe's seam is missing. A monitor would miss it for the whole run."""
    if isinstance(region, list):
        crs.check_off_seam("region", region[0], region[len(region) // 2], spec)


def _cost_us(
    run_state: RunState, args: dict[str, Any], weight: float, tiles: int | None, others: list[Monitor]
) -> tuple[float, float, float]:
    """A guess at what it adds to the others on a core: whatever its shape, for its samples, and to fold those."""
    crowding, share = max(run_state.allowance.crowding, 1.0), (tiles or cover.ALL).bit_count() / cover.SIDE**2
    cores = max(share * run_state.everyone.bit_count() / crowding, 1.0)
    alike = [it for it in others if windows.sampling_of(it.args) == windows.sampling_of(args)]
    reads = set(args["reads"]).difference(*[it.args["reads"] for it in alike])
    cold = min(max(run_state.vitals.step_s / _WARM_S, 1.0), _COLD_MAX)
    sample_us = _FOLD_US + _READ_US * len(reads) + _WORK_US * max(weight - len(args["reads"]), 0.0)
    samples = math.prod(args["shape"]) / cores
    maps = min(1 / args.get("keep_every", math.inf) + run_state.step_time / args.get("keep_every_time", math.inf), 1.0)
    fixed_us = crowding * (cold * (_TRACK_US + _SAMPLING_US * (not alike)) + maps * _MAP_US)
    return fixed_us, samples * (sample_us + maps * _MAP_SAMPLE_US), samples * (_FOLD_US + maps * _MAP_SAMPLE_US)


def window_of(args: dict[str, Any]) -> api.Question:
    """What a track with these arguments reads. That is far less than the guess if many samples share a cell."""
    return api.Question(str(args.get("object")), "window", {it: args[it] for it in windows.SHARED if it in args})


def _cure(shape: Any, share: float) -> str:
    """`share` of its samples would fit, with some room for steps to become quicker."""
    sides = [int(count * math.sqrt(max(share, 0.0))) for count in shape]
    rows, columns = [count - count % 10 if count > 50 else count for count in sides]
    return f"use shape=({rows}, {columns})" if rows and columns else "no shape would fit, so wait for longer steps"


def space_of(spec: ObjectSpec) -> dict[str, Any]:
    """What a map needs of its mesh, for when no rank has that."""
    return {it: getattr(spec, it) for it in ("domain", "crs", "unit", "time_unit")}
