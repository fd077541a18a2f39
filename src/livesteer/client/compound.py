"""Puts the run's own commands, which are made of other commands, into the form in which they are sent."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from numbers import Real
from typing import Any

from livesteer.client import arguments
from livesteer.client.declared import Declared
from livesteer.model.coordinates import brief
from livesteer.model.entries import GROUP
from livesteer.model.errors import BadRequest

Find = Callable[[str], Declared]
_FORM = 'give each command as (object, command, arguments), such as ("breach", "set", {"inflow": 900})'


def group(find: Find, commands: Any) -> dict[str, Any]:
    if not isinstance(commands, Iterable) or isinstance(commands, str | Mapping):
        raise BadRequest(f"command_all takes a list; {_FORM}")
    calls = [_call(find, item) for item in commands]
    if not calls:
        raise BadRequest(f"there are no commands; {_FORM}")
    return {"commands": calls}


def schedule(find: Find, target: Any, command: Any, args: Any, at_step: Any, at_time: Any) -> dict[str, Any]:
    """`target` names an object, or is a list as for a group."""
    if isinstance(target, list) and command is None and args is None:
        action = {"object": "", "command": GROUP, "args": group(find, target)}
    else:
        action = _call(find, (target, command, args))
    moment = at_time if at_step is None else at_step
    if (at_step is None) == (at_time is None) or not isinstance(moment, Real) or isinstance(moment, bool):
        raise BadRequest("give either at_step or at_time, as a number")
    if at_step is None:
        return {"action": action, "at_time": float(moment)}
    if not float(moment).is_integer():
        raise BadRequest(f"at_step must be a whole number, not {at_step!r}")
    return {"action": action, "at_step": int(at_step)}


def _call(find: Find, item: Any) -> dict[str, Any]:
    match item:
        case (str(name), str(command)) | (str(name), str(command), None):
            args: Mapping[str, Any] = {}
        case (str(name), str(command), Mapping() as args):
            pass
        case _:
            raise BadRequest(f"{brief(item)} is not a command; {_FORM}")
    target = find(name)
    given = arguments.for_command(target, command, (), dict(args))
    return {"object": name, "command": command, "args": given, "incarnation": target.spec.incarnation}
