"""Making a copy of a log into a branch's. It is pure, and the only way in which a command's step or outcome changes.

The copy is `cut` after the last command that the branch inherits, and `begin` makes the record that follows. Inherited
entries keep their indices and hashes, so the checkpoints of the common past fit both runs. Additions are logged after
them, and run out of turn (rank/commands/out_of_turn.py).

A firing is *in doubt* if the branch has changed the run by the step that its alarm saw, since nothing here can tell
what caused it. It is skipped, and its alarm is tested anew. One that is skipped with no change before it stays out.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from livesteer.log import records
from livesteer.log.resume import SKIPPED_MAX
from livesteer.log.rules import Draft
from livesteer.log.state import State
from livesteer.model.entries import (
    ADDITION,
    ALARM,
    CANCEL,
    DEFINE,
    FORGET,
    GROUP,
    MONITOR_KINDS,
    PAUSING,
    RAN,
    RECORD,
    SAVE,
    SCHEDULE,
    STOP,
    TRACK,
    Branching,
    Checkpoint,
    Command,
    Outcome,
)
from livesteer.model.errors import BadRequest
from livesteer.wire import codec

_LOOKING = (DEFINE, TRACK, RECORD)
_SETS = ("skipped", "retested", "kept", "idle")


class Wish(NamedTuple):
    """What is asked of a branch. One that takes over keeps every acked command that it doesn't skip."""

    skip: Sequence[int] = ()
    additions: Sequence[Command] = ()
    until_step: int | None = None
    until_time: float | None = None
    takes_over: bool = False

    @property
    def changes(self) -> list[int]:
        """The steps of the additions that do more than look."""
        return [it.at_step or 0 for it in self.additions if it.key or it.name not in _LOOKING]

    def is_beyond(self, step: int, time: float | None) -> bool:
        if self.until_time is not None:
            return time is not None and time > self.until_time
        return self.until_step is not None and step > self.until_step


class Past(NamedTuple):
    """A whole log."""

    state: State
    commands: list[Command]
    outcomes: list[Outcome]  # as they stand after any forks

    def as_run(self, index: int) -> Outcome | None:
        """The outcome of this entry, or of its action if it has run out of turn."""
        if self.commands[index - 1].at_step is not None:
            return self.state.actions.get(index)
        ahead = self.state.actions.get(index) if self.commands[index - 1].name == GROUP else None
        return ahead or next(iter(self.outcomes[index - 1 : index]), None)

    def reached(self) -> int:
        """The last step that the log shows this run to have taken, or to have in common with its own parent."""
        it = self.state.branching or Branching()
        own = [self.as_run(index) for index in range(it.inherited + 1, len(self.commands) + 1)]
        common = [step for step in (it.parent_step, it.changed_step, it.until_step) if step is not None]
        steps = [self.state.control.last_step, *[ran.step for ran in own if ran]]
        steps += [min(common)] if it.parent_step is not None and it.until_time is None else []
        return max([step for step in steps if step is not None], default=-1)

    def inherited(self, wish: Wish) -> set[int]:
        """The entries that the branch may come to by its end. The ranks give up those that they don't reach.

        The log doesn't say which step first reaches that end, so it may be the first beyond it that has an entry.
        After a change, the log's model times say nothing of that step at all.
        """
        if wish.takes_over:
            return set(range(1, len(self.commands) + 1))
        steps = self.steps()
        if wish.until_time is not None and (wish.skip or wish.changes or self.state.control.changes):
            return set(steps)
        beyond = min([step for step, time in steps.values() if wish.is_beyond(step, time)], default=math.inf)
        last = wish.until_step if wish.until_step in [step for step, _ in steps.values()] else beyond
        late = {it for it in steps if wish.is_beyond(self.commands[it - 1].at_step or 0, None)}  # additions
        return {index for index, (step, _) in steps.items() if step <= last} - late

    def steps(self) -> dict[int, tuple[int, float | None]]:
        """The step and time at which each entry has run, or at which an addition is due. Skipped ones are left out."""
        ran = {it: self.as_run(it) for it in range(1, len(self.commands) + 1) if it not in self.state.control.skipped}
        steps = {index: (it.step or 0, it.time) for index, it in ran.items() if it}
        return {it: (self.commands[it - 1].at_step or 0, None) for it in self.state.control.added if it in ran} | steps

    def last(self, wish: Wish) -> int:
        """The entry after which the log is cut. A checkpoint may have passed some that did nothing before the end."""
        last = max([self.state.control.gap[1], *self.inherited(wish)])
        for it in self.outcomes[last:]:
            if it.status != "skipped" and wish.is_beyond(it.step or 0, it.time):
                break
            last = it.index
        return last

    def choices(self, wish: Wish, last: int) -> list[Checkpoint]:
        """The listed checkpoints that the branch can start from, the newest first, if it is cut after entry `last`."""
        skipped = [self.as_run(it) for it in {*wish.skip} - self.state.control.skipped]
        steps = [it.step or 0 for it in skipped if it] + [it.at_step or 0 for it in wish.additions]
        last = min([last, *[it - 1 for it in wish.skip if not self.as_run(it)]])
        end = Branching(until_step=wish.until_step, until_time=wish.until_time)
        found = [it for it in self.state.checkpoints.values() if it.step < min(steps, default=math.inf)]
        found = [it for it in found if it.index <= last and not end.may_have_reached_end(it.step, it.time)]
        return sorted(found, key=lambda it: it.step)[::-1]


