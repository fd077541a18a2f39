"""Checks that need only the record: of the commands, of the order of replies, and of answers that can be foreseen.

Nothing here runs Saltmarsh, so it works at any size and from any machine.
"""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from bench.answers import Extreme, Patches, Samples, digest, patch_boxes
from bench.oracle import inside
from bench.record import Asked, Logged, Ordered, Record
from bench.workload import Action, Grid, Lattice, Question, sample_points


def describe(asked: Asked) -> str:
    question = asked.question
    what = f"{question.kind} {question.field}".strip()
    return f"client {asked.client}'s {what} at step {asked.step} (box {question.box}, shape {question.shape})"


def _numbers(value: Any) -> Iterator[float]:
    if isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _numbers(item)
    elif isinstance(value, float):
        yield value


def entries_of(record: Record) -> list[tuple[Ordered, list[Logged]]]:
    """Each command that was sent, with the entries of the log that bear its mark.

    In a storm two commands can draw the same mark, so an entry with only the other's box is left out.
    """
    by_mark = defaultdict(list)
    for entry in record.logged:
        for number in set(_numbers(entry.args)):
            by_mark[number].append(entry)
    drawn = defaultdict(list)
    for ordered in record.ordered:
        drawn[ordered.order.mark].append(ordered.order)

    def is_of(entry: Logged, order: Action) -> bool:
        return _has_box(entry, order) or not any(_has_box(entry, other) for other in drawn[order.mark])

    return [
        (it, [entry for entry in by_mark.get(it.order.mark, []) if is_of(entry, it.order)]) for it in record.ordered
    ]


def _has_box(entry: Logged, order: Action) -> bool:
    return order.kind not in ("add", "set") or set(order.box) <= set(_numbers(entry.args))


def exactly_once(record: Record) -> Iterator[str]:
    for ordered, entries in entries_of(record):
        name = f"client {ordered.client}'s command {ordered.number} ({ordered.order.kind})"
        indices = [entry.index for entry in entries]
        if len(entries) > 1:
            yield f"{name} is in the log more than once, at {indices}"
        elif ordered.status == "refused" and entries:
            yield f"{name} was refused, yet is in the log at {indices}"
        elif ordered.acked is not None and indices != [ordered.index]:
            yield f"{name} was acked as entry {ordered.index}, but the log has it at {indices}"
        elif entries and not _has_box(entries[0], ordered.order):
            yield f"{name} is in the log with another box, at {indices}"
        elif ordered.step is not None and ordered.step != entries[0].step:
            yield f"{name} was confirmed at step {ordered.step}, but the log says {entries[0].step}"
        elif ordered.status == "missed" and ordered.order.kind not in ("refine", "reset"):
            yield f"{name} covers whole cells, yet is said to have touched none"
        elif ordered.status in ("failed", "rejected", "deleted"):
            yield f"{name} was valid, yet its outcome is {ordered.status}"


def command_order(record: Record) -> Iterator[str]:
    if [entry.index for entry in record.logged] != list(range(1, len(record.logged) + 1)):
        yield "the log's indices do not run from 1 without a gap"
    for before, after in pairwise(entry for entry in record.logged if entry.status != "skipped"):
        if after.step is not None and (before.step is None or before.step > after.step):
            yield f"entry {after.index} applied at step {after.step}, ahead of entry {before.index} ({before.step})"
    places = sorted((sent.client, sent.number, entries[0].index) for sent, entries in entries_of(record) if entries)
    for (client, number, index), (next_client, next_number, next_index) in pairwise(places):
        if client == next_client and index > next_index:
            yield f"client {client}'s command {next_number} is in the log ahead of its command {number}"


def reply_order(record: Record) -> Iterator[str]:
    """A query sees no step older than a reply, or a command's confirmation, that its client had when it was sent."""
    events: dict[int, list[tuple[float, int, Any]]] = defaultdict(list)
    for asked in record.answered:
        events[asked.client] += [(asked.sent, 1, asked), (asked.done, 0, asked)]
    for ordered in record.ordered:
        if ordered.confirmed is not None and ordered.status == "applied":
            events[ordered.client].append((ordered.confirmed, 0, ordered))
    for timeline in events.values():
        seen, written = (0, -1), -1
        for _, sending, event in sorted(timeline, key=lambda item: item[:2]):
            if isinstance(event, Ordered):
                written = max(written, event.step or 0)
            elif not sending:
                seen = max(seen, (event.attempt, event.step))
            elif (event.attempt, event.step) < seen:
                yield f"{describe(event)} went backwards: the client had seen (attempt, step) {seen}"
            elif event.step < written:
                yield f"{describe(event)} misses the client's own command, confirmed at step {written}"


