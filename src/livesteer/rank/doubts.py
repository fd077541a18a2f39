"""Which object a command is for, once a resumed solver has deleted a name before declaring it.

A start-up that clears the name makes the same calls as a cycle that begins with a new object. That `delete` is not
counted, so in a cyclic solver the objects' incarnations then lag behind those that earlier attempts logged.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.entries import Command, Entry, Progress, Script
from livesteer.model.spec import name_in
from livesteer.rank.ledger import decode_command


class Clues(Struct):
    """What the commands after a checkpoint say about the object that had a name in it."""

    waiting: int | None = None  # a command for it, sent before the next step was seen, that has yet to apply
    replaced: bool = False  # a command names a later object
    gone_by: float = math.inf  # the first step at which one was sent


def _incarnation_in(key: str) -> int:
    return int(key.rpartition("#")[2])


def _keys_of(command: Command) -> Iterator[str]:
    if command.key:
        yield command.key
    for part in command.parts:
        yield from _keys_of(part)


def with_keys(command: Command, new_key: Callable[[str], str]) -> Command:
    if command.key:
        return replace(command, key=new_key(command.key))
    return replace(command, parts=tuple([with_keys(it, new_key) for it in command.parts]))


def gather_clues(progress: Progress, script: Script, unsaved: Iterable[Entry]) -> dict[str, Clues]:
    """By name, for those that the run has deleted. `unsaved` are the entries that follow the script's."""
    clues: dict[str, Clues] = {}
    skipped, last_saved = set(script.skipped), progress.index + len(script.steps)
    for entries in (script.entries, unsaved) if progress.incarnations else ():
        for entry in (it for it in entries if it.index not in skipped):
            command, saved = decode_command(entry.body), script.outcomes.get(entry.index)
            undecided = entry.index > last_saved or (saved is not None and saved.is_provisional)
            for key in _keys_of(command):
                if not (count := progress.incarnations.get(name_in(key))):
                    continue
                found, sent_at = clues.setdefault(name_in(key), Clues()), command.after_step
                if _incarnation_in(key) > count:
                    found.replaced = True
                    found.gone_by = min(found.gone_by, math.inf if sent_at is None else sent_at)
                elif _incarnation_in(key) == count and undecided and (sent_at is None or sent_at <= progress.step):
                    found.waiting = found.waiting or entry.index
    return clues


class Doubts:
    """It is the same on all ranks. `incarnations` is kept up to date by its owner."""

    def __init__(self, incarnations: Mapping[str, int], clues: Mapping[str, Clues], skipping: bool) -> None:
        self.names: set[str] = set()
        self._incarnations, self._clues, self._skipping = incarnations, clues, skipping

    def add(self, name: str, schedules: dict[int, Command], decided: Iterable[int]) -> int | None:
        """Returns a command whose fate depends on what the `delete` meant, if there is reason to think it a cycle's.

        An action that falls due after its object was replaced finds it deleted either way, so it is changed to say so.
        """
        self.names.add(name)
        count, clues = self._incarnations[name], self._clues.get(name, Clues())
        if count < 2 and not clues.replaced:
            return None
        key, unclear = f"{name}#{count}", clues.waiting
        for index in sorted(schedules.keys() - decided):
            if key not in _keys_of(schedule := schedules[index]):
                continue
            # A gateway may hear of an object just before its step. A skip may keep the old one alive.
            if schedule.args.get("at_step", -math.inf) > clues.gone_by + 1 and not self._skipping:
                schedules[index] = with_keys(schedule, lambda it: f"{name}#{count - 1}" if it == key else it)
            else:
                unclear = unclear or index
        return unclear

    def key_now(self, key: str) -> str:
        """A command waits for the step at which it was sent, so an object that is still to come is the present one."""
        if (name := name_in(key)) in self.names and _incarnation_in(key) > self._incarnations[name]:
            return f"{name}#{self._incarnations[name]}"
        return key