def check(past: Past, wish: Wish) -> None:
    """Raises BadRequest if the wish can't be granted."""
    head, skipped = len(past.commands), past.state.control.skipped.union(wish.skip)
    if strays := [it for it in wish.skip if not 1 <= it <= head]:
        raise BadRequest(f"cannot skip command {strays[0]}: the log holds {head} commands, numbered from 1")
    if len(skipped - past.state.control.idle) > SKIPPED_MAX:
        raise BadRequest(f"a run can skip {SKIPPED_MAX} commands at most")
    if late := [it.at_step for it in wish.additions if wish.is_beyond(it.at_step or 0, None)]:
        raise BadRequest(f"an addition is for step {late[0]}, and the branch ends at step {wish.until_step}")
    due = (
        past.inherited(wish) if wish.takes_over else {it for it, at in past.steps().items() if not wish.is_beyond(*at)}
    )
    inherited = [it for it in sorted(due - skipped) if _is_monitor(past.commands[it - 1])]
    names = {past.commands[it - 1].args["name"]: it for it in inherited[::-1] if _may_apply(past.as_run(it))}
    for name in [it.args["name"] for it in wish.additions if _is_monitor(it)]:
        if name in names:
            raise BadRequest(f"the name {name!r} is used by command {names[name]}; skip that, or choose another name")


def cut(stored: Iterable[bytes], run_id: str, last: int) -> Iterator[bytes]:
    """The same records, each in its own format, without their checkpoints and the entries that follow `last`."""
    link = records.first_link(run_id)
    for position, data in enumerate(stored, 1):
        old = records.decode_record(data, position)
        index, decisions = (old.gap or old).head, []
        for it in old.decisions:
            if (index := index + isinstance(it.result, bytes)) <= last:
                decisions.append(it)
        outcomes, actions, revisions = (
            [it for it in found if it.index <= last] for found in (old.outcomes, old.actions, old.revisions)
        )
        new = replace(old, link=link, head=min(old.head, last), saved=min(old.saved, last), checkpoints=[])
        new = replace(new, decisions=decisions, outcomes=outcomes, actions=actions, revisions=revisions)
        yield (data := data if new == old else records.seal_bytes(new, data[0]))
        link = records.tag_of(data)


def begin(
    draft: Draft, past: Past, wish: Wish, run_id: str, parent: str, attempt: int, whole: Past | None = None
) -> None:
    """`draft` and `past` are of the log as it has been cut, and `whole` is of all of it, if that is longer.

    `attempt` is the newest that the parent has had.
    """
    state, last = draft.state, draft.head
    draft.control = control = _clipped(draft.control, last)
    inherited = past.inherited(wish)
    others = set(range(1, last + 1)) - inherited - control.skipped  # They had not run by the end.
    idle = {it for it in inherited if not wish.takes_over and _is_idle(past.commands[it - 1])} - control.skipped
    changes = wish.changes
    changed = leave_out(draft, past, {it for it in wish.skip if it <= last}, min(changes, default=math.inf))
    draft.skip(idle | others, ())
    for index, it in state.actions.items():  # Those that may now run otherwise, or not at all, are waiting again.
        is_open = it.step is not None and (it.step + 1 > changed or wish.is_beyond(it.step, it.time))
        if is_open and index not in draft.actions and past.commands[index - 1].kinds & {SCHEDULE, ADDITION}:
            draft.actions[index] = Outcome(index, None, "scheduled", action=True)
    draft.log_own(f"branch:{state.position}", [codec.encode(it) for it in wish.additions])
    draft.head += len(wish.additions)
    draft.kinds.update(*[it.kinds for it in wish.additions])

    before = state.branching or Branching()
    is_exact = not (wish.skip or changes or wish.takes_over) and wish.until_time is None
    revisable = min(before.revisable, last) if is_exact else draft.head
    unadded = {it for it in wish.skip if it in control.added} - control.skipped  # Their turns say nothing.
    added_step = min(
        [it.at_step or 0 for it in (*wish.additions, *[past.commands[it - 1] for it in unadded])], default=None
    )
    ends = wish.until_step, wish.until_time, wish.takes_over
    changed_step = int(changed) if changed < math.inf else None
    branching = Branching(
        parent, attempt, draft.head, revisable, changed_step, added_step, *ends, (whole or past).reached()
    )
    if is_exact:
        branching = replace(branching, decided=min(before.decided, last), decided_step=before.decided_step)
    ours = min(changed, math.inf if wish.until_step is None else wish.until_step + 1)
    control = draft.control
    draft.control = replace(
        control,
        branch=run_id,
        branching=branching,
        branched=(*control.branched, (attempt, math.ceil(ours))) if ours < math.inf else control.branched,
        added=(*control.added, *range(last + 1, draft.head + 1)),
        idle=control.idle | idle | others | unadded,
        retested=control.retested | others.intersection(state.with_orders),
        reopened=draft.head,
        taken_over=(*control.continued, control.epochs[-1]) if wish.takes_over else (),
        holds=control.holds if wish.takes_over else (),
        sealed=False,
        last_step=None,
    )