def split_by_history(record: Record) -> tuple[list[Asked], list[str]]:
    """The answers that the final log can vouch for, and faults in the index that replies name.

    An attempt that died may have shown commands at steps that were never saved; its later replies are left out.
    """
    steps = np.array([entry.step for entry in record.logged if entry.step is not None])
    indices = [0] + [entry.index for entry in record.logged if entry.step is not None]
    last_attempt = max((asked.attempt for asked in record.answered), default=0)
    usable, faults = [], []
    for asked in record.answered:
        expected = indices[np.searchsorted(steps, asked.step, "right")]
        if asked.index == expected:
            usable.append(asked)
        elif asked.attempt == last_attempt and asked.index <= indices[-1]:
            faults.append(f"{describe(asked)} claims entries up to {asked.index}; the log says {expected}")
    return usable, faults


def _whole_cells(grid: Grid, question: Question) -> np.ndarray:
    """The low and high corner of the level-0 cells that lie wholly in the region."""
    low, high = np.array(grid.domain).reshape(2, 2)
    corners = (np.array(question.box).reshape(2, 2) - low) / (high - low) * grid.cells
    return np.array(np.round(corners) if question.whole else [np.ceil(corners[0]), np.floor(corners[1])], np.int64)


def tiling(grid: Grid, asked: Asked) -> str | None:
    """A layout's patches never overlap, and unless it was cut they leave no hole in its region."""
    assert isinstance(asked.answer, Patches)
    level, lo, hi = patch_boxes(np.frombuffer(asked.answer.keys, np.uint64))
    if len(level) != min(asked.answer.total, asked.question.shape[0]):
        return f"it lists {len(level)} of {asked.answer.total} patches"
    if not len(level):
        return "it is empty"
    size = hi - lo
    places = [(depth, (lo >> np.maximum(level - depth, 0)[:, None]) // size @ [1 << 24, 1]) for depth in set(level)]
    for depth, place in places:
        own = place[level == depth]
        if len(np.unique(own)) < len(own) or np.isin(place[level > depth], own).any():
            return "its patches overlap"
    if len(level) < asked.answer.total:
        return None
    first, last = _whole_cells(grid, asked.question) << level.max()
    shift = (level.max() - level)[:, None]
    covered = (np.minimum(hi << shift, last) - np.maximum(lo << shift, first)).clip(0).prod(axis=1).sum()
    return None if covered == (last - first).clip(0).prod() else "its patches leave a hole"


def _inflows(record: Record, answered: list[Asked]) -> Iterator[tuple[Asked, np.ndarray]]:
    """Each query of `inflow`, with that field at its step, by block of the lattice.

    Values and regions come from what clients sent, and only their order and steps from the log. Anyone else's write
    to `inflow` makes the whole field unknown (NaN), until `set` commands cover it again: the load's own, or one
    that zeroes it all.
    """
    lattice = Lattice(record.header.grid)
    sent = {entries[0].index: ordered.order for ordered, entries in entries_of(record) if entries}
    pending = [entry for entry in reversed(record.logged) if entry.status == "applied"]
    inflow = np.zeros(lattice.shape)
    clearing = {"field": "inflow", "value": 0.0, "region": list(record.header.grid.domain)}
    for asked in sorted((asked for asked in answered if asked.question.field == "inflow"), key=lambda a: a.step):
        while pending and pending[-1].step <= asked.step:
            entry = pending.pop()
            order = sent.get(entry.index)
            if order is None and entry.object == "water" and entry.args.get("field") == "inflow":
                inflow[:] = 0 if entry.name == "set" and entry.args == clearing else np.nan
            elif order is not None and order.kind in ("add", "set"):
                (i0, i1), (j0, j1) = (np.searchsorted(lattice.edges[axis], order.box[axis::2]) for axis in (0, 1))
                inflow[j0:j1, i0:i1] = order.mark + (inflow[j0:j1, i0:i1] if order.kind == "add" else 0)
        x, y = sample_points(asked.question)
        yield asked, inflow[lattice.block(1, y), lattice.block(0, x)]


def foresee(record: Record, answered: list[Asked]) -> Iterator[tuple[Asked, str | None]]:
    """Each answer that can be judged with no replay, and what is wrong with it. A speed is only checked for sense."""
    for asked, expected in _inflows(record, answered):
        if not np.isnan(expected).any():
            right = asked.answer == Samples(asked.question.shape, digest(expected))
            yield asked, None if right else "it differs from what the commands add up to"
    for asked in answered:
        answer, shape = asked.answer, asked.question.shape
        empty = answer in (Extreme(None, None), Patches(0, b"", b""))
        if empty and np.diff(_whole_cells(record.header.grid, asked.question), axis=0).min() < 1:
            continue  # so small a region may hold no cell's centre; only a replay can tell
        if isinstance(answer, Patches):
            yield asked, tiling(record.header.grid, asked)
        elif isinstance(answer, Extreme) and asked.question.field == "speed":
            sound = answer.position and inside(asked.question.box, answer.position) and 0 <= answer.value < math.inf
            yield asked, None if sound else f"{answer} is not a speed inside the region"
        elif asked.question.field == "age":
            if isinstance(answer, Extreme):
                right = answer.value == asked.step
            else:
                right = answer == Samples(shape, digest(np.full(math.prod(shape), float(asked.step))))
            yield asked, None if right else "some cells' age is not the step"
