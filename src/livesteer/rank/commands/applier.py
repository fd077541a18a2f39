"""Runs one command, or one group of them, on this rank.

Whatever the library knows can go wrong is decided on all ranks before the first write. Only the solver's own functions
and other libraries can still fail after that, and what the command has written is then put back (undo.py). A rank may
lack a command's object, so no collective depends on what kind of object it is.

A built-in write is staged before that vote, so the same reduction decides its fate. A rank that holds nothing of its
box just votes. A parameter's set ends alike on all ranks, so each knows its fate with no vote.

Most commands need no vote of their own, since they share one (tentative.py). Either way, a built-in write is staged in
`_examine` and committed in `_handle`.

A solver may work out diagnostics as it proposes. So that no command's result depends on when it arrived, the solver has
proposed since the last change before a check, a handler, a `where`, or a command with a reaction begins.
So has `on_access` run, which a built-in write needs too if a handler, a reaction or a set has come before it.
"""

from __future__ import annotations

import logging
import struct
import zlib
from collections import deque
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.commands import reach, stage
from livesteer.commands.handlers import UNTOUCHED, Staged, check_components
from livesteer.commands.saved import checked_sizes
from livesteer.compat.rules import CURRENT, Rules, rules_of
from livesteer.frames.receipts import end_with
from livesteer.model import params
from livesteer.model.entries import FORMAT, RAN, Cause, Command, Fate, Outcome
from livesteer.model.errors import UsageError
from livesteer.model.grid import grid_of
from livesteer.model.shortfall import Shortfall
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.model.staggering import stagger_of
from livesteer.model.units import changed_unit, units_of
from livesteer.rank.bindings.binding import Bindings, Stale
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.failures import Failures, describe
from livesteer.rank.commands.reactions import Reactions
from livesteer.rank.commands.undo import Originals
from livesteer.rank.commands.verdicts import Result, Verdicts, refusal
from livesteer.rank.commands.whereabouts import Whereabouts
from livesteer.rank.commands.written import guard, guard_edit
from livesteer.rank.log.fates import read_vote, vote_for
from livesteer.rank.objects.ghosts import follow_owners
from livesteer.rank.objects.hidden import consult
from livesteer.rank.objects.objects import Fielded, Mesh, Points, Steerable
from livesteer.rank.objects.parameters import TYPED, Parameters
from livesteer.rank.objects.steerable import CHECKED
from livesteer.wire import codec

# Why a write can fail in code that isn't ours: its binding is unproved or it calls `on_edit`, or it is to a device.
_HOOKED, _REMOTE = 1, 2
_PLAIN: dict[Any, tuple[type, ...]] = {
    "float": (float, int),
    "int": (float, int),
    "bool": (bool,),
    "str": (str,),
}  # A running parameter always takes these.
_FORMS_MAX = 1 << 16
_ONE_PART = struct.Struct("5d")  # A command of one part has these votes.
_FIT = Result("applied")
_ABSENT = Result("deleted")
MISSED = Result("missed")
_PLAIN_SET = Staged(1, None, bool)  # It stands for values that need no conversion and no check.
_SET = Result("applied", True, 1)
logger = logging.getLogger(__name__)
Arrays = Sequence[np.ndarray]  # There is one for each of a command's `uploads`.


class Trial(Struct, gc=False):
    """What this rank has done with a command before the vote. With no `result`, it has not finished it."""

    command: Command
    result: Result | None = None
    originals: Originals | None = None  # of what it has overwritten
    hand_over: Callable[[], object] | None = None  # It gives a request's arguments to the solver.
    is_checked: bool = False  # True if only the command's handler has yet to run.
    cost_s: float = 0.0

    def agree(self, agreed: Result | None) -> None:
        """Take the fate that the vote has found. There is none if the command has only been checked on some rank."""
        if agreed and self.result:
            self.result = replace(self.result, fate=agreed.fate, decided=True)
        else:
            self.result = self.hand_over = None


