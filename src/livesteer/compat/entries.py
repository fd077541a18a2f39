"""Reads what formats 1 to 3 left unsaid in their entries and outcomes."""

from __future__ import annotations

import re
from collections.abc import Mapping

from msgspec.structs import replace

from livesteer.model.entries import RAN, Command, Outcome, Script, cure_for
from livesteer.model.spec import name_in

_PART = re.compile(r"command (\d+) of \d+: ")
_UNDONE = "; those before it were taken back"


def format_of(command: Command, index: int, last_of_format_1: int) -> int:
    return command.format or (3 if command.after_step is not None else 1 if index <= last_of_format_1 else 2)


def with_fields(saved: Outcome) -> Outcome:
    """Format 3 stored where a group had failed, and whether it was taken back, only in the words of its error."""
    if saved.status != "failed" or saved.cause or not (named := _PART.match(saved.error)):
        return saved
    return replace(saved, part=int(named[1]), undone=saved.error.endswith(_UNDONE))


def by_name(command: Command, incarnations: Mapping[str, int]) -> Command:
    """The same command, for the objects that now have those names."""
    if name := name_in(command.key):
        return replace(command, key=f"{name}#{incarnations.get(name, 0)}")
    return replace(command, parts=tuple([by_name(it, incarnations) for it in command.parts]))


def timed_actions(script: Script, schedules: Mapping[int, Command]) -> list[Outcome]:
    """Those that ran at a model time: in `apply` if that was given the time, and otherwise in `publish`."""
    timed = {index for index, it in schedules.items() if "at_time" in it.args and not it.format} - {*script.skipped}
    return [it for it in script.actions.values() if it.index in timed and it.status in RAN]


def cannot_repeat_timed(indices: list[int], is_replay: bool) -> str:
    return (
        f"the action of command {indices[0]} can't be repeated exactly: an earlier release ran it in apply if "
        "that was given the time, and otherwise in publish, and its log doesn't say which. Start from a "
        "checkpoint after that action. Or, if apply had no time then, give it none. If it had, "
        + cure_for(indices, is_replay)
    )
