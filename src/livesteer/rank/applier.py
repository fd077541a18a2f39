"""Runs one command, or one group of them, on this rank."""

from __future__ import annotations

import logging
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from livesteer.model import params
from livesteer.model.entries import Blob, Command, Fate
from livesteer.model.region import Region
from livesteer.model.spec import name_in
from livesteer.rank.comm import Communicator
from livesteer.rank.fates import read_vote, vote_for
from livesteer.rank.ghosts import follow_owners
from livesteer.rank.objects import Points, Steerable

_ERROR_CHARS_MAX = 1000
_POINTS_WRITE = {"field", "value", "region", "ids"}
logger = logging.getLogger(__name__)
Arrays = Mapping[Blob, np.ndarray]


class Result(NamedTuple):
    """The end of a `Receipt`."""

    fate: Fate
    decided: bool
    pieces: int = 0
    raised: tuple[int, ...] = ()
    error: str = ""


class Applier:
    """`on_effects` is called on all ranks after each command that has run, with those that it declares."""

    def __init__(self, comm: Communicator, on_effects: Callable[[Sequence[str]], None]) -> None:
        self.targets: dict[str, Steerable] = {}  # by key
        self._comm, self._on_effects = comm, on_effects

    def run(self, command: Command, arrays: Arrays) -> Result:
        """Collective."""
        if command.parts:
            return self._run_group(command.parts, arrays)
        if command.checked and (refusal := self.vet([command], lambda part: self._check(part, arrays))):
            return refusal
        fate, pieces, error = self._handle(command, arrays)
        self._on_effects(command.effects)
        return Result(fate, False, pieces, (self._comm.rank,) if fate == "failed" else (), error)

    def vet(self, parts: Sequence[Command], objection: Callable[[Command], str]) -> Result | None:
        """Why none of these may run: a rank that has a target objects, or no rank has it. Collective."""
        comm = self._comm
        reasons = [objection(part) if part.key in self.targets else None for part in parts]
        fates: list[Fate] = ["deleted" if it is None else "rejected" if it else "applied" for it in reasons]
        for place, (fate, rank) in enumerate(self._compare(fates)):
            prefix = _name_of(parts, place)
            if fate == "deleted":
                return Result(fate, True, error=f"{prefix}no rank has {name_in(parts[place].key)!r} any more")
            if fate == "rejected":
                own = reasons[place]
                reason = comm.broadcast(own.encode(errors="replace") if own and rank == comm.rank else None, rank)
                return Result(fate, True, 0, (comm.rank, rank) if own else (rank,), prefix + reason.decode())
        return None

    def _run_group(self, parts: Sequence[Command], arrays: Arrays) -> Result:
        """Every check comes before any handler. Handlers may communicate, so one that raises can't stop the rest."""
        if refusal := self.vet(parts, lambda part: self._check(part, arrays)):
            return refusal
        results = []
        for part in parts:
            results.append(self._handle(part, arrays))
            self._on_effects(part.effects)
        pieces, decided = sum(it[1] for it in results), self._compare([it[0] for it in results])
        for place, (fate, rank) in enumerate(decided):
            if fate == "failed":
                own = results[place][2]
                raised = (self._comm.rank, rank) if own else (rank,)
                return Result(fate, True, pieces, raised, own and _name_of(parts, place) + own)
        if missed := [str(place) for place, (fate, _) in enumerate(decided, 1) if fate != "applied"]:
            error = f"all {len(parts)} commands ran, but these touched no cell or point: {', '.join(missed)}"
            return Result("missed", True, pieces, error=error)
        return Result("applied", True, pieces)

    def _compare(self, fates: list[Fate]) -> list[tuple[Fate, int]]:
        votes = np.array([vote_for(fate, self._comm.rank) for fate in fates], np.float64)
        self._comm.minimum(votes)
        return [read_vote(vote) for vote in votes.tolist()]

    def _check(self, command: Command, arrays: Arrays) -> str:
        target = self.targets[command.key]
        try:
            arguments = self._arguments(target, command, arrays)
            if check := target.handlers[command.name].check:
                check(target, **arguments)
        except Exception as failure:
            return _describe(failure)
        return ""

    def _handle(self, command: Command, arrays: Arrays) -> tuple[Fate, int, str]:
        target = self.targets.get(command.key)
        found = self._find_ghosts(target, command) if command.stock and command.args.get("region") else {}
        if target is None:
            return "deleted", 0, ""
        try:
            arguments = self._arguments(target, command, arrays) | found
            pieces = target.handlers[command.name].apply(target, **arguments)
        except Exception as failure:
            logger.exception("the handler of %s.%s raised", target.spec.name, command.name)
            target.commanded()
            return "failed", 0, _describe(failure)
        if pieces != 0:
            target.commanded()
        elif command.stock or any(it.type == "region" for it in target.spec.commands[command.name].params.values()):
            return "missed", 0, ""
        return "applied", pieces or 0, ""

    def _find_ghosts(self, target: Steerable | None, command: Command) -> dict[str, Any]:
        """Collective, for a stock write to the points in a region. Only those have exactly these arguments."""
        if command.args.keys() != _POINTS_WRITE or not isinstance(command.args["region"], list | dict):
            return {}
        table, domain = (target.rows, target.spec.domain) if isinstance(target, Points) else (None, ())
        ghosts = follow_owners(self._comm, table, domain, Region.from_wire(command.args["region"]))
        return {"ghosts": ghosts} if table else {}

    def _arguments(self, target: Steerable, command: Command, arrays: Arrays) -> dict[str, Any]:
        arguments = params.bind(target.spec, target.spec.commands[command.name].params, command.args)
        if arrays:
            arguments.update({blob.param: arrays[blob] for blob in command.uploads})
        return arguments


def _name_of(parts: Sequence[Command], place: int) -> str:
    return f"command {place + 1} of {len(parts)}: " if len(parts) > 1 else ""


def _describe(failure: Exception) -> str:
    return f"{type(failure).__name__}: {failure}"[:_ERROR_CHARS_MAX]
