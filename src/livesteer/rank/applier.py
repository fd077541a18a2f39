"""Runs one command, or one group of them, on this rank.

Whatever the library knows can go wrong is decided on all ranks before the first write. Only the solver's own functions
can still fail after that. A rank may lack a command's object, so no collective depends on what kind of object it is.

A command keeps the rules of the log format that it was logged in, so that an old log replays as it ran.
"""

from __future__ import annotations

import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from itertools import islice
from typing import Any, NamedTuple

import numpy as np

from livesteer.commands.handlers import check_components
from livesteer.frames.receipts import end_with
from livesteer.model import params
from livesteer.model.entries import Command, Fate, Outcome
from livesteer.model.failing import NOT_RUN, TAKEN_BACK, says_the_same
from livesteer.model.spec import name_in
from livesteer.rank.comm import Communicator
from livesteer.rank.failures import Failures, describe
from livesteer.rank.fates import read_vote, vote_for
from livesteer.rank.ghosts import follow_owners
from livesteer.rank.objects import Fielded, Points, Steerable
from livesteer.rank.parameters import TYPED, Parameters
from livesteer.rank.undo import Undo
from livesteer.wire import codec

PRESENT_RULES = 3
logger = logging.getLogger(__name__)
Arrays = Sequence[np.ndarray]  # one for each of a command's `uploads`


class Result(NamedTuple):
    """The end of a `Receipt`."""

    fate: Fate
    decided: bool
    pieces: int = 0
    raised: tuple[int, ...] = ()
    error: str = ""