class Applier:
    """Holds the objects that commands go to, and what earlier votes have shown about their declarations."""

    __slots__ = ("__dict__", "held_back", "is_first_attempt")  # native/trials.c uses these in place.

    def __init__(
        self,
        comm: Communicator,
        bindings: Bindings,
        reactions: Reactions,
        incarnations: Mapping[str, int],
        failures: Failures,
        is_first_attempt: bool,
    ) -> None:
        self.targets: dict[str, Steerable] = {}  # They are listed by key.
        # Commands gave these values to parameters that this rank lacks.
        self.values_elsewhere: dict[str, dict[str, Any]] = {}
        self.verdicts = Verdicts(comm, failures)
        self.rules = CURRENT  # Those of the command that is running.
        # Whether a command is a write to a box that has none of this rank's cells. `Tentative` gives this function.
        self.passes_by: Callable[[Command], bool]
        self._comm = comm
        self._bindings = bindings
        bindings.guard_edit = partial(guard_edit, bindings)
        self._reactions = reactions
        self._incarnations = incarnations
        self._failures = failures
        self.is_first_attempt = is_first_attempt
        self.found: set[Hashable] = set()  # The forms of command that some rank has declared.
        self.holders: dict[str, int] = {}  # The first rank with each parameters object that some rank lacks.
        self._writable: set[Hashable] = set()  # The fields that all ranks have found fit for a built-in write.
        # The fields whose built-in writes run the solver's code on some rank, with what they run.
        self._watched: dict[Hashable, float] = {}
        self.remote: set[Hashable] = set()  # Those of them that are on a device.
        self._whereabouts = Whereabouts(comm, None)
        self._has_put_back = False  # True if the failed command had written something, and that has been put back.
        self._dealt = 0  # What `_digest_pieces` has found for this command, if it has been asked early.
        self._reacted = False  # True if a reaction has run in this group.
        self._memory = bytearray(_ONE_PART.size)
        self._votes = np.frombuffer(self._memory)
        self._checked: dict[int, dict[str, Any]] = {}  # What this command's or group's requests add to their arguments.
        # While commands run before their vote: the calls of requests, which join their queues only after it.
        self.held_back: list[tuple[deque[dict[str, Any]], dict[str, Any]]] | None = None
        self._by_builtin: set[str] = set()  # What this group's built-in commands have edited.

    def run(
        self,
        command: Command,
        arrays: Arrays,
        rules: Rules = CURRENT,
        firm: Outcome | None = None,
        is_checked: bool = False,
    ) -> Result:
        """Collective. `firm` is an earlier attempt's outcome, which this one must repeat."""
        if not is_checked:
            self._update_objects(command, rules)
            self._begin(rules)
        self.verdicts.note_change()
        self._prepare_solver(command)
        if rules.stages_writes and self._sets_plain_values(command):
            self._handle(command, arrays, _PLAIN_SET, {}, is_promised=True)
            self._bindings.end_bounds()
            return self.react(command, _SET)
        self._whereabouts = Whereabouts(self._comm, firm)
        if command.parts:
            result = self._run_group(command.parts, arrays, firm if firm and firm.status == "failed" else None)
        else:
            result = self._perform(command, arrays, is_whole=True) if is_checked else self._run_one(command, arrays)
        if not result.decided:
            result = self.verdicts.conclude(result)
        if result.fate in RAN:
            result = self._whereabouts.add_to(result)
        return self._with_changes(command, result)

    def react(self, command: Command, result: Result) -> Result:
        """Note the effects of a command that has succeeded, and run its reactions. Collective if it has any."""
        if (error := self._reactions.run(command.effects)) is None:
            return result
        return self._with_changes(command, self.conclude_reactions(error, result, is_whole=True))

    def stage_again(self, command: Command, arrays: Arrays, rules: Rules) -> None:
        """Collective, for a built-in write that an earlier attempt rejected. Its `on_edit` had been called by then."""
        self._update_objects(command, rules)
        self.rules = self._bindings.rules = rules
        self._examine(command, arrays, False, self._consult(self.targets.get(command.key), command))

    def doubt_bindings(self) -> None:
        """Call it on all ranks when the solver has had control."""
        self._writable.clear()

    def may_try(self, command: Command) -> bool:
        """Whether it may be given to `try_out`, before the vote on it. The same on all ranks."""
        if not command.key or command.blob or command.precedes or command.key in self.holders:
            return False
        if command.builtin and (command.surveyed or "ids" in command.args):
            return False
        if command.builtin and self.remote and _field_of(command) in self.remote:
            return False
        return command.format == FORMAT or rules_of(command.format).puts_back

    def needs_vote(self, command: Command) -> bool:
        """Whether `run` would begin with one. The same on all ranks."""
        if command.builtin:
            return not self._sets_plain_values(command)
        return command.checked or self._is_in_doubt(command)

    def try_out(self, command: Command, originals: Originals | None = None) -> Trial:
        """Do as much of a command as can be taken back, keeping the `originals`. It calls no collective."""
        bindings = self._bindings
        if bindings.stale:
            self._update_objects(command, rules_of(command.format))
        target = self.targets.get(command.key)
        is_missed = self.passes_by(command)
        if is_missed and not self._reactions.follow(command.effects):
            return Trial(command, MISSED)
        self._begin(rules_of(command.format))
        self._prepare_solver(command)
        is_write = command.builtin and type(command.args.get("field")) is str
        if target is None:  # The holders of parameters must first tell this rank their values.
            return Trial(command, _ABSENT if is_write else None)
        if is_missed:
            return Trial(command, MISSED)
        staged: Staged | None = _PLAIN_SET
        if not self._sets_plain_values(command):
            finding, staged = self._examine(command, (), True, {})
            if finding.fate == "rejected":
                return Trial(command)
            if not command.builtin:
                return Trial(command, finding, None, staged.commit) if staged else Trial(command, is_checked=True)
            if staged and not staged.writes:
                return Trial(command, finding)
            if is_write != isinstance(target, Fielded) or (isinstance(target, Fielded) and target.has_remote):
                return Trial(command)
        result = self._handle(command, (), staged, {}, False, originals := originals or Originals())
        bindings.end_bounds()
        return Trial(command, None if result.fate == "failed" else result, originals)

    def note_declared(self, command: Command) -> None:
        """A vote has found that some rank has the command, as it was logged."""
        if (form := self.form_of(command)) not in self.found and len(self.found) > _FORMS_MAX:
            self.found.clear()
        self.found.add(form)

    def vet_action(self, parts: Sequence[Command], objection: str) -> Result | None:
        """Why a schedule can't be kept. `objection` is the same on all ranks. Collective."""
        if not objection and all([self._is_everywhere(it) for it in parts]):
            return None
        own = refusal(Cause.SCHEDULE, objection) if objection else _FIT
        findings = [
            (_undeclared(it.spec, part) or own) if (it := self.targets.get(part.key)) is not None else _ABSENT
            for part in parts
        ]
        return self._vote(parts, findings)[0]

    def _begin(self, rules: Rules) -> None:
        bindings = self._bindings
        self.rules = bindings.rules = rules
        self._has_put_back = bindings.has_new_table = False
        self._dealt = 0
        bindings.edited.clear()
        self._by_builtin.clear()
        self._checked.clear()

    def _update_objects(self, command: Command, rules: Rules) -> None:
        """Before a command, or a part of a group. A set of parameters that has no reaction uses no table."""
        if not (self._bindings.stale and rules.sees_earlier_changes) or self._reactions.owed:
            return
        needs_values = not command.builtin or "program" in command.args or self._reactions.follow(command.effects)
        is_set = isinstance(self.targets.get(command.key), Parameters)
        if needs_values or (is_set and self._bindings.watched):  # A set may have the hook choose another array.
            self._bindings.update_objects(Stale.VALUES)
        elif not is_set:
            self._bindings.update_objects(Stale.TABLES)

    def update_tables(self) -> None:
        """Before cells are put back, since what has run meanwhile may have moved them."""
        if self.rules.sees_earlier_changes and not self._reactions.owed:
            self._note_pieces()
            self._bindings.update_objects(Stale.TABLES)

    def _note_pieces(self) -> None:
        """Within a command, before `on_access` may set other tables."""
        if self._bindings.on_access and self._bindings.stale:
            self._dealt = self._digest_pieces()

    def _check(self, check: Callable[..., Any], target: Steerable, arguments: dict[str, Any]) -> Any:
        """A check sees the earlier calls in their queues, as if it ran alone. Nothing else can take them from there."""
        calls = self.held_back if self.held_back and self.rules.sees_earlier_changes else ()
        for queue, earlier in calls:
            queue.append(earlier)
        try:
            return check(target, **arguments)
        finally:
            for queue, earlier in calls[::-1]:
                if queue and queue[-1] is earlier:
                    queue.pop()

    def _prepare_solver(self, command: Command) -> None:
        """Call it before anything is staged, since the solver must not propose between a write and its reaction."""
        if self.verdicts.proposal and (not command.builtin or self._reactions.follow(command.effects)):
            self._update_diagnostics()

    def _update_diagnostics(self) -> None:
        if (proposal := self.verdicts.proposal) and proposal.is_stale and not self._reactions.owed:
            edited = set(self._bindings.edited)
            with suppress(Exception):  # It is asked again after the command, which may be the cure.
                proposal.ask()
            self._bindings.edited &= edited  # What it has edited is not the command's doing.

    def _sets_plain_values(self, command: Command) -> bool:
        """Whether it is a set of parameters that can't fail, and so needs no word from the other ranks."""
        if not (command.builtin and isinstance(target := self.targets.get(command.key), Parameters)) or command.blob:
            return False
        if not (self._is_everywhere(command) and (declared := target.spec.commands[command.name]).builtin):
            return False
        return all([type(it) in _PLAIN.get(declared.params[name].type, ()) for name, it in command.args.items()])

    def _is_everywhere(self, command: Command) -> bool:
        """Whether a vote has found it declared, on all ranks if it is of parameters, and its object still exists."""
        name = name_in(command.key)
        exists = command.key == f"{name}#{self._incarnations.get(name, 0)}"
        return exists and self.form_of(command) in self.found and command.key not in self.holders

    def _with_changes(self, command: Command, result: Result) -> Result:
        """Add what a failure has left edited. Collective."""
        if result.fate != "failed" or not result.decided:
            return result
        changed, dealt = self.verdicts.gather(self._bindings.edited | self._by_builtin, self._digest_pieces())
        words = "; what it had written was put back" * self._has_put_back + _sequel(command, result, changed)
        # A reaction may have put back all that a set of parameters has changed, as the driver of BMI models does.
        is_set = command.builtin and not command.parts and "field" not in command.args
        if is_set and result.cause is Cause.REACTION and not changed and self.rules.resends_old_values:
            result = replace(result, undone=True)
        return replace(result, changed=changed, dealt=dealt, error=end_with(result.error, words))

    def _digest_pieces(self) -> int:
        """Of those that this rank had when the command began. 0 if they are no longer known."""
        if self._bindings.has_new_table:
            return 0
        if self._dealt:
            return self._dealt
        digest = 1
        for _, target in sorted(self.targets.items()):
            for column in target.row_keys() if isinstance(target, Fielded) else ():
                digest = zlib.crc32(column.tobytes(), digest)
        return digest

    def _run_one(self, command: Command, arrays: Arrays) -> Result:
        self._writable.clear()  # An earlier group's vote has not called `on_edit`.
        if not (command.builtin and self.rules.stages_writes and self._is_in_doubt(command)):
            return self._admit(command, arrays, command.checked) or self._perform(command, arrays, is_whole=True)
        target = self.targets.get(command.key)
        staged: Staged | None
        if not command.surveyed and self.passes_by(command):
            found: dict[str, Any] = {}
            finding = MISSED
            staged = UNTOUCHED
        else:
            found = self._consult(target, command)
            finding, staged = self._examine(command, arrays, False, found)
        refused, agreed = self._vote([command], [finding], [arrays], staged)
        return refused or self._perform(command, arrays, staged, agreed, found, is_whole=True)

    def _admit(self, command: Command, arrays: Arrays, checking: bool) -> Result | None:
        """Vet one command, unless the ranks know already that it can run."""
        vetted = self.rules.vets_first
        if checking or (vetted and self._is_in_doubt(command)):
            return self._vet([command], [arrays], checking)
        name = name_in(command.key)
        if vetted and command.key != f"{name}#{self._incarnations.get(name, 0)}":
            return Result("deleted", error=f"no rank has {name!r} any more")
        return None

    def form_of(self, command: Command) -> Hashable:
        """What the declarations must allow. In the first attempt, the gateway has checked against those very ones."""
        if self.is_first_attempt:
            return command.key
        return command.key, command.name, command.builtin, *command.args, *command.units.items()

    def _is_in_doubt(self, command: Command) -> bool:
        if self.form_of(command) not in self.found or command.key in self.holders:
            return True
        if not command.builtin:
            return False
        if command.surveyed or command.blob or (not self._writable and isinstance(command.args.get("field"), str)):
            return True
        if any([isinstance(it, np.ndarray) for name, it in command.args.items() if name != "ids"]):
            return True
        if isinstance(command.args.get("field"), str):
            return _field_of(command) not in self._writable
        return "ids" in command.args

    def _vet(self, parts: Sequence[Command], arrays: Sequence[Arrays], checking: bool) -> Result | None:
        findings = [self._examine(part, own, checking)[0] for part, own in zip(parts, arrays, strict=True)]
        # A handler may make the points or patches that a later part writes to, so that part is surveyed in its turn.
        refused, _ = self._vote(parts, findings, arrays[: _first_own(parts)])
        if any([part.checked for part in parts]):
            self.doubt_bindings()
        elif not refused and self.rules.vets_first:
            self._writable.update([_field_of(part) for part in parts if part.builtin])
        return refused

    def _examine(
        self, command: Command, arrays: Arrays, checking: bool, found: dict[str, Any] | None = None
    ) -> tuple[Result, Staged | None]:
        """What this rank has against a command. A request is staged too, and so is a write with `found`."""
        if (target := self.targets.get(command.key)) is None:
            return _ABSENT, None
        if not self.is_first_attempt and (lack := _undeclared(target.spec, command)):
            return lack, None
        cause = Cause.INPUT
        try:
            arguments = self._arguments(target, command, arrays)
            if (handler := target.handlers[command.name]).check:
                cause = Cause.CHECK
                pieces = self._check(handler.check, target, arguments) if checking else None
                if checking and command.queued and handler.queue is not None:
                    self._checked[id(command)] = {CHECKED: pieces}
                    if not callable(pieces):
                        result = self._result_of_call(target, command, target.count_of(pieces))
                        if self.held_back is not None:
                            self.held_back.append((handler.queue, arguments))
                        return result, Staged(result.pieces, None, partial(handler.queue.append, arguments))
            elif command.builtin and isinstance(target, Fielded) and self.rules.vets_first:
                # Staging calls `on_edit`, which shouldn't hear of a write that a survey may yet reject.
                if found is None or (command.surveyed and target.on_edit):
                    _check_write(target, arguments)
                    return _FIT, None
                if isinstance(target, Points):
                    _check_write(target, arguments)
                cause = Cause.HANDLER if target.on_edit else cause
                staged = self._stage(target, command, arguments | found)
                _check_write(target, arguments, announced=staged.writes)
                return self._result_of(staged), staged
        except Exception as failure:
            of_binding = cause is not Cause.CHECK and isinstance(failure, UsageError)
            return refusal(Cause.BINDING if of_binding else cause, describe(failure)), None
        return _FIT, None

    def _vote(
        self,
        parts: Sequence[Command],
        findings: Sequence[Result],
        arrays: Sequence[Arrays] = (),
        staged: Staged | None = None,
    ) -> tuple[Result | None, Fate | None]:
        """One reduction. Gives the reason why no part may run, or else the fate of a staged write that can't fail.

        The parts for which `arrays` are given are surveyed, if they ask for that.
        """
        rank = self._comm.rank
        cast = []
        for part, finding in zip(parts, findings, strict=True):
            target = self.targets.get(part.key)
            unproved = False
            watched = 0
            if part.builtin and isinstance(target, Fielded):
                binding = target.bound.get(part.args.get("field", ""))
                unproved = target.has_remote or (binding is not None and binding.writes_may_fail)
                watched = _REMOTE if target.has_remote else _HOOKED * (unproved or target.on_edit is not None)
            may_fail = unproved and staged.writes if staged else watched
            cast += [
                vote_for(finding.fate, rank),
                -(target is None),
                -isinstance(target, Parameters),
                -watched,
                -may_fail,
            ]
        start = len(cast)
        agreed = None
        surveys = {}
        for place, own in enumerate(arrays):
            if (part := parts[place]).surveyed:
                surveys[place] = reach.survey(None if findings[place].error else self.targets.get(part.key), part, own)
        if len(parts) == 1 and not surveys:  # With cold caches, to make an array costs as much as the rest of the vote.
            _ONE_PART.pack_into(self._memory, 0, *cast)
            self._comm.minimum(votes := self._votes)
            counted = _ONE_PART.unpack(self._memory)
        else:
            self._comm.minimum(votes := np.concatenate([cast, *surveys.values()], dtype=np.float64))
            counted = tuple(votes[:start].tolist())
        for place, part in enumerate(parts):
            vote, lacked, of_parameters, watched, may_fail = counted[5 * place : 5 * place + 5]
            fate, first = read_vote(vote)
            refused = None
            if fate == "deleted":
                refused = Result(fate, True, error=f"no rank has {name_in(part.key)!r} any more")
            elif fate == "rejected":
                refused = self.verdicts.explain(findings[place], fate, first)
            elif place in surveys:
                least = votes[start : (start := start + len(surveys[place]))]
                if reason := reach.objection(part, arrays[place], least):
                    refused = refusal(Cause.INPUT, reason)
                self._whereabouts.note(id(part), self.targets.get(part.key), *reach.reached(part, arrays[place], least))
            if refused:
                return _at(parts, place, refused), None
            self._note_vetted(part, first if lacked and of_parameters else None, -watched)
            agreed = None if of_parameters or may_fail else fate
        return None, agreed

    def _note_vetted(self, command: Command, holder: int | None, watched: float) -> None:
        self.note_declared(command)
        self._watched[field := _field_of(command)] = watched
        (self.remote.add if watched == _REMOTE else self.remote.discard)(field)
        if holder is None:
            self.holders.pop(command.key, None)
        else:
            self.holders[command.key] = holder

    def _run_group(self, parts: Sequence[Command], uploaded: Arrays, firm: Outcome | None) -> Result:
        """Every check comes before any handler, and a handler that raises on any rank ends the group on all."""
        rest = iter(uploaded)
        stops = self.rules.vets_first
        arrays = [list(islice(rest, len(part.uploads))) for part in parts]
        if refused := self._vet(parts, arrays, checking=True):
            return replace(refused, part=refused.part or 1)
        results: list[Result] = []
        first_own = _first_own(parts)
        may_undo = stops and any([self._may_fail(it) for it in parts[1 : first_own + 1]])
        originals = Originals() if may_undo else None  # of the built-in commands that it begins with
        left: list[Hashable] | None = None  # their fingerprint, as the solver's own command begins
        self._reacted = False
        for place, part in enumerate(parts):
            self._note_pieces()
            self._update_objects(part, self.rules)
            # An earlier part's handler may have bound a field again, or deleted an object.
            refused = self._admit(part, arrays[place], checking=False) if place else None
            if refused and (stops or refused.fate == "rejected"):
                cause = refused.cause or Cause.DECLARATION
                results.append(replace(refused, fate="failed", decided=True, cause=cause))
                break
            self._prepare_solver(part)
            if originals and place == first_own:
                left = originals.fingerprint()
            earlier = originals if place < first_own else None
            results.append(refused or self._perform(part, arrays[place], earlier=earlier))
            if part.builtin and place < first_own:
                self._by_builtin.update(self._bindings.edited)
                self._bindings.edited.clear()
            if stops and results[-1].decided and results[-1].fate == "failed":
                break
        result = self._sum_up(parts, results)
        if result.fate == "failed" and originals and 1 < len(results) <= first_own + 1:
            by_solver = set(self._bindings.edited)
            if self._take_back(originals, left, firm if firm and firm.part == result.part else None):
                for part in [it for it in parts[: len(results)] if it.builtin and it.key in self.holders]:
                    self._share_values(part)
                self._bindings.edited &= by_solver
                self._by_builtin.clear()
                return replace(result, undone=True)
        return result

    def _may_fail(self, command: Command) -> bool:
        """Whether it runs any of the solver's code, once it has been vetted. The same on all ranks."""
        is_tested = command.builtin and "field" in command.args and "program" in command.args  # `where` reads bindings.
        return not command.builtin or is_tested or bool(self._watched.get(_field_of(command)))

    def _put_back(self, originals: Originals, edited_before: frozenset[str]) -> bool:
        """Collective, once a command has failed. False if cells must stay, as after a new layout. No parameter does."""
        edited = self._bindings.edited
        has_written = not self.verdicts.on_all(edited.isdisjoint(originals.field_names | originals.value_names))
        is_done = self._put_back_cells(originals, True)
        originals.put_back_values()
        edited -= (originals.value_names | (originals.field_names if is_done else set())) - edited_before
        self._has_put_back = is_done and has_written
        return is_done

    def _take_back(self, originals: Originals, left: list[Hashable] | None, firm: Outcome | None) -> bool:
        """Collective. A reaction may have carried their values anywhere. Other effects are yet to be acted on.

        What a handler disturbs can depend on the ranks' layout, so a group that fails where it did before ends as the
        log says, unless the handler has left a field edited.
        """
        if self._reacted or (firm and not firm.undone):
            return False
        failures, owners = self._failures, [it for it in self.targets.values() if isinstance(it, Fielded)]
        is_right = self._bindings.edited.isdisjoint([f"{it.spec.name}.{name}" for it in owners for name in it.stored])
        is_right = is_right and bool(firm or left is None or left == originals.fingerprint())
        if is_done := self._put_back_cells(originals, is_right and not (failures.spoiled or failures.is_exit)):
            originals.put_back_values()
        return is_done

    def _put_back_cells(self, originals: Originals, is_right: bool) -> bool:
        """Collective. False, with nothing done on any rank, unless it `is_right` and is possible on all."""
        self.verdicts.note_own_change()  # Parameters may be put back even so.
        if originals.field_names:
            self.update_tables()
        if not self.verdicts.on_all(is_right and originals.stand()):
            return False
        for step in (originals.prepare, originals.put_back_cells):
            try:
                is_done = step()
            except Exception:
                logger.exception("what a failed command has written can't be put back")
                is_done = False
            if not self.verdicts.on_all(is_done):
                return False
        return True

    def _sum_up(self, parts: Sequence[Command], results: list[Result]) -> Result:
        pieces = sum([it.pieces for it in results])
        decided = [(it.fate, 0) for it in results]
        if not all([it.decided for it in results]):
            decided = self.verdicts.compare(results)
        for place, ((fate, rank), own) in enumerate(zip(decided, results, strict=True)):
            if fate == "failed":
                failure = own if own.decided else self.verdicts.explain(own, fate, rank)
                return replace(_at(parts, place, failure), pieces=pieces, part=place + 1)
        ran = [(place, it) for place, it in enumerate(results, 1) if decided[place - 1][0] != "missed"]
        tallies = tuple([replace(tally, part=place) for place, it in ran for tally in it.tallies])
        if short := [place for place, (fate, _) in enumerate(decided, 1) if fate == "partial"]:
            shortfall = sum([it.shortfall for it in results if it.shortfall], Shortfall())
            return Result("partial", True, pieces, part=short[0], shortfall=shortfall, tallies=tallies)
        if missed := [place for place, (fate, _) in enumerate(decided, 1) if fate != "applied"]:
            error = f"all {len(parts)} commands ran, but these touched no cell or point: {', '.join(map(str, missed))}"
            return Result("missed", True, pieces, error=error, part=missed[0], tallies=tallies)
        return Result("applied", True, pieces, tallies=tallies)

    def _perform(
        self,
        command: Command,
        arrays: Arrays,
        staged: Staged | None = None,
        agreed: Fate | None = None,
        found: dict[str, Any] | None = None,
        earlier: Originals | None = None,
        is_whole: bool = False,
    ) -> Result:
        """What it overwrites and doesn't put back is added to `earlier`. It `is_whole` unless it is part of a group."""
        may_fail = agreed is None and self._may_fail(command)
        puts_back = may_fail and self.rules.puts_back
        originals = Originals() if puts_back or earlier else None
        edited = frozenset(self._bindings.edited)
        if staged is UNTOUCHED:
            result = MISSED
        else:
            result = self._handle(command, arrays, staged, found, agreed is not None, originals)
        self._bindings.end_bounds()
        if agreed:
            result = replace(result, fate=agreed, decided=True)
        elif may_fail or command.key in self.holders:  # All ranks keep or end a parameter's series by this fate.
            result = self.verdicts.conclude(result, is_whole and not self._reactions.follow(command.effects))
        is_put_back = originals and puts_back and result.fate == "failed" and self._put_back(originals, edited)
        if originals and earlier and not is_put_back:
            earlier.extend(originals)
        if not command.builtin:
            self.doubt_bindings()
        if command.key in self.holders and self.rules.vets_first:
            self._share_values(command)
        if (error := self._reactions.run(command.effects)) is None:
            return result
        return self.conclude_reactions(error, result, is_whole)

    def conclude_reactions(self, error: str, result: Result = _FIT, is_whole: bool = False) -> Result:
        """Collective, once a command's reactions have run. A failure of the command itself stays its outcome."""
        self._reacted = True
        self.verdicts.note_own_change()
        self.doubt_bindings()
        has_failed = result.fate == "failed" and result.decided
        own = self._failure(Cause.REACTION, error) if error else _FIT if has_failed else result
        verdict = self.verdicts.conclude(own, is_whole)
        return result if has_failed else verdict

    def _handle(
        self,
        command: Command,
        arrays: Arrays,
        staged: Staged | None,
        found: dict[str, Any] | None,
        is_promised: bool,
        originals: Originals | None = None,
    ) -> Result:
        """`is_promised` says that the other ranks already take it for done, so only the job's end can deny that."""
        target = self.targets.get(command.key)
        found = self._consult(target, command) if found is None else found
        if target is None:
            return _ABSENT
        self._bindings.keeper = originals
        try:
            if staged is _PLAIN_SET:
                assert isinstance(target, Parameters)
                target.set_for_command(command.args)
                return _SET
            if not staged:
                arguments = self._arguments(target, command, arrays) | found | self._checked.get(id(command), {})
                if not (command.builtin and isinstance(target, Fielded) and self.rules.vets_first):
                    pieces = target.handlers[command.name].apply(target, **arguments)
                    return self._result_of_call(target, command, pieces)
                staged = self._stage(target, command, arguments)
            if staged.writes and isinstance(target, Fielded):
                field = command.args["field"]
                if self._bindings.on_access and not target.has_remote:
                    originals = originals or Originals()
                if originals:
                    originals.keep_cells(target, field, target.array(field), staged.rows, staged.blocks())
            target.write(staged.commit)
            return self._result_of(staged)
        except BaseException as failure:
            if isinstance(failure, Exception) and not is_promised:
                logger.exception("the handler of %s.%s raised", target.spec.name, command.name)
            else:
                self._failures.hold(failure, spoils=is_promised)
            return self._failure(Cause.HANDLER, describe(failure))
        finally:
            self._bindings.keeper = None
            if originals and originals.writes and self._bindings.on_access:
                guard(self._bindings, originals)
            self.verdicts.note_own_change()

    def _result_of_call(self, target: Steerable, command: Command, pieces: int | None) -> Result:
        declared = target.spec.commands[command.name].params.values()
        if pieces == 0 and self.rules.may_miss and (command.builtin or any([it.type == "region" for it in declared])):
            return Result("missed")
        return Result("applied", False, pieces or 0)

    def _stage(self, target: Fielded, command: Command, arguments: dict[str, Any]) -> Staged:
        if "program" in command.args:
            self._update_diagnostics()
        hidden, gaps = arguments.pop("hidden", 0), arguments.pop("gaps", 0)
        with np.errstate(all="ignore"):
            staged = stage(target, command.name, **arguments)
        if (hidden := hidden * staged.writes) or gaps:
            staged = staged._replace(shortfall=Shortfall(hidden=hidden, gaps=gaps) + staged.shortfall)
        return staged if self.rules.stages_writes or not staged.shortfall else staged._replace(shortfall=None)

    def _result_of(self, staged: Staged) -> Result:
        fate: Fate = "partial" if staged.shortfall else "applied" if staged.pieces else "missed"
        tallies = (staged.tally,) if staged.tally and self.rules.measures_losses else ()
        return Result(fate, False, staged.pieces, shortfall=staged.shortfall, tallies=tallies)

    def _failure(self, cause: Cause, error: str) -> Result:
        return Result("failed", False, 0, (self._comm.rank,), error, cause)

    def _share_values(self, command: Command) -> None:
        """Collective. A rank that declares these parameters later must start from what commands have made of them."""
        target = self.targets.get(command.key)
        root = self.holders[command.key]
        data = None
        if isinstance(target, Parameters) and root == self._comm.rank:
            names = [*command.args, *[it.param for it in command.uploads]] if command.builtin else target.values
            data = codec.encode({name: it for name, it in target.saved().items() if name in names or name == TYPED})
        if (data := self._comm.broadcast(data, root)) and target is None:
            self.values_elsewhere.setdefault(command.key, {}).update(codec.decode(data))

    def _consult(self, target: Steerable | None, command: Command) -> dict[str, Any]:
        """What a built-in write must learn from the other ranks before it is staged, as further arguments.

        Collective for whatever looks like one that depends on others' patches, or one to the points in a region.
        Format 1 chose ghosts by their own positions.
        """
        if command.surveyed and self.rules.accounts_for_cells and reach.may_hide(command):
            return consult(self._comm, target if isinstance(target, Mesh) else None, command, self.rules)
        by_id = "ids" in command.args or (self.rules.ghosts_go_by_id and command.blob and command.blob.param == "ids")
        has_region = isinstance(command.args.get("region"), list | dict)
        if not (command.builtin and by_id and has_region and self.rules.ghosts_follow_owners):
            return {}
        points = target if isinstance(target, Points) else None
        ghosts = follow_owners(self._comm, points, command.args["region"], as_format_2=not self.rules.ghosts_go_by_id)
        return {"ghosts": ghosts} if points else {}

    def _arguments(self, target: Steerable, command: Command, arrays: Arrays) -> dict[str, Any]:
        arguments = params.bind(target.spec, target.spec.commands[command.name].params, command.args)
        if arrays:
            arguments.update(zip([blob.param for blob in command.uploads], arrays, strict=True))
        if command.builtin and isinstance(target, Parameters) and self.rules.vets_first:
            return target.conform(arguments)
        return arguments


