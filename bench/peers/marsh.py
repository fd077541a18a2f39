"""Saltmarsh as a peer sees it from inside a rank: its declarations, its patches, and the commands of the load."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.structs import replace

from bench.record import Record
from bench.turns import Plan
from livesteer import commands, views
from livesteer.compat.rules import CURRENT
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.region import Region
from livesteer.model.spec import CommandSpec, Field, ObjectSpec, Param
from saltmarsh import Boundary
from saltmarsh.views import SPEED

FIELDS = ("level", "u", "v", "inflow")


def declare(domain: Any, cells: Any) -> list[ObjectSpec]:
    """`water`, `breach` and `turns`, with as much of each as the load uses."""
    fields = {name: Field(writable=True) for name in FIELDS} | {"speed": Field(derive=SPEED)}
    water = ObjectSpec("water", "mesh", domain=tuple(domain), cells=tuple(cells), levels=5, fields=fields)
    breach = ObjectSpec("breach", "parameters", params={"inflow": Param(0.0, type="float")})
    timetable = {name: Param(type=type(value).__name__) for name, value in Plan()._asdict().items()}
    refine = CommandSpec({"region": Param(type="region"), "hold_steps": Param(type="int")})
    reset = CommandSpec({"region": Param(type="region")})

    def complete(spec: ObjectSpec, **own: CommandSpec) -> ObjectSpec:
        builtin = {name: declared for name, (declared, _) in commands.builtin_commands(spec).items()}
        return replace(spec, views=views.builtin_views(spec.kind), commands=builtin | own)

    return [
        complete(water, refine=refine, reset=reset),
        complete(breach),
        complete(ObjectSpec("turns", "parameters", params=timetable)),
    ]


class Marsh:
    """One rank's `water`. It is also the target that Livesteer's built-in commands expect."""

    rules = CURRENT

    def __init__(self, boundary: Any) -> None:
        self.spec = declare(boundary.domain, boundary.cells)[0]
        self._handlers = {name: handler for name, (_, handler) in commands.builtin_commands(self.spec).items()}
        self._revision = None
        self.turns = Plan()._asdict()
        self.update(boundary)

    def update(self, boundary: Any) -> None:
        self._boundary = boundary
        if boundary.revision != self._revision:
            columns = (boundary.level, boundary.lo, boundary.hi, boundary.row)
            self._revision, self.layout = boundary.revision, Layout(*(np.array(one, np.int64) for one in columns))

    def part(self) -> MeshPart:
        boundary = self._boundary
        bounds = {"speed": (None, boundary.model.speed_bounds())} if boundary.model.options.bounds else {}
        return MeshPart(boundary.comm.rank, self.layout, {name: boundary.fields[name] for name in FIELDS}, bounds)

    def array(self, field: str) -> np.ndarray:
        return self._boundary.fields[field]

    def announce(self, field: str, rows: Any) -> None:
        """A peer keeps no frame that would need the old values."""

    def edit(self, field: str, rows: Any, announced: bool = False) -> np.ndarray:
        return self.array(field)

    def apply(self, target: str, name: str, args: dict[str, Any]) -> None:
        """Collective."""
        if target == "breach":
            self._boundary.breach["inflow"] = args["inflow"]
        elif target == "turns":
            self.turns = args
        elif name == "reset":
            self._boundary.model.reset(Region.parse(args["region"]))
            self._boundary.model.refresh_dt(noted=True)
        elif name == "refine":
            self._boundary.model.refine(Region.parse(args["region"]), 1, args["hold_steps"])
            self.update(Boundary(self._boundary.model))
        else:
            self._handlers[name](self, **args | {"region": Region.parse(args["region"])})


def repeat_commands(record: Record) -> Callable[[Any], None]:
    """A hook for Saltmarsh that applies a peer's commands at the steps that its history gives."""
    by_step = defaultdict(list)
    for entry in record.logged:
        by_step[entry.step].append(entry)
    marsh: Marsh | None = None

    def hook(boundary: Any) -> None:
        nonlocal marsh
        marsh = marsh or Marsh(boundary)
        marsh.update(boundary)
        for entry in by_step.get(boundary.step, ()):
            marsh.apply(entry.object, entry.name, entry.args)

    return hook
