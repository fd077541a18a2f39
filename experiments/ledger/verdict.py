"""Holds a record to the promises. Values come from what clients sent, and steps from the ranks' own traces."""

from __future__ import annotations

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from experiments.ledger.clients import Record, Stream

Broken = Iterator[tuple[str, Any]]
CELLS = np.arange(4096.0).reshape(64, 64)
PATCHES = np.arange(16).reshape(4, 4).repeat(16, 0).repeat(16, 1)


def check(record: Record, history: list[Any], folder: Path, last_step: int) -> Broken:
    applied: dict[tuple[int, int], int] = {}
    known: dict[int, int] = {}  # by attempt: the last command that all ranks applied, or that any client was shown
    for path in folder.glob("trace-*"):
        attempt, index = int(path.name.split("-")[1]), 0
        for line in path.read_text().splitlines():
            step, index = map(int, line.split())
            if applied.setdefault((attempt, step), index) != index:
                yield "ranks differ about a step's commands", (path.name, step)
        known[attempt] = min(known.get(attempt, index), index)
    for stream in record.streams:
        for _, _, reply in stream.replies:
            known[reply["attempt"]] = max(known[reply["attempt"]], reply["index"])
    yield from _commands(record, history, applied, known)
    states = [{"load": np.zeros((64, 64)), "bank": np.zeros((64, 64)), "dial": 0.0}]
    for entry in history:
        name, command, args = record.commands[entry.command.args["value"]]["call"]
        states.append(state := dict(states[-1]))
        if name == "dial":
            state["dial"] = args["value"]
        else:
            (x0, y0, x1, y1), values = args["region"], state[args["field"]].copy()
            values[y0:y1, x0:x1] = args["value"] + values[y0:y1, x0:x1] * (command == "add")
            state[args["field"]] = values
    for stream in record.streams:
        kind = f"{stream.front} {'update' if stream.every else 'reply'}"
        for seen, view, reply in stream.replies:
            at = reply["attempt"], reply["step"]
            if applied.get(at) != reply["index"] or reply["time"] != 0.5 * reply["step"]:
                yield f"{kind} has another step's index or time", (reply, applied.get(at))
            elif not _is_right(view, reply, states[reply["index"]]):
                yield f"{kind} has a wrong value", (view, reply)
            if at < seen[:2]:
                yield f"{kind} is older than one that its client had", (seen, at, reply["at"])
            if reply["index"] < seen[2]:
                yield f"{kind} lacks its client's confirmed command", (seen, at, reply["index"], reply["at"])
        if stream.every:
            yield from _order(stream, last_step)
    for _, shown, _ in record.lives:
        if any(step % 200 >= 170 or name != f"born{step // 200}" or name != shown[0][1] for step, name in shown):
            yield "a subscription outlives its object", shown[-3:]


def _commands(record: Record, history: list[Any], applied: dict[tuple[int, int], int], known: dict[int, int]) -> Broken:
    logged, newest = {entry.command.args["value"]: entry for entry in history}, {}
    if len(logged) < len(history):
        yield "a command is logged twice", len(history) - len(logged)
    for value, sent in sorted(record.commands.items()):
        entry = logged.get(value)
        if "index" in sent and (not entry or entry.index != sent["index"]):
            yield "an ack is not in the log", sent
        if not entry:
            continue
        if sent.get("refused") or entry.index < newest.get(sent["client"], 0):
            yield "a command was refused, or is out of order", sent
        newest[sent["client"]] = entry.index
        if sent.get("status") not in (None, "applied", "not_applied"):
            yield "a sound command did not apply", sent
        if sent.get("status") == "applied":
            wrong = [at for at, index in applied.items() if (index >= entry.index) != (at[1] >= sent["step"])]
            reached = {attempt for attempt, index in known.items() if index >= entry.index}
            reached.add(max(known))  # Only an attempt that died is excused.
            if sent["step"] <= sent["seen"][1]:
                yield "a command applied at a step that its sender had seen", sent
            if known[max(known)] < entry.index or any(attempt in reached for attempt, _ in wrong):
                yield "a command applied at another step than its outcome says", (sent, wrong[:3])


def _is_right(view: Any, reply: dict[str, Any], state: dict[str, Any]) -> bool:
    (name, kind, args), step, result = view, reply["step"], reply["result"]
    if reply["missing"] and kind != "window":
        return True
    if name == "dial":
        return result["value"] == {"value": state["dial"]}
    if args["field"] in state:
        values = state[args["field"]]
    else:
        values = 4096 * step + CELLS if args["field"] == "age" else np.maximum(step - (step - PATCHES) % 16, 0)
    if kind != "window":
        return result["value"] == getattr(values, kind)()
    same = np.array(result["value"], float) == values[4::8, 4::8]
    return bool((same | np.array(result["mask"], bool) if reply["missing"] else same).all())


def _order(stream: Stream, last_step: int) -> Broken:
    replies = [reply for _, _, reply in stream.replies]
    for one, other in pairwise(replies):
        if one["attempt"] == other["attempt"] and not other.get("first"):
            steps = other["step"] - one["step"]
            if steps < stream.every and not (one["missing"] or other["missing"] or other["step"] == last_step):
                yield f"{stream.front} update comes before it is due", (stream.every, one["step"], other["step"])
            if other["skipped"] != max(steps // stream.every - 1, 0):
                yield f"{stream.front} update miscounts", (stream.every, one["step"], other["step"], other["skipped"])
    if not (stream.is_over and replies and replies[-1]["step"] == last_step):
        yield f"{stream.front} subscription lacks its end", (stream.is_over, replies[-1:], last_step, stream.errors)