def _undeclared(spec: ObjectSpec, command: Command) -> Result | None:
    """A refusal, unless the object is declared as it was when the command was logged."""
    declared = spec.commands.get(command.name)
    is_write = command.builtin and spec.traits.spatial
    if declared is None or declared.builtin != command.builtin:
        problem = f"has no {'builtin' if command.builtin else 'own'} command {command.name!r}"
    elif is_write and command.args.get("field") not in spec.fields:
        problem = f"has no field {command.args.get('field')!r}"
    elif not is_write and (lacking := {*command.args, *[it.param for it in command.uploads]} - declared.params.keys()):
        problem = f"has no parameter {min(lacking)!r} for {command.name}"
    elif change := changed_unit(command.units, units_of(spec, command)):
        problem = f"has changed: {change}"
    else:
        return None
    return refusal(Cause.DECLARATION, f"{spec.name} {problem}")


def _check_write(target: Fielded, arguments: dict[str, Any], announced: bool = False) -> None:
    """Raise unless a built-in write would reach the solver, at the right cells."""
    if target.is_empty:
        return
    target.check_writable(field := arguments["field"])
    array = target.array(field)
    # `on_edit` may yet bind a copy that can be written.
    if not ((target.on_edit and not announced) or is_writable(array, target.owned_rows)):
        raise target.misfit(field, "is bound to a read-only array; declare the field with writable=False")
    if isinstance(target, Points) and arguments.get("ids") is not None:
        target.check_ids()
    if isinstance(target, Points) and "values" in arguments:
        check_components(field, arguments["values"], array)
    if isinstance(target, Mesh) and arguments.get("patches") is not None and target.rules.vets_gathers:
        grid = grid_of(target.spec).staggered(stagger_of(target.spec, field))
        checked_sizes(grid, arguments["patches"].astype(np.int64, copy=False), arguments["values"].size)


def _field_of(command: Command) -> tuple[str, Any, bool]:
    """Also whether it chooses points by id, which needs one more check."""
    field = command.args.get("field")
    return (
        command.key,
        field if command.builtin and isinstance(field, str) else None,
        command.args.get("ids") is not None,
    )


def _first_own(parts: Sequence[Command]) -> int:
    return next((place for place, it in enumerate(parts) if not it.builtin), len(parts))


def _at(parts: Sequence[Command], place: int, result: Result) -> Result:
    """The result of one part, as that of the whole."""
    if len(parts) == 1:
        return result
    return replace(result, error=f"command {place + 1} of {len(parts)}: {result.error}", part=place + 1)


def _sequel(command: Command, result: Result, changed: tuple[str, ...]) -> str:
    """What a failure has left behind, in words."""
    words = f"; anything written to {changed[0]}{' and more' * (len(changed) > 1)} stays" if changed else ""
    if 0 < result.part < len(command.parts):
        words += f"; the commands after command {result.part} did not run"
    return words + "; those before it were taken back" * result.undone
