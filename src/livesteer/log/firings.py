"""What skips mean for the alarms' firings in the log. It is pure, and the same for resumes, replays and branches.

A firing is *in doubt* if a command that is to be skipped had changed the run by its step. Nothing here can tell whether
that was its cause. A branch skips all such firings, and tests their alarms anew. A resume changes the run itself for
good, so it neither drops nor repeats an action in doubt unless it is told to, by `skip` or by `keep`.

A firing that is skipped with no other change before it, but for other firings, is not tested anew: it stays out.
One that came too late for a `forget` is tested anew if that is skipped.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Sequence

from livesteer.log.rules import Draft
from livesteer.model.entries import (
    ALARM,
    DEFINE,
    FORGET,
    GROUP,
    PAUSING,
    RAN,
    RECORD,
    TRACK,
    Command,
    Entry,
    Outcome,
    Progress,
)
from livesteer.model.errors import BadRequest
from livesteer.wire import codec

_CHANGING_NOTHING = (DEFINE, TRACK, RECORD, ALARM, *PAUSING)  # An alarm changes the run only by its firing.
_NAMED_MAX = 50


def to_retest(
    draft: Draft,
    progress: Progress | None,
    skipping: Sequence[tuple[Entry, Outcome | None]],
    orders: Iterable[Entry],
    keep: Sequence[int] | None,
) -> frozenset[int]:
    """The firings to skip and test anew. `orders` are the entries of `with_orders`, and a branch gives no `keep`."""
    control, skip = draft.control, {entry.index for entry, _ in skipping}
    commands = {it.index: codec.decode_command(it.body) for it in orders if it.index not in control.skipped}
    firings = {index: it for index, it in commands.items() if not it.key and "alarm" in it.args}
    retested = {index for index, it in firings.items() if it.args["order"] in skip}
    for at, forget in [(at, it) for at, it in commands.items() if at in skip and it.name == FORGET]:
        retested |= {index for index, it in firings.items() if index > at and _came_too_late(it, at, forget)}
    if reached := control.skips_reached_by(progress):  # The last attempt has settled what follows from these.
        retested |= control.retested.intersection(control.skipping)
    news = [it for it in skipping if it[0].index not in reached]
    by_people = first_changed(draft, [it for it in news if it[0].index not in firings])
    orphans = [firings[it] for it in retested - control.retested if firings[it].parts]
    by_any = min([first_changed(draft, news), *[it.args["step"] + 1 for it in orphans]])
    doubted = {at for at, it in firings.items() if it.args["step"] >= (by_people if at in skip else by_any)}
    if keep is not None:
        doubted -= set(keep) - skip
        if unnamed := sorted([it for it in doubted - skip - retested if firings[it].parts]):
            raise _refusal(unnamed, firings[unnamed[0]])
    return frozenset(retested | doubted)


def first_changed(draft: Draft, skipping: Iterable[tuple[Entry, Outcome | None]]) -> float:
    """The first step that these commands had changed."""
    first = math.inf
    for entry, outcome in skipping:
        command = codec.decode_command(entry.body)
        does_nothing = command.name in _CHANGING_NOTHING or (command.name == GROUP and not command.parts)
        is_idle = entry.index in draft.state.scheduled or (not command.key and does_nothing)
        if not is_idle and (ran := draft.state.actions.get(entry.index, outcome)) and ran.status in RAN:
            first = min(first, ran.step or 0)
    return first


def _came_too_late(firing: Command, index: int, forget: Command) -> bool:
    """Whether that earlier `forget` is why it was rejected."""
    is_its_own = firing.args["order"] < index and firing.args["alarm"] == forget.args["name"]
    return is_its_own and "ahead" not in firing.args and "outlives" not in firing.args


def _refusal(indices: list[int], first: Command) -> BadRequest:
    listed = ",".join(map(str, indices[:_NAMED_MAX]))
    others = f" So may {len(indices) - 1} later firing{'s' * (len(indices) > 2)} have been." * (len(indices) > 1)
    return BadRequest(
        f"command {indices[0]} is the firing of the alarm {first.args['alarm']!r} at step {first.args['step']}, and "
        f"may have been caused by a skipped command.{others} Give keep=[{listed}] to repeat such an action, or add it "
        "to skip: a replay then leaves it out, and a resume tests its alarm anew, which may act again. To rule that "
        f"out, skip the alarm, command {first.args['order']}. LIVESTEER_KEEP and LIVESTEER_SKIP do the same"
    )
