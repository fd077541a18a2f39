"""Holds a record to the promises. Values come from what clients sent, and steps from the ranks' own traces."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from experiments.promises.clients import RECORDED, Record, View, checksum
from experiments.promises.world import BLOCK, CELLS, PATCHES, SIDE, owners

Broken = Iterator[tuple[str, Any]]
RECORD_EVERY = 7
WAIT_S, BUDGET = 1.0, 0.05  # Faults last longer than this, so a rank that waited for one would show.
STEP, INDEX, LOAD, USED_S, AT = range(5)  # a trace's columns


class Verdict:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.boundaries: dict[tuple[int, int], dict[int, np.ndarray]] = defaultdict(dict)
        self.ranks: dict[int, int] = defaultdict(int)
        self.first: dict[int, int] = {}
        for (attempt, rank), trace in record.traces.items():
            self.ranks[attempt] += 1
            self.first[attempt] = int(trace[0, STEP])
            for row in trace:
                self.boundaries[attempt, int(row[STEP])][rank] = row
        self.end = max(self.boundaries)
        self.loads = [np.zeros((SIDE // BLOCK,) * 2)]  # after each entry
        for entry in record.log:
            self.loads.append(load := self.loads[-1].copy())
            if sent := record.commands.get(entry["value"]):
                x0, y0, x1, y1 = (it // BLOCK for it in sent["args"]["region"])
                load[y0:y1, x0:x1] = entry["value"] + load[y0:y1, x0:x1] * (sent["name"] != "set")

    def broken(self) -> Broken:
        for part in (self.ranks_hold, self.commands, self.replies, self.subscriptions, self.past, self.pace):
            yield from part()

    def index(self, attempt: int, step: int) -> int:
        """The last command that had applied, or -1 if no rank came to that step."""
        while attempt > 1 and step < self.first.get(attempt, 0):
            attempt -= 1
        rows = self.boundaries.get((attempt, step))
        return int(next(iter(rows.values()))[INDEX]) if rows else -1

    def samples(self, view: View, step: int, index: int) -> tuple[np.ndarray, np.ndarray]:
        """The values that a view reads, and their patches."""
        args = view[1]
        x0, y0, x1, y1 = args.get("region", (0, 0, SIDE, SIDE))
        stride = (x1 - x0) // args["shape"][0] if "shape" in args else 1
        rows, columns = (slice(low + stride // 2, high, stride) for low, high in ((y0, y1), (x0, x1)))
        values = CELLS.size * step + CELLS[rows, columns] if "age" in args["field"] else 0.0
        if "load" in args["field"]:
            blocks = np.arange(SIDE) // BLOCK
            values = values + self.loads[index][:, blocks[columns]][blocks[rows]]
        return values, PATCHES[rows, columns]

    def ranks_hold(self) -> Broken:
        sums = [BLOCK**2 * it.reshape(4, 16, 4, 16).sum((1, 3)).ravel() for it in self.loads]
        for (attempt, step), rows in self.boundaries.items():
            index, owner = self.index(attempt, step), owners(step, self.ranks[attempt])
            for rank, row in rows.items():
                if row[INDEX] != index:
                    yield "ranks applied a command at different steps", (attempt, step)
                elif index >= len(sums) or row[LOAD] != sums[index][owner == rank].sum():
                    yield "a rank's cells lack a command, or have it twice", (attempt, step, rank)

    def commands(self) -> Broken:
        logged, newest = {}, {}
        for entry in self.record.log:
            if entry["value"] and logged.setdefault(entry["value"], entry) is not entry:
                yield "a command is logged twice", entry
        for value, sent in sorted(self.record.commands.items()):
            entry = logged.get(value)
            if "index" in sent and (not entry or entry["index"] != sent["index"]):
                yield "an acked command is not in the log", sent
            if not entry:
                continue
            if sent.get("refused"):
                yield "a refused command is in the log", sent
            if entry["index"] < newest.get(sent["client"], 0):
                yield "a client's commands are out of order", sent
            newest[sent["client"]] = entry["index"]
            step, attempt = entry["step"], self.end[0]
            if entry["status"] != "applied" or sent.get("status", "applied") != "applied":
                yield "a logged command did not apply", (entry, sent)
            elif sent.get("step", step) != step:
                yield "a client was told another step than the log's", (entry, sent)
            elif not self.index(attempt, step - 1) < entry["index"] <= self.index(attempt, step):
                yield "a command applied at another step than the log's", entry
            elif step <= sent["seen"][1]:
                yield "a command applied at a step that its sender had seen", (entry, sent)

    def replies(self) -> Broken:
        for reply in self.record.replies:
            at = reply["attempt"], reply["step"]
            if self.index(*at) != reply["index"] or reply["time"] != 0.5 * at[1]:
                yield "a reply has another step's index or time", reply
            elif fault := self._fault_of(reply):
                yield fault, reply
            if at < reply["seen"][:2]:
                yield "a client's steps went backwards", reply
            if reply["index"] < reply["seen"][2]:
                yield "a reply lacks its client's confirmed command", reply

    def _fault_of(self, reply: dict[str, Any]) -> str | None:
        values, patches = self.samples(reply["view"], reply["step"], reply["index"])
        is_lost = np.isin(owners(reply["step"], self.ranks[reply["attempt"]]), reply["missing"])
        if (name := reply["view"][0]) == "window":
            mask = np.unpackbits(reply["mask"], count=values.size).reshape(values.shape).view(bool)
            if not is_lost[patches[mask]].all():
                return "a reply lacks a rank that it doesn't name"
            right = checksum(values, mask)
        else:
            values = values[~is_lost[patches]] if reply["missing"] else values
            right = values.sum() if name == "sum" else values.max() if values.size else None
        return None if reply["value"] == right else "a reply has a wrong value"

    def subscriptions(self) -> Broken:
        for stream, every in self.record.subscriptions.items():
            updates = [it for it in self.record.replies if it.get("stream") == stream]
            for one, other in pairwise(updates):
                steps = other["step"] - one["step"]
                if one["attempt"] == other["attempt"] and other["skipped"] != max(steps // every - 1, 0):
                    yield "an update miscounts those that were skipped", (every, one, other)
            if not updates or (updates[-1]["attempt"], updates[-1]["step"]) != self.end:
                yield "a subscription lacks the last step", updates[-1:]

    def past(self) -> Broken:
        start = next(it["step"] for it in self.record.log if it["name"] == "record")
        for it in self.record.series:
            for step, value in it["rows"].items():
                if value != checksum(self.samples(RECORDED, step, self.index(it["attempt"], step))[0]):
                    yield "a record has a wrong value", (it["attempt"], step)
            for step in range(start, it.get("until", max(it["rows"], default=0)) + 1, RECORD_EVERY):
                if (step in it["rows"]) == any(first <= step <= last for first, last in it["gaps"]):
                    yield "a record's gaps are not the steps that it lacks", (it["attempt"], step, it["gaps"])
        for one, other in pairwise(self.record.series):
            if one["attempt"] == other["attempt"] and (lost := one["rows"].keys() - other["rows"].keys()):
                yield "a record has lost what it had shown", (one["attempt"], sorted(lost))
        for it in self.record.series[-1:]:
            for gap in it["gaps"]:
                if not self._was_an_agent_down(gap[0]):
                    yield "a record has a gap though its agents were up", gap
        for it in self.record.tracks:
            steps = range(it["since_step"], it["step"] + 1)
            right = 0.5 * (len(steps) - 1)
            if it["name"] == "peak":
                indices = {self.index(it["attempt"], step) for step in steps}
                right = np.max([self.loads[index][2::4, 2::4] for index in indices], 0)
            value = np.ma.filled(it["value"], np.nan)
            if not (value <= right if it["steps_missed"] else value == right).all():
                yield "a track has a wrong value", it
        for it in self.record.alarms:
            if it["step"] is None or not it["due"] <= it["step"] <= it["due"] + it["steps_missed"]:
                yield "an alarm did not fire at its step", it
            elif [entry["index"] for entry in self.record.log if entry["value"] == it["action"]] != [it["index"]]:
                yield "an alarm's action is not logged once", it

    def _was_an_agent_down(self, step: int) -> bool:
        """A killed agent may take with it the answers of its last second."""
        kinds = {f"{kind} {role}" for kind in ("kill", "freeze", "starve") for role in ("agent", "all")}
        times = [row[AT] for attempt in self.ranks for row in self.boundaries.get((attempt, step), {}).values()]
        return any(what in kinds and start - 1 < at < end for what, start, end in self.record.faults for at in times)

    def _steps_of_sound_ranks(self) -> Iterator[tuple[tuple[int, int], float, float]]:
        """How long each took, and the most CPU time that a rank spent in `apply` and `publish`."""
        hurt = [(start, end) for what, start, end in self.record.faults if what.endswith("rank")]
        for (attempt, step), rows in self.boundaries.items():
            before = self.boundaries.get((attempt, step - 1), {})
            if 0 in rows and 0 in before and (attempt, step) != self.end:
                since, until = before[0][AT], rows[0][AT]
                if not any(since < end and start < until for start, end in hurt):
                    yield (attempt, step), until - since, max(row[USED_S] for row in rows.values())

    def share(self) -> float:
        _, step_s, used_s = zip(*self._steps_of_sound_ranks(), strict=True)
        return sum(used_s) / sum(step_s)

    def pace(self) -> Broken:
        yield from (("the simulation waited", it) for it in self._steps_of_sound_ranks() if it[1] > WAIT_S)
        if self.share() > BUDGET:
            yield "the library's calls took more than the budget", self.share()
