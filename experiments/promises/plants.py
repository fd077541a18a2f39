"""Violations that are planted in a copy of each real record. The verdict must name every one."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import numpy as np

from experiments.promises.clients import LARGE, Record, checksum
from experiments.promises.verdict import AT, INDEX, LOAD, USED_S, Verdict

PLANTED_WAIT_S = 1.5


def planted(real: Record) -> Iterator[tuple[str, str, Record]]:
    """The part of the verdict, some of the words that it must say, and the record."""
    large = next(it for it in real.replies if it["view"] == LARGE and not it["missing"])
    partial = next(it for it in real.replies if it["missing"] and it["mask"].any())
    mixed, patches = Verdict(real).samples(LARGE, large["step"], large["index"])
    mixed[patches == 5] -= mixed.size  # one patch is from the step before
    for words, reply in (
        ("wrong value", large | {"value": checksum(mixed)}),
        ("another step's index", large | {"index": large["index"] + 1}),
        ("doesn't name", partial | {"missing": []}),
        ("backwards", large | {"seen": (large["attempt"], large["step"] + 1, 0)}),
        ("confirmed command", large | {"seen": (0, 0, large["index"] + 1)}),
    ):
        yield "replies", words, replace(real, replies=[reply])

    stream, every = next(iter(real.subscriptions.items()))
    updates = [it for it in real.replies if it.get("stream") == stream]
    for words, left in (("miscounts", updates[:5] + updates[6:]), ("last step", updates[:-5])):
        yield "subscriptions", words, replace(real, replies=left, subscriptions={stream: every})

    entry = next(it for it in real.log if "step" in real.commands.get(it["value"], ()))
    sent = real.commands[value := entry["value"]]
    later = next(it for it in real.log[entry["index"] :] if real.commands[it["value"]]["client"] == sent["client"])
    for words, log, told in (
        ("logged twice", [entry, dict(entry)], sent),
        ("not in the log", [], sent),
        ("refused", [entry], sent | {"refused": True}),
        ("out of order", [entry, later | {"index": 0}], sent),
        ("did not apply", [entry | {"status": "not_applied"}], sent),
        ("was told another step", [entry], sent | {"step": sent["step"] + 1}),
        ("applied at another step", [entry | {"step": 1}], sent | {"step": 1}),
        ("had seen", [entry], sent | {"seen": (1, sent["step"], 0)}),
    ):
        commands = {value: told} | {later["value"]: real.commands[later["value"]]} if log else {value: told}
        yield "commands", words, replace(real, log=log, commands=commands)

    # The verdict rightly excuses a step in which a rank was hurt, so the wait goes where no such fault reaches it.
    hurt = [(start, end) for what, start, end in real.faults if what.endswith("rank")]
    calm = next(
        row
        for row, (since, until) in enumerate(pairwise(real.traces[1, 0][:, AT]), 1)
        if all(until + PLANTED_WAIT_S < start or end < since for start, end in hurt)
    )
    for part, words, cells, more in (
        ("ranks_hold", "different steps", np.s_[30, INDEX], 1),
        ("ranks_hold", "have it twice", np.s_[30, LOAD], value),
        ("pace", "waited", np.s_[calm:, AT], PLANTED_WAIT_S),
        ("pace", "more than the budget", np.s_[:, USED_S], 0.02),
    ):
        trace = real.traces[1, 0].copy()
        trace[cells] += more
        yield (
            part,
            words,
            replace(real, traces={it: real.traces[it] for it in real.traces if it[0] == 1} | {(1, 0): trace}),
        )

    series, alarm = real.series[-1], real.alarms[0]
    step = min(series["rows"])
    shorter = series | {"rows": {key: it for key, it in series["rows"].items() if key != step}}
    nothing = replace(real, series=[], tracks=[], alarms=[])
    yield "past", "record has a wrong", replace(nothing, series=[series | {"rows": series["rows"] | {step: 0}}])
    yield "past", "gaps", replace(nothing, series=[shorter])
    yield "past", "agents were up", replace(nothing, series=[shorter | {"gaps": [(step, step)]}])
    yield "past", "had shown", replace(nothing, series=[series, shorter])
    for track in real.tracks[-2:]:
        yield "past", "track has a wrong", replace(nothing, tracks=[track | {"value": track["value"] + 1e6}])
    yield "past", "did not fire", replace(nothing, alarms=[alarm | {"step": alarm["due"] + 1, "steps_missed": 0}])
    yield "past", "not logged once", replace(nothing, alarms=[alarm], log=real.log + real.log)


def caught(real: Record) -> list[tuple[str, bool]]:
    return [
        (words, any(words in kind for kind, _ in getattr(Verdict(record), part)()))
        for part, words, record in planted(real)
    ]
