"""Checks a record against each promise. It uses no code of the product, and works from what the clients sent."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from types import SimpleNamespace as Note
from typing import Any

import numpy as np

from experiments.final_check import world
from experiments.final_check.clients import DEFINED, RECORDS, Record
from experiments.final_check.world import DT, PATCH, SIDE, SIDES

PROMISES = ("one_step", "logged", "applied_once", "in_order", "own_timeline", "subscriptions", "forcing", "tracks")
PROMISES += ("records", "alarms", "pauses", "branch", "never_waits", "recovers")
PASSING = ("overloaded", "unavailable", "incomplete", "resumed", "rank_died")
STALL_S = 1.5  # Steering is frozen or cut off for twice as long.
Found = Iterator[Any]
wave = cache(world.wave)


def cells_of(mesh: str, region: list[int] | None) -> tuple[slice, slice]:
    x0, y0, x1, y1 = (it * SIDES[mesh] // SIDE for it in region or (0, 0, SIDE, SIDE))
    return slice(y0, y1), slice(x0, x1)


def enlarged(array: np.ndarray, side: int) -> np.ndarray:
    return array.repeat(side // len(array), 0).repeat(side // len(array), 1)


def brief(note: Note) -> dict[str, Any]:
    return {name: it for name, it in vars(note).items() if name not in ("value", "when", "calls") or np.isscalar(it)}


class Judge:
    def __init__(self, record: Record, skipped: int | None = None) -> None:
        self.record = record
        self.entries = {it.index: it for it in record.history if not it.action}
        self.actions = {it.index: it for it in record.history if it.action and it.status == "applied"}
        by_tag = {it.tag: it for it in record.commands}
        self.sent = {it.index: by_tag[it.tag] for it in self.entries.values() if it.tag in by_tag}
        self.sent |= {it.index: it for it in record.commands if it.index}
        self.follows = sorted(index for index, it in self.sent.items() if it.kind == "follow")
        self.ranks = {attempt: ranks for attempt, _, ranks in record.traces}
        self.index_at = {(key[0], int(row[0])): int(row[1]) for key, rows in record.traces.items() for row in rows}
        self.standing = {step for it in record.pauses for step in (it.stands, it.stands + it.by)}
        self.loads = [{mesh: np.zeros((side, side)) for mesh, side in SIDES.items()}]
        for index in range(1, max([0, *self.entries, *self.sent, *self.index_at.values()]) + 1):
            self.loads.append(loads := {mesh: it.copy() for mesh, it in self.loads[-1].items()})
            sent = self.sent.get(index)
            for mesh, name, args in sent.calls if sent and sent.kind == "write" and index != skipped else ():
                part = loads[mesh][cells_of(mesh, args["region"])]
                part[...] = {"add": part + sent.tag, "mix": (3 * part + sent.tag) % world.PRIME}.get(name, sent.tag)

    def verdict(self) -> dict[str, list[Any]]:
        return {promise: found for promise in PROMISES if (found := list(getattr(self, promise)()))}

    def plan(self, step: int, index: int) -> np.ndarray:
        plan = np.zeros((SIDE, SIDE))
        for it in self.actions.values():
            if it.index <= index and it.step <= step:
                plan[cells_of("grid", self.sent[it.index].calls[0][2]["region"])] += self.sent[it.index].tag
        return plan

    def rate(self, step: int, index: int) -> float:
        last = max([it for it in self.follows if it <= index], default=0)
        return last and np.interp(DT * step, self.sent[last].times, self.sent[last].values)

    def field(self, mesh: str, text: str, step: int, index: int) -> np.ndarray:
        """The clients' few expressions are also Python."""
        names = {"age": world.age(mesh, step), "load": self.loads[index][mesh], "where": np.where}
        return eval(text.replace(*DEFINED), names | {"plan": "plan" in text and self.plan(step, index)})

    def is_right(self, question: tuple, value: Any, step: int, index: int, lacking: Any = False) -> bool:
        """`lacking` flags the cells of the ranks that the reply calls missing."""
        mesh, view, args = question
        if mesh == "dial":
            return abs(value["rate"] - self.rate(step, index)) < 1e-12 if value else bool(np.any(lacking))
        if mesh == "bay" and view in ("window", "gather") and world.forgets_ghosts(step):
            return True  # Only sums and extremes are promised to notice the solver's slip.
        truth = self.field(mesh, args["field"], step, index)
        lacking = np.broadcast_to(lacking, truth.shape)
        if view == "gather":
            return self.is_whole(mesh, truth, step, *value)
        if view == "window":
            truth, lacking = (enlarged(it, SIDE)[cells_of("grid", args.get("region"))] for it in (truth, lacking))
            return bool(np.where(np.ma.getmaskarray(value), lacking, np.ma.getdata(value) == truth).all())
        counted = ~lacking & (self.field(mesh, args["where"], step, index) if "where" in args else True)
        values = truth[cells := cells_of(mesh, args.get("region"))][counted[cells]]
        if not values.size:
            return not value or np.isnan(value)
        expected = getattr(values, view)() * ((SIDE // len(truth)) ** 2 if view == "sum" else 1)
        return value is not None and abs(value - expected) <= 1e-13 * abs(expected)

    def is_whole(self, mesh: str, truth: np.ndarray, step: int, values: np.ndarray, *places: np.ndarray) -> bool:
        if mesh == "bay":
            return np.array_equal(np.sort(values), np.sort(truth.repeat(world.row_cuts(step), 0), None))
        raster, area = np.full((2 * SIDE, 2 * SIDE), np.nan), 0
        for patch, level, lo in zip(values, *places, strict=True):
            (x, y), side = lo * (2 - int(level)), PATCH * (2 - int(level))
            if level == world.patch_levels(step)[y // (2 * PATCH), x // (2 * PATCH)]:
                raster[y : y + side, x : x + side] = enlarged(patch, side)
            area += side * side
        return area == raster.size and np.array_equal(raster, enlarged(truth, 2 * SIDE))

    def one_step(self) -> Found:
        requests: dict[int, tuple] = {}
        for it in self.record.replies:
            mesh, ranks = it.question[0], self.ranks.get(it.attempt, 1)
            lacking = bool(it.missing) and np.isin(world.owners(mesh, it.step, ranks), it.missing)
            most = self.index_at.get((it.attempt, it.step), -1)
            least = self.index_at.get((it.attempt, it.step - 1), 0) if it.step in self.standing else most
            if not least <= it.index <= most or it.time != DT * it.step:
                yield "no rank was in the state that it names", most, brief(it)
            elif not self.is_right(it.question, it.value, it.step, it.index, lacking):
                yield "wrong values", brief(it)
            if requests.setdefault(it.request, moment := (it.attempt, it.step, it.index)) != moment:
                yield "the replies of one request differ in their step", brief(it)

    def logged(self) -> Found:
        tags = Counter(it.tag for it in self.entries.values())
        if list(self.entries) != list(range(1, len(self.entries) + 1)):
            yield "the history has a hole"
        for it in self.record.commands:
            entry = self.entries.get(it.index)
            if tags[it.tag] > (not it.refused):
                yield "logged twice, or though it was refused", brief(it)
            if it.index and (not entry or (it.calls and entry.tag != it.tag)):
                yield "acknowledged, and not in the log", brief(it), entry
            elif it.status and (it.status, it.step) != (entry.status, entry.step):
                yield "its outcome has changed", brief(it), entry
        yield from (("nobody sent it", it) for it in self.entries.values() if it.index not in self.sent)

    def applied_once(self) -> Found:
        for (attempt, rank, ranks), rows in self.record.traces.items():
            for step, index, *sums in rows[:, :5].astype(int).tolist():
                grid, bay = (world.owners(mesh, step, ranks) == rank for mesh in SIDES)
                parts = self.loads[index]["grid"][grid], self.plan(step, index)[grid], self.loads[index]["bay"][bay]
                if index != self.index_at[attempt, step] or sums != [it.sum() for it in parts]:
                    yield "a rank's state is not what the commands give", attempt, rank, step, index
                    break
        steps = defaultdict(dict)
        for (attempt, step), index in sorted(self.index_at.items()):
            for it in range(self.index_at.get((self.author(attempt, step - 1), step - 1), 0), index):
                steps[it + 1][attempt] = step
        shown = {n: max([it.index for it in self.record.replies if it.attempt == n], default=0) for n in self.ranks}
        for index, entry in self.entries.items():  # What a dead attempt did unseen may be undone.
            binding = {step for n, step in steps[index].items() if shown[n] >= index or n == max(steps[index])}
            due = getattr(sent := self.sent.get(index), "at", None)
            is_late = due is not None and (entry.step or 0) > due
            if binding != {entry.step} or entry.status != ("rejected" if is_late else "applied"):
                yield "not applied at the step of its outcome", entry, steps[index]
            action = self.actions.get(index)
            if due and due <= (self.record.last_step or 0) and (action and action.step) != (None if is_late else due):
                yield "a scheduled action missed its step", brief(sent), action

    def in_order(self) -> Found:
        places, last = {it.tag: index for index, it in self.sent.items()}, defaultdict(int)
        for it in self.record.commands:
            if index := places.get(it.tag):
                if index < last[it.client]:
                    yield "it overtook an earlier command", brief(it)
                last[it.client] = index

    def own_timeline(self) -> Found:
        for it in self.record.replies:
            if (it.attempt, it.step) < it.seen or it.index < it.confirmed:
                yield "it went backwards, or lacks a confirmed command", brief(it)
        for it in self.record.commands:
            if it.step is not None and it.step < it.seen[1]:
                yield "it applied before a step that its sender had seen", brief(it)

    def subscriptions(self) -> Found:
        for stream in self.record.streams:
            updates = [it for it in self.record.replies if it.stream == stream]
            for one, other in pairwise(updates):
                moments = [(it.attempt, it.step, it.index) for it in (one, other)]
                if moments[1] < moments[0] or (moments[1] == moments[0] and one.missing == other.missing):
                    yield "an update is repeated or out of order", brief(one), brief(other)
            if self.record.last_step and updates[-1].step != self.record.last_step:
                is_refused = updates[-1].question[0] == "bay" and world.forgets_ghosts(self.record.last_step)
                yield from [("it stopped before the run did", brief(updates[-1]))] * (not is_refused)

    def forcing(self) -> Found:
        for key, rows in self.record.traces.items():
            yield from [(key, row) for row in rows.tolist() if abs(row[5] - self.rate(*row[:2])) > 1e-12][:1]

    def tracks(self, notes: list[Note] | None = None) -> Found:
        """A track must be exact, but for as many steps as it says that it has missed."""
        is_branch, notes = notes is not None, notes or self.record.tracks
        waves = np.array([wave(step) for step in range(max([it.step for it in notes], default=0) + 1)])
        for it in notes:
            past, value = waves[it.since_step : it.step + 1], np.ma.filled(it.value, np.nan)
            if (it.order, it.since_step) != self.newest_order(it):
                yield "it is not the newest track of its name, or misstates its beginning", brief(it)
            if it.steps_missed and not it.problem:
                yield "it gives no cause for what it lacks", brief(it)
            if "share" in (it.problem or "") and (it.attempt < self.record.lone_attempt or is_branch):
                yield "it lost shares that every rank had saved", brief(it)
            is_only_stopped = (it.problem or "").startswith("it was stopped")  # What it lacks then follows its step.
            if not _fits(Note(**vars(it) | {"steps_missed": 0}) if is_only_stopped else it, past, value):
                yield "wrong values", brief(it)

    def newest_order(self, track: Note) -> tuple[int, int] | None:
        """The index and step of the last order of that name which the reply, or its reader, had reached."""
        seen_step = track.seen[1] if track.seen[0] == track.attempt else 0
        orders = [(it.index, it.step) for it in self.record.commands if it.kind == track.how and it.step]
        return max([it for it in orders if it[0] <= track.index or it[1] <= seen_step], default=None)

    def author(self, attempt: int, step: int) -> int:
        """The attempt whose work at `step` is in the past of `attempt`."""
        return next((it for it in range(attempt, 0, -1) if (it, step) in self.index_at), 0)

    def records(self) -> Found:
        finals = {it.name: it for it in self.record.series if not it.since and self.record.last_step}
        born = {it.kind: it.step for it in self.record.commands if it.step}
        for it in self.record.series:
            (question, every), final = RECORDS[it.name], finals.get(it.name)
            for step, value in it.rows.items():
                author = self.author(it.attempt, step)
                if not author or not self.is_right(question, value, step, self.index_at[author, step]):
                    yield "a wrong row", it.name, it.attempt, step
                elif final and author == self.author(final.attempt, step) and step not in final.rows:
                    yield "a row that was shown is lost", it.name, it.attempt, step
            ends = [born[it.name] - 1, self.record.last_step + 1] if it is final else []
            told = {*it.rows, *ends, *[step for first, last in it.gaps for step in range(first, last + 1)]}
            for one, other in pairwise(sorted(told)):
                if other - one > every:
                    yield "a gap that it does not list", it.name, it.attempt, one, other

    def alarms(self) -> Found:
        for it in self.record.alarms:
            actions = [entry for entry in self.entries.values() if entry.tag == it.tag]
            if not it.due <= it.step <= it.due + it.steps_missed or it.value != world.age("grid", it.step).max():
                yield "it fired at the wrong step, or on a wrong value", it
            if [entry.index for entry in actions] != [it.index] or (actions[0].step or 0) < it.step:
                yield "its action did not follow once", it, actions

    def pauses(self) -> Found:
        return (it for it in self.record.pauses if {*it.steps, it.then - it.by} != {it.stands})

    def branch(self) -> Found:
        if branch := self.record.branch:
            judge = Judge(self.record, branch.skipped)
            for it in branch.replies:
                if not it.missing and not judge.is_right(it.question, it.value, it.step, it.index):
                    yield "it is not the run without the skipped command", brief(it)
            yield from self.tracks(branch.tracks)

    def never_waits(self) -> Found:
        excuses = [(it.began, it.ended) for it in self.record.faults if it.stops]
        for key, rows in self.record.traces.items():
            for at in np.flatnonzero(np.diff(rows[:, -1]) > STALL_S):
                began, ended, step = rows[at, -1], rows[at + 1, -1], rows[at + 1, 0]
                if step != self.record.last_step and not any(began < b and a < ended for a, b in excuses):
                    yield f"step {step:.0f} took {ended - began:.1f} s", key, began

    def recovers(self) -> Found:
        yield from filter(None, [self.record.stuck])
        for what, code, words in self.record.errors:
            if code not in PASSING and "overlap" not in words and "takes no more commands" not in words:
                yield "a sound request was refused for good", what, code, words
        rows = [(key[0], row[0], row[-1]) for key, rows in self.record.traces.items() for row in rows.tolist()]
        rows += [(attempt, step + 1, at) for attempt, step, at in rows if step + 1 in self.standing]  # Traced late.
        slips = [it for it in rows if world.forgets_ghosts(it[1])]
        for it in self.record.overlaps:
            if not any((attempt, step) >= it.seen and at < it.got for attempt, step, at in slips):
                yield "sound ghost flags were blamed", it


def _fits(track: Note, past: np.ndarray, value: np.ndarray) -> bool:
    """Whether leaving out `steps_missed` of the steps in `past` could give these values."""
    if track.how == "duration":  # A step that follows missed ones may stand for them too.
        truth = DT * (past[1:] > 0.5).sum(0)
        return bool((abs(np.nan_to_num(value) - truth) <= DT * track.steps_missed).all())
    times = value if track.how == "first" else np.ma.filled(track.when, np.nan)
    has = ~np.isnan(times)
    at = np.where(has, times / DT - track.since_step, 0).astype(int)
    if at.min() < 0 or at.max() >= len(past):
        return False
    then = np.take_along_axis(past, at[None], 0)[0]
    if track.how == "max":
        is_real, overlooked = then == value, past > np.where(has, value, -1)
    else:
        is_earlier = np.arange(len(past))[:, None, None] < np.where(has, at, len(past))
        is_real, overlooked = then > 0.999, (past > 0.999) & is_earlier
    return bool(is_real[has].all() and overlooked.any((1, 2)).sum() <= track.steps_missed)
