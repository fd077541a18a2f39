"""The options that every command takes. They belong to its whole entry, and never reach the simulation."""

from __future__ import annotations

import re
from numbers import Integral
from typing import Any, TypedDict

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.wire import api


class CommandOptions(TypedDict, total=False):
    based_on: Any  # It is a reply, a gather or its `index`. None keeps a gather from being based on itself.
    note: str | None
    override: bool


NAMES = tuple(CommandOptions.__annotations__)


class PutBack(dict[str, Any]):
    """The arguments of a command that puts a `gather` back."""

    gather: Any


def taken_from(named: dict[str, Any]) -> Any:
    """Removes the options from a call's named arguments, and returns them."""
    return {name: named.pop(name) for name in NAMES if name in named}


def heed(submit: api.Submit, options: CommandOptions, args: dict[str, Any], run_id: str) -> None:
    """Puts the options into the request. `args` are the command's, as they were before being encoded."""
    if unknown := options.keys() - set(NAMES):
        raise TypeError(f"got an unexpected keyword argument {min(unknown)!r}")
    note, override, basis = options.get("note"), options.get("override", False), options.get("based_on")
    if note is not None:
        submit.note = _checked_note(note)
    if override not in (True, False):
        raise BadRequest(f"override is True or False, not {brief(override)}")
    submit.override = bool(override)
    if "based_on" not in options and (gathers := [it for it in _gathers_in(args) if it.run_id == run_id]):
        basis, submit.overlooks_own = min(gathers, key=lambda it: (it.index, it.step)), True
    if isinstance(basis, Integral) and not isinstance(basis, bool) and 0 <= int(basis) < 1 << 62:
        submit.based_on = int(basis)
    elif basis is not None:
        if not all([hasattr(basis, it) for it in ("run_id", "attempt", "index", "step")]):
            raise BadRequest(f"based_on takes a reply, a gather or its index, not {brief(basis)}")
        if basis.run_id != run_id:
            whose = f"run {basis.run_id}" if basis.run_id else "a run that it doesn't name"
            raise BadRequest(f"based_on is of {whose}, and this is run {run_id}; look at this run first")
        submit.based_on, submit.based_on_attempt = int(basis.index), int(basis.attempt)
        time = getattr(basis, "time", None)
        submit.based_on_step, submit.based_on_time = int(basis.step), None if time is None else float(time)


def read_basis(text: str) -> tuple[int, int | None, int]:
    """The index, step and attempt of a basis as the shell and HTTP give it. An attempt that is not given is 0."""
    if not (found := re.fullmatch(r"([0-9]{1,18})(?:@([0-9]{1,18})(?:@([0-9]{1,18}))?)?", text)):
        raise BadRequest(f"based_on takes a reply's INDEX@STEP@ATTEMPT, such as 12@340@1, not {brief(text)}")
    return int(found[1]), int(found[2]) if found[2] else None, int(found[3] or 0)


def _checked_note(note: Any) -> str:
    if not isinstance(note, str):
        raise BadRequest(f"a note is text, not {brief(note)}")
    if len(note) > api.NOTE_CHARS_MAX:
        raise BadRequest(f"a note has {api.NOTE_CHARS_MAX} characters at most, not {len(note)}")
    try:
        return note.encode().decode()
    except UnicodeEncodeError as error:
        raise BadRequest(f"the note is not valid text: {error}") from None


def _gathers_in(args: Any) -> list[Any]:
    """Those that a command puts back, or that the commands within it do."""
    if isinstance(args, PutBack):
        return [args.gather]
    if isinstance(args, dict):
        return [it for name in ("commands", "action", "then", "args") if name in args for it in _gathers_in(args[name])]
    return [it for call in args for it in _gathers_in(call)] if isinstance(args, list) else []