class Applier:
    """`on_effects` is called on all ranks after each command that has run, and says why a reaction failed here."""

    def __init__(
        self,
        comm: Communicator,
        on_effects: Callable[[Sequence[str]], str],
        incarnations: Mapping[str, int],
        failures: Failures,
        replaying: bool,
    ) -> None:
        self.targets: dict[str, Steerable] = {}  # by key
        self.values_elsewhere: dict[str, dict[str, Any]] = {}  # that commands gave parameters which this rank lacks
        self._comm, self._on_effects, self._incarnations, self._failures = comm, on_effects, incarnations, failures
        self._found: set[str] = set()  # keys that some rank has, unless they have been deleted since
        self._holders: dict[str, int] = {}  # the first rank with each parameters object that some rank lacks
        self._writable: set[tuple[str, str]] = set()  # fields that all ranks have found fit for a stock write
        self._watched: set[str] = set()  # keys whose stock writes may fail on some rank, in `on_edit` or a function
        self._rules, self._replaying = PRESENT_RULES, replaying
        self.saved: Outcome | None = None  # what an earlier attempt made of the command that is running
        self._reacted = False  # since the last group began; the same on all ranks

    def run(self, command: Command, arrays: Arrays, rules: int = PRESENT_RULES) -> Result:
        """Collective."""
        self._rules = rules
        owners = [it for it in self.targets.values() if isinstance(it, Fielded)] if rules < PRESENT_RULES else []
        try:
            for owner in owners:
                owner.old_rules = True
            if command.parts:
                return self._run_group(command.parts, arrays)
            return self._admit(command, arrays, command.checked) or self._perform(command, arrays)
        finally:
            for owner in owners:
                owner.old_rules = False

    def repeat(self, command: Command, arrays: Arrays, rules: int) -> Result:
        """For one that has run before."""
        try:
            return self.run(command, arrays, rules)
        finally:
            self.doubt_bindings()

    def retry(self, command: Command, arrays: Arrays, rules: int, saved: Outcome) -> Result:
        """For one that the library may have refused before."""
        return self.run(command, arrays, rules)

    @property
    def rules(self) -> int:
        """Those of the command that is running."""
        return self._rules

    def doubt_bindings(self) -> None:
        """Call it on all ranks when the solver has had control."""
        self._writable.clear()

    def note_reaction(self) -> None:
        self._reacted = True
        self.doubt_bindings()

    def end_bounds(self) -> None:
        """Also on a rank that a command has passed by, since the solver may respond to it there."""
        for target in self.targets.values():
            if isinstance(target, Fielded):
                target.bounds = {}

    def vet(self, parts: Sequence[Command], objection: Callable[[int], str]) -> Result | None:
        """Why none of these may run: a rank that has a target objects to its place, or no rank has it. Collective."""
        comm, targets = self._comm, [self.targets.get(part.key) for part in parts]
        reasons = [None if it is None else objection(place) for place, it in enumerate(targets)]
        fates: list[Fate] = ["deleted" if it is None else "rejected" if it else "applied" for it in reasons]
        kinds = [[-(it is None) for it in targets], [-isinstance(it, Parameters) for it in targets]]
        kinds.append([-(isinstance(it, Fielded) and it.writes_may_fail) for it in targets])
        votes = np.array([[vote_for(it, comm.rank) for it in fates], *kinds], np.float64).ravel()
        comm.minimum(votes)
        for place, (vote, lacked, of_parameters, watched) in enumerate(votes.reshape(4, -1).T.tolist()):
            (fate, rank), prefix, key = read_vote(vote), _name_of(parts, place), parts[place].key
            if fate == "deleted":
                return Result(fate, True, error=f"{prefix}no rank has {name_in(key)!r} any more")
            if fate == "rejected":
                own = reasons[place]
                reason = comm.broadcast(own.encode(errors="replace") if own and rank == comm.rank else None, rank)
                return Result(fate, True, 0, (comm.rank, rank) if own else (rank,), prefix + reason.decode())
            self._found.add(key)
            if watched:
                self._watched.add(key)
            else:
                self._watched.discard(key)
            self._holders.pop(key, None)
            if lacked and of_parameters:
                self._holders[key] = rank
        return None

    def _admit(self, command: Command, arrays: Arrays, checking: bool) -> Result | None:
        """Vet one command, unless the ranks know already that it can run."""
        if checking or (self._rules == PRESENT_RULES and self._is_in_doubt(command)):
            return self._vet_to_run([command], [arrays], checking)
        if self._rules == PRESENT_RULES and command.key != self._present_key(name_in(command.key)):
            return Result("deleted", False, error=f"no rank has {name_in(command.key)!r} any more")
        return None

    def _present_key(self, name: str) -> str:
        return f"{name}#{self._incarnations.get(name, 0)}"

    def _is_in_doubt(self, command: Command) -> bool:
        if command.key not in self._found or command.key in self._holders:
            return True
        if not command.stock:
            return False
        if command.blob or any([isinstance(it, np.ndarray) for name, it in command.args.items() if name != "ids"]):
            return True
        if isinstance(field := command.args.get("field"), str):
            return (command.key, field) not in self._writable
        return "ids" in command.args

    def _vet_to_run(self, parts: Sequence[Command], arrays: Sequence[Arrays], checking: bool) -> Result | None:
        refusal = self.vet(parts, lambda place: self._check(parts[place], arrays[place], checking))
        if any([part.checked for part in parts]):
            self.doubt_bindings()
        elif not refusal and self._rules == PRESENT_RULES:
            writes = [(part.key, part.args.get("field")) for part in parts if part.stock]
            self._writable.update([(key, field) for key, field in writes if isinstance(field, str)])
        return refusal

    def _run_group(self, parts: Sequence[Command], uploaded: Arrays) -> Result:
        """Every check comes before any handler, and a handler that raises on any rank ends the group on all."""
        rest, stops = iter(uploaded), self._rules == PRESENT_RULES
        arrays = [list(islice(rest, len(part.uploads))) for part in parts]
        if refusal := self._vet_to_run(parts, arrays, checking=True):
            return refusal
        results: list[Result] = []
        first_own = next((place for place, it in enumerate(parts) if not it.stock), len(parts))
        may_undo = stops and any([self._may_fail(it) for it in parts[1 : first_own + 1]])
        undo, self._reacted = Undo(self.targets) if may_undo else None, False
        for place, part in enumerate(parts):
            refusal = (
                self._admit(part, arrays[place], checking=False) if place else None
            )  # a handler may rebind or delete
            if refusal and (stops or refusal.fate == "rejected"):
                here = self._comm.rank in refusal.raised or not refusal.raised
                results.append(refusal._replace(fate="failed", error=refusal.error * here))
                break
            results.append(refusal or self._perform(part, arrays[place], undo if place <= first_own else None))
            may_fail = stops and place + 1 < len(parts) and (part.effects or self._may_fail(part))
            if may_fail and any([fate == "failed" for fate, _ in self._compare(results)]):
                break
        result = self._sum_up(parts, results)
        if result.fate != "failed":
            return result
        sequel = NOT_RUN.format(len(results)) * (len(results) < len(parts))
        if undo and 1 < len(results) <= first_own + 1 and self._take_back(undo, result.error):
            sequel += TAKEN_BACK
        return result._replace(error=end_with(result.error, sequel))

    def _may_fail(self, part: Command) -> bool:
        """Whether it runs any of the solver's code, once it has been vetted. The same on all ranks."""
        return not part.stock or part.key in self._watched

    def _take_back(self, undo: Undo, error: str) -> bool:
        """Collective. A reaction may have carried their values anywhere. Other effects are yet to be acted on.

        What a handler disturbs can depend on the ranks' layout, so a group that fails as it did before ends as it did.
        But an attempt that can revise the log heeds a call of `edit`.
        """
        before = self._saved_error()
        alike = says_the_same(before, error)
        if self._reacted or (alike and not before.endswith(TAKEN_BACK)):
            return False
        settled = alike and (self._replaying or not undo.edited)
        if not self._on_all(self._failures.held is None and undo.is_possible(settled)):
            return False
        try:
            ready = undo.prepare()
        except Exception:
            logger.exception("a failed group's stock commands can't be taken back")
            ready = False
        if not self._on_all(ready):
            return False
        undo.run()
        for part in undo.parts:
            if part.key in self._holders:
                self._share_values(part)
        return True

    def _saved_error(self) -> str:
        return self.saved.error if self.saved and self.saved.status == "failed" else ""

    def _on_all(self, here: bool) -> bool:
        self._comm.minimum(votes := np.array([float(here)]))
        return bool(votes[0])

    def _sum_up(self, parts: Sequence[Command], results: list[Result]) -> Result:
        pieces, decided = sum(it.pieces for it in results), self._compare(results)
        for place, (fate, rank) in enumerate(decided):
            if fate == "failed":
                own = results[place].error if results[place].fate == "failed" else ""
                raised = (self._comm.rank, rank) if own else (rank,)
                reason = self._comm.broadcast(own.encode(errors="replace") if rank == self._comm.rank else None, rank)
                return Result(fate, True, pieces, raised, _name_of(parts, place) + reason.decode())
        if missed := [str(place) for place, (fate, _) in enumerate(decided, 1) if fate != "applied"]:
            error = f"all {len(parts)} commands ran, but these touched no cell or point: {', '.join(missed)}"
            return Result("missed", True, pieces, error=error)
        return Result("applied", True, pieces)

    def _compare(self, results: list[Result]) -> list[tuple[Fate, int]]:
        ranks = [it.raised[-1] if it.raised else self._comm.rank for it in results]
        votes = np.array([vote_for(it.fate, rank) for it, rank in zip(results, ranks, strict=True)], np.float64)
        self._comm.minimum(votes)
        return [read_vote(vote) for vote in votes.tolist()]

    def _check(self, command: Command, arrays: Arrays, checking: bool) -> str:
        target = self.targets[command.key]
        try:
            arguments = self._arguments(target, command, arrays)
            if check := target.handlers[command.name].check:
                if checking:
                    check(target, **arguments)
            elif command.stock and isinstance(target, Fielded) and self._rules == PRESENT_RULES:
                _check_write(target, arguments)
        except Exception as failure:
            return describe(failure)
        return ""

    def _perform(self, command: Command, arrays: Arrays, undo: Undo | None = None) -> Result:
        with undo.recording(command) if undo else nullcontext():
            fate, pieces, error = self._handle(command, arrays)
        self.end_bounds()
        if not command.stock:
            self.doubt_bindings()
        if command.key in self._holders and self._rules == PRESENT_RULES:
            self._share_values(command)
        if (failed := self._on_effects(command.effects)) and fate != "failed":
            fate, error = "failed", failed
        return Result(fate, False, pieces, (self._comm.rank,) if fate == "failed" else (), error)

    def _handle(self, command: Command, arrays: Arrays) -> tuple[Fate, int, str]:
        target = self.targets.get(command.key)
        found = self._find_ghosts(target, command)
        if target is None:
            return "deleted", 0, ""
        try:
            arguments = self._arguments(target, command, arrays) | found
            pieces = target.handlers[command.name].apply(target, **arguments)
        except BaseException as failure:
            if isinstance(failure, Exception):
                logger.exception("the handler of %s.%s raised", target.spec.name, command.name)
            else:
                self._failures.hold(failure)
            target.commanded()
            return "failed", 0, describe(failure)
        if pieces != 0:
            target.commanded()
        elif command.stock or any(it.type == "region" for it in target.spec.commands[command.name].params.values()):
            return "missed" if self._rules > 1 else "applied", 0, ""
        return "applied", pieces or 0, ""

    def _share_values(self, command: Command) -> None:
        """Collective. A rank that declares these parameters later must start from what commands have made of them."""
        target, root, data = self.targets.get(command.key), self._holders[command.key], None
        if isinstance(target, Parameters) and root == self._comm.rank:
            names = [*command.args, *[it.param for it in command.uploads]] if command.stock else target.values
            data = codec.encode({name: it for name, it in target.saved().items() if name in names or name == TYPED})
        if (data := self._comm.broadcast(data, root)) and target is None:
            self.values_elsewhere.setdefault(command.key, {}).update(codec.decode(data))

    def _find_ghosts(self, target: Steerable | None, command: Command) -> dict[str, Any]:
        """Collective for whatever looks like a stock write to the points in a region. Format 1 went by position."""
        by_id = "ids" in command.args or (self._rules == PRESENT_RULES and command.blob and command.blob.param == "ids")
        if not (command.stock and by_id and isinstance(command.args.get("region"), list | dict) and self._rules > 1):
            return {}
        points = target if isinstance(target, Points) else None
        ghosts = follow_owners(self._comm, points, command.args["region"], as_format_2=self._rules == 2)
        return {"ghosts": ghosts} if points else {}

    def _arguments(self, target: Steerable, command: Command, arrays: Arrays) -> dict[str, Any]:
        arguments = params.bind(target.spec, target.spec.commands[command.name].params, command.args)
        if arrays:
            arguments.update(zip([blob.param for blob in command.uploads], arrays, strict=True))
        if command.stock and isinstance(target, Parameters) and self._rules == PRESENT_RULES:
            return target.conform(arguments)
        return arguments


