"""The units that give a command's numbers their meaning. An entry states them, so no later attempt misreads it."""

from __future__ import annotations

from livesteer.model.entries import Command
from livesteer.model.programs import Program
from livesteer.model.spec import ObjectSpec

COORDINATES = "the coordinates"  # no parameter can have this name


def units_of(spec: ObjectSpec, command: Command) -> dict[str, str]:
    """By parameter or field, as this declaration has them. What has no unit is left out."""
    declared = spec.commands[command.name].params
    units = {}
    for name in (*command.args, *[it.param for it in command.uploads]):
        if (param := declared.get(name)) is None:
            continue
        if param.type in ("region", "point"):
            units[COORDINATES] = spec.unit
        elif param.type == "field" and command.args[name] in spec.fields:
            units[command.args[name]] = spec.fields[command.args[name]].unit
        else:
            units[name] = param.unit
    if command.builtin and spec.traits.spatial and (program := command.args.get("program")):
        tested = Program.unpack(bytes.fromhex(program)).inputs  # by its `where`
        units |= {name: spec.fields[name].unit for name in tested if name in spec.fields}
    return {name: unit for name, unit in units.items() if unit}


def units_of_values(spec: ObjectSpec) -> dict[str, str]:
    """Those of a parameters object, for a checkpoint."""
    return {name: param.unit for name, param in spec.params.items() if param.unit}


def changed_unit(then: dict[str, str], now: dict[str, str]) -> str:
    """Names a unit that differs, or is empty. To add a unit where there was none, or to drop one, changes no number."""
    for name, unit in then.items():
        if now.get(name, unit) != unit:
            return f"the unit of {name} was {unit}, and is declared as {now[name]} now"
    return ""
