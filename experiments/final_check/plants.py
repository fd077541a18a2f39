"""Violations that are planted in a copy of a sound record. The judge must find each, under the right promise."""

from __future__ import annotations

import pickle
from collections.abc import Callable
from dataclasses import replace
from types import SimpleNamespace as Note
from typing import Any

import numpy as np

from experiments.final_check.clients import WHOLE, Record
from experiments.final_check.judge import Judge
from experiments.final_check.world import AGE, DT, wave


def shift(note: Note, name: str, by: Any) -> None:
    setattr(note, name, getattr(note, name) + by)


def spoil(note: Note, by: Any) -> None:
    """Of the greatest sample only."""
    note.value = np.ma.array(note.value, copy=True)
    at = np.unravel_index(np.nanargmax(note.value.filled(np.nan)), note.value.shape)
    note.value[at] = note.value[at] + by


def reply(record: Record, mesh: str, view: str) -> Note:
    return next(it for it in record.replies if it.question[:2] == (mesh, view) and not it.missing)


def writes(record: Record) -> list[Note]:
    acked = [it for it in record.commands if it.kind == "write" and it.status]
    return [it for it in acked if it.client == acked[0].client]


def track(record: Record, how: str) -> Note:
    return min((it for it in record.tracks if it.how == how), key=lambda it: (it.steps_missed, -it.step))


def updates(record: Record) -> list[Note]:
    return [it for it in record.replies if it.stream and it.question == WHOLE]


def retrace(record: Record, column: int, by: float) -> None:
    record.traces[min(record.traces)][5:, column] += by


def swap(one: Note, other: Note) -> None:
    one.index, other.index = other.index, one.index


def drop_a_patch(gather: Note) -> None:
    gather.value = [it[1:] for it in gather.value]


def log_again(record: Record, tag: int) -> None:
    entry = next(it for it in record.history if it.tag == tag)
    record.history.append(Note(**vars(entry) | {"index": record.history[-1].index + 1}))


def lose_a_row(record: Record, admits: bool) -> None:
    record.series.append(Note(**vars(final := record.series[-1]) | {"rows": dict(final.rows), "gaps": [*final.gaps]}))
    del record.series[-1].rows[step := sorted(final.rows)[1]]
    record.series[-1].gaps += [(step, step)] * admits


def lose_shares(record: Record, admits: bool) -> None:
    """A peak keeps only its last step, in an attempt whose checkpoint every rank had taken."""
    peak = track(record, "max")
    peak.value = wave(peak.step)
    peak.when = np.full_like(peak.value, DT * peak.step)
    if admits:
        peak.steps_missed, peak.problem = peak.step - peak.since_step, "a checkpoint's shares were gone"
        record.lone_attempt = peak.attempt + 1
    record.tracks = [peak]


def order_anew(record: Record) -> None:
    """The reply is then of a track that had been replaced."""
    peak = track(record, "max")
    [first] = [it for it in record.commands if it.index == peak.order]
    record.commands.append(Note(**vars(first) | {"index": peak.index, "step": peak.step}))


PLANTS: list[tuple[str, str, Callable[[Record], Any]]] = [
    ("one_step", "a sample of the step before", lambda it: spoil(reply(it, "grid", "window"), -AGE)),
    ("one_step", "a silently missing sample", lambda it: spoil(reply(it, "grid", "window"), np.ma.masked)),
    ("one_step", "a triangle counted twice", lambda it: shift(reply(it, "bay", "mean"), "value", 0.5)),
    ("one_step", "a gather that lacks a patch", lambda it: drop_a_patch(reply(it, "grid", "gather"))),
    ("logged", "a lost command", lambda it: shift(writes(it)[0], "index", len(it.history))),
    ("logged", "a command logged twice", lambda it: log_again(it, writes(it)[0].tag)),
    ("logged", "a refused command in the log", lambda it: shift(writes(it)[0], "refused", 1)),
    ("logged", "an outcome that changes", lambda it: shift(writes(it)[0], "step", 1)),
    ("applied_once", "a rank that applies one twice", lambda it: retrace(it, 2, 7)),
    ("applied_once", "a rank that applies one early", lambda it: retrace(it, 1, 1)),
    ("applied_once", "an untrue step in the log", lambda it: shift(it.history[0], "step", 1)),
    ("in_order", "two commands swapped", lambda it: swap(*writes(it)[:2])),
    ("own_timeline", "a step backwards", lambda it: shift(updates(it)[-1], "step", -1000)),
    ("own_timeline", "an unseen command", lambda it: shift(it.replies[-1], "confirmed", len(it.history) + 1)),
    ("subscriptions", "a repeated update", lambda it: it.replies.append(updates(it)[-1])),
    ("subscriptions", "a subscription that falls silent", lambda it: shift(it, "last_step", 30)),
    ("forcing", "a value off the series", lambda it: retrace(it, 5, 1e-6)),
    ("tracks", "a wrong peak", lambda it: spoil(track(it, "max"), -1e-9)),
    ("tracks", "a late arrival", lambda it: shift(track(it, "first"), "value", DT)),
    ("tracks", "a long duration", lambda it: spoil(one := track(it, "duration"), DT * (1 + 2 * one.steps_missed))),
    ("tracks", "lost shares that go unsaid", lambda it: lose_shares(it, False)),
    ("tracks", "shares lost for no cause", lambda it: lose_shares(it, True)),
    ("tracks", "an older track of the same name", order_anew),
    ("records", "a wrong row", lambda it: it.series[-1].rows.update({min(it.series[-1].rows): 1.0})),
    ("records", "an unlisted gap", lambda it: (lose_a_row(it, False), it.series.pop(-2))),
    ("records", "a row shown and then lost", lambda it: lose_a_row(it, True)),
    ("alarms", "an alarm that fires early", lambda it: shift(it.alarms[0], "due", 1 + it.alarms[0].steps_missed)),
    ("alarms", "an alarm that acts twice", lambda it: log_again(it, it.alarms[0].tag)),
    ("pauses", "a step too many", lambda it: shift(it.pauses[0], "then", 1)),
    ("branch", "a branch that skips nothing", lambda it: setattr(it.branch, "skipped", None)),
    ("never_waits", "a step that waits", lambda it: retrace(it, -1, 2.0)),
    ("recovers", "a run that stays down", lambda it: shift(it, "stuck", "down")),
]


def missed(record: Record) -> list[str]:
    """Most replies are left out of the copies, to save time."""
    replies = record.replies[:1000] + record.replies[1000:][-1000:]
    sound, found = pickle.dumps(replace(record, replies=replies, tracks=record.tracks[:9] + record.tracks[-3:])), []
    for promise, what, plant in PLANTS:
        plant(copy := pickle.loads(sound))
        if next(iter(getattr(Judge(copy), promise)()), None) is None:
            found.append(what)
    return found
