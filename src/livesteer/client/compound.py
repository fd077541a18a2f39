"""Puts requests that are made of several views or commands into the form in which they are sent."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from itertools import islice
from numbers import Real
from typing import Any

import msgspec
import numpy as np

from livesteer.client import arguments, meanings
from livesteer.client.declared import Declared
from livesteer.client.reply import PACKING, Reply, whole
from livesteer.model.coordinates import brief
from livesteer.model.entries import GROUP
from livesteer.model.errors import BadRequest
from livesteer.model.extras import IS_LIGHT
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api

Find = Callable[[str], Declared]
_FORM = 'give each command as (object, command, arguments), such as ("breach", "set", {"inflow": 900})'
_QUESTION = 'give each as (object, view, arguments), such as ("water", "max", {"field": "speed"})'


def view_args(
    target: Declared, view: str, args: tuple[Any, ...], named: dict[str, Any], timeout: Any, **options: Any
) -> dict[str, Any]:
    """`timeout` and `options` are the client's own, and are None or false unless the caller gave them."""
    spec = target.spec
    params = spec.views[view].params if view in spec.views else target.view_params(view)
    given = arguments.kept(arguments.named(spec, view, params, args, named, timeout))
    for option, value in options.items():
        if value:
            arguments.check_unshared(spec.name, view, params, given, option)
    if "packed" in params and spec.views[view].path in PACKING:
        given["packed"] = not IS_LIGHT and given.get("packed", True)  # Unpacking takes the kernels.
    return given


class Questions:
    """The request of a `query_all`, and what is needed to read its answer."""

    def __init__(self, find: Find, questions: Any, last_kept: bool) -> None:
        if not isinstance(questions, Iterable) or isinstance(questions, str | Mapping):
            raise BadRequest(f"query_all takes a list of questions; {_QUESTION}")
        items = [_split(item, f"a question; {_QUESTION}") for item in islice(questions, api.QUESTIONS_MAX + 1)]
        if not 0 < len(items) <= api.QUESTIONS_MAX:
            raise BadRequest(f"query_all takes 1 to {api.QUESTIONS_MAX} questions; {_QUESTION}")
        self._targets = {name: find(name) for name, _, _ in items}
        asked = [
            api.Question(name, view, view_args(it := self._targets[name], view, (), args, None), it._key)
            for name, view, args in items
        ]
        arguments.encoded({"all": asked})
        self.request = api.QueryAll(0, asked, last_kept=bool(last_kept))

    def replies(self, answer: api.Replies, allow_partial: bool) -> list[Reply]:
        pairs = zip(self.request.questions, answer.replies, strict=True)
        return [whole(Reply(got, self._targets[it.object].spec, it.view, it.args), allow_partial) for it, got in pairs]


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
    if (
        (at_step is None) == (at_time is None)
        or not isinstance(moment, Real)
        or isinstance(moment, bool | np.timedelta64)
    ):
        raise BadRequest("give either at_step or at_time, as a number")
    if at_step is None:
        return {"action": action, "at_time": float(moment)}
    if not float(moment).is_integer():
        raise BadRequest(f"at_step must be a whole number, not {at_step!r}")
    return {"action": action, "at_step": int(at_step)}


def arguments_in(call: dict[str, Any]) -> dict[str, dict[str, Any]]:
    """Those of an object's command, or of each command in a group, by the prefix of their uploads' names."""
    if call["object"]:
        return {"": call["args"]}
    return {f"{place}.": it["args"] for place, it in enumerate(call["args"]["commands"])}


def tiles(name: str, args: dict[str, Any], spec: ObjectSpec | None = None) -> api.AskTiles:
    meanings.check("limits", args.get("limits"), arguments.unit_of_field(spec, args) if spec else "")
    meanings.check("hours", args.get("hours"), "h")
    try:
        plain = msgspec.to_builtins(args, enc_hook=lambda it: it.tolist())
        return msgspec.convert(plain | {"type": "AskTiles", "id": 0, "object": name}, api.AskTiles)
    except (AttributeError, msgspec.ValidationError) as error:
        raise BadRequest(f"tiles take a field, two limits and a number of hours: {error}") from None


def _split(item: Any, wanted: str) -> tuple[str, str, dict[str, Any]]:
    match item:
        case (str(name), str(method)) | (str(name), str(method), None):
            return name, method, {}
        case (str(name), str(method), Mapping() as args):
            return name, method, dict(args)
    raise BadRequest(f"{brief(item)} is not {wanted}")


def _call(find: Find, item: Any) -> dict[str, Any]:
    name, command, args = _split(item, f"a command; {_FORM}")
    target = find(name)
    given = arguments.for_command(target, command, (), args)
    return {"object": name, "command": command, "args": given, "incarnation": target.spec.incarnation}