def met_no_refusal(saved: Outcome) -> bool:
    """Whether the library let it write. A handler is refused with a UsageError, or with a read-only array."""
    if saved.status == "failed":
        return bool(saved.error) and "UsageError" not in saved.error and "read-only" not in saved.error
    return saved.status in ("applied", "missed")


def is_librarys_refusal(parts: Sequence[Command], error: str) -> bool:
    """Whether the part that was rejected has no check of the solver's own."""
    return any(it.key and not it.checked and error.startswith(_name_of(parts, at)) for at, it in enumerate(parts))


def _check_write(target: Fielded, arguments: dict[str, Any]) -> None:
    """Raise unless a stock write would reach the solver, at the right cells."""
    if not len(target.columns()[0]):
        return
    target.check_writable(field := arguments["field"])
    array = target.array(field)
    used = [array] if isinstance(array, np.ndarray) else [array[row] for row in target.owned_rows().tolist()]
    if not (target.on_edit or all([it.flags.writeable for it in used])):  # `on_edit` may bind a copy
        raise target.misfit(field, "is bound to a read-only array; declare the field with writable=False")
    if isinstance(target, Points) and "values" in arguments:
        check_components(field, arguments["values"], array)


def _name_of(parts: Sequence[Command], place: int) -> str:
    return f"command {place + 1} of {len(parts)}: " if len(parts) > 1 else ""