def leave_out(draft: Draft, past: Past, skip: set[int], added: float = math.inf) -> float:
    """Skips these, and the firings in doubt. Returns the first step that changes, as step `added` does anyway."""
    control, commands = draft.control, past.commands
    skip = skip - control.skipped
    firings = {it: commands[it - 1] for it in past.state.with_orders if it not in control.skipped}
    firings = {index: it for index, it in firings.items() if it.name == GROUP}
    retested = {index for index, it in firings.items() if it.args["order"] in skip}
    for at in [it for it in skip if _is_monitor(commands[it - 1]) and commands[it - 1].name == FORGET]:
        retested |= {index for index, it in firings.items() if index > at and _came_too_late(it, at, commands[at - 1])}
    by_people = min(added, _first_changed(past, skip - firings.keys()))
    orphans = [firings[it].args["step"] + 1 for it in retested if firings[it].parts]
    by_any = min([by_people, _first_changed(past, skip), *orphans])
    retested |= {at for at, it in firings.items() if it.args["step"] >= (by_people if at in skip else by_any)}

    cancels = [at for at, it in enumerate(commands, 1) if not it.key and it.name == CANCEL]
    cancels = [it for it in cancels if it not in control.skipped and _may_apply(past.as_run(it))]
    firsts = {commands[it - 1].args["index"]: it for it in cancels[::-1]}  # A later one would find nothing to cancel.
    uncancelled = {schedule: it for schedule, it in firsts.items() if it in skip}
    changed, changes = min(added, _first_changed(past, skip | retested)), control.changes
    if changed < math.inf:
        changes = *[it for it in changes if it[1] < changed], (draft.head, int(changed))
    draft.control = replace(
        control,
        retested=control.retested & control.skipped | retested,
        retried_after=min(filter(None, [control.retried_after, *skip, *retested]), default=0),
        uncancelled=control.uncancelled | uncancelled,
        changes=changes,
    )
    draft.skip(skip | retested, uncancelled)
    return changed


def _clipped(control: records.Control, last: int) -> records.Control:
    """Without what it says of the entries after `last`, whose indices will be given to others."""
    sets = {name: frozenset([it for it in getattr(control, name) if it <= last]) for name in _SETS}
    spans = {
        name: tuple([(first, min(end, last), *rest) for first, end, *rest in getattr(control, name) if first <= last])
        for name in ("moved", "deferred", "passed")
    }
    undone = [it for index, it in control.undoing.items() if index > last and index in control.skipped]
    return replace(
        control,
        added=tuple([it for it in control.added if it <= last]),
        uncancelled={schedule: it for schedule, it in control.uncancelled.items() if it <= last},
        undoing={index: it for index, it in control.undoing.items() if index <= last},
        branched=(*control.branched, *undone),
        **sets,
        **spans,
    )


def _first_changed(past: Past, indices: Iterable[int]) -> float:
    """The first step that these commands had changed. A closing counts half a step later, as it follows `publish`."""
    first = math.inf
    for index in indices:
        command = past.commands[index - 1]
        # An alarm changes the run only by its firing.
        does_nothing = command.name in (*_LOOKING, ALARM, SAVE, *PAUSING) or (
            command.name == GROUP and not command.parts
        )
        if index in past.state.scheduled or (not command.key and does_nothing):
            continue
        if (ran := past.state.actions.get(index) or past.as_run(index)) and ran.status in RAN:
            first = min(first, (ran.step or 0) + ran.closing / 2)
    return first


def _is_idle(command: Command) -> bool:
    """Whether it only pauses, saves or stops the run, at once or by a schedule."""
    if not command.key and command.name in (*PAUSING, SAVE):
        return True
    acts = command.of_objects if not _is_monitor(command) else []
    return bool(acts) and all([STOP in it.effects for it in acts])


def _is_monitor(command: Command) -> bool:
    return not command.key and command.name in MONITOR_KINDS


def _may_apply(outcome: Outcome | None) -> bool:
    return outcome is None or outcome.status == "applied"


def _came_too_late(firing: Command, index: int, forget: Command) -> bool:
    """Whether that earlier `forget` is why it was rejected."""
    is_its_own = firing.args["order"] < index and firing.args["alarm"] == forget.args["name"]
    return is_its_own and "ahead" not in firing.args and "outlives" not in firing.args
