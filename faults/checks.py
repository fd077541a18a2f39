"""The promises, checked against a trial's record. Each check yields one line for each violation."""

from __future__ import annotations

import dataclasses
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

import msgspec

import saltmarsh
from bench import oracle, promises
from bench.record import Header, Logged, Record
from bench.workload import Load
from faults.record import Attempt, Fault, Read, Sent, Trial
from faults.stage import Setting
from livesteer.log import read_script
from livesteer.model.entries import Script

_HONEST = ("ok", "gathered", "streamed", "incomplete", "unavailable", "overloaded", "rank_died")
TOLD_S = 1.0  # that news may take to reach a client


def name_of(sent: Sent) -> str:
    return f"{sent.front} client {sent.client}'s command {sent.number} ({sent.order.kind}, due at {sent.due:.3f})"


def describe(read: Read) -> str:
    what = f"{read.question.kind} {read.question.field}".strip()
    when = f"sent at {read.sent:.3f}; attempt {read.attempt}, step {read.step}"
    return f"{read.front} client {read.client}'s {what} ({when})"


def _mark(entry: Logged) -> float | None:
    """The random number by which a command is known, with no trust in the log's own client names and numbers."""
    if entry.name in ("refine", "scatter"):
        return entry.args["region"][0]
    return entry.args.get("inflow", entry.args.get("value"))


def _places(trial: Trial) -> dict[float | None, list[Logged]]:
    places = defaultdict(list)
    for entry in trial.history:
        if entry.index not in trial.own:
            places[_mark(entry)].append(entry)
    return places


def _has_excuse(error: str) -> bool:
    """Abacus has one object that comes and goes."""
    return "run has ended" in error or "'brief'" in error


def logged_once(trial: Trial) -> Iterator[str]:
    """Acked: in the log once, where the ack said. Refused or withdrawn: not there. Nothing else is."""
    places = _places(trial)
    if [entry.index for entry in trial.history] != list(range(1, len(trial.history) + 1)):
        yield "the log's indices have a gap"
    for sent in trial.sent:
        found = [entry.index for entry in places.pop(sent.order.mark, [])]
        if sent.status == "unknown":
            yield f"{name_of(sent)} was never settled: {sent.error}"
        elif found != ([] if sent.status == "refused" else [sent.index]):
            yield f"{name_of(sent)} was {sent.status} with index {sent.index}, and the log has it at {found}"
        if sent.code == "bad_request" and (sent.acked or not _has_excuse(sent.error)):
            yield f"{name_of(sent)} is valid and {sent.status}, yet got BadRequest: {sent.error}"
        if sent.flaw:
            yield f"{name_of(sent)} is {sent.status}, and {sent.flaw}"
    for entries in places.values():
        yield f"no client sent entry {entries[0].index}"


def applied_once(trial: Trial) -> Iterator[str]:
    """Each acked command has one step, which its client was told, or is reported as not applied.

    That may happen only if the run ended during a fault, or before it had caught up with an earlier attempt. A resume
    must then apply the command.
    """
    for sent in trial.sent:
        if sent.index is None or sent.index > len(trial.history):
            continue
        entry = trial.history[sent.index - 1]
        if sent.confirmed is None:
            if sent.code != "bad_request":
                yield f"{name_of(sent)} was acked as {sent.index}, and its outcome never came: {sent.error}"
        elif sent.index in trial.skipped:
            if entry.status != "skipped":
                yield f"{name_of(sent)} was to be skipped, and the log says {entry.status}"
        elif sent.status == "not_applied":
            ends = [it for it in trial.attempts if it.left and it.left <= sent.index]
            if not ends or _ran(trial, sent, entry.status) == (ends[-1] is trial.attempts[-1]):
                yield f"{name_of(sent)} was reported as not applied; the log says {entry.status} at {entry.step}"
        elif (sent.status, sent.step) != (entry.status, entry.step) or not _ran(trial, sent, entry.status):
            yield f"{name_of(sent)} was {sent.status} at {sent.step}; the log says {entry.status} at {entry.step}"


def _ran(trial: Trial, sent: Sent, status: str) -> bool:
    """A box that is as large as a coarsest cell holds some cell's centre, so it can't miss."""
    (x0, y0, x1, y1), (left, bottom, right, top), (columns, rows) = sent.order.box, trial.grid.domain, trial.grid.cells
    small = x1 - x0 < (right - left) / columns or y1 - y0 < (top - bottom) / rows
    return status == "applied" or (status == "missed" and small and sent.order.kind in ("refine", "reset"))


def in_order(trial: Trial) -> Iterator[str]:
    """One client's commands are logged as it sent them, and the log is applied from first to last."""
    acked = sorted((sent for sent in trial.sent if sent.index), key=lambda sent: (sent.client, sent.number))
    for first, second in pairwise(acked):
        if first.client == second.client and first.index >= second.index:
            yield f"{name_of(second)} has index {second.index}, and the one before it {first.index}"
    for first, second in pairwise(it for it in trial.history if it.status != "skipped"):
        if second.step is not None and (first.step is None or first.step > second.step):
            yield f"entry {second.index} applied at step {second.step}, and the one before it at {first.step}"


def never_backwards(trial: Trial) -> Iterator[str]:
    """A query shows no less than any reply or confirmation that its client had when it was sent."""
    events = defaultdict(list)
    for read in trial.reads:
        if read.step >= 0:
            events[read.client] += [(read.sent, True, read), (read.done, False, read)]
    for sent in trial.sent:
        if sent.step is not None and sent.status != "skipped":
            events[sent.client].append((sent.confirmed, False, sent))
    for timeline in events.values():
        seen, confirmed = (0, -1), 0
        for _, sending, event in sorted(timeline, key=lambda item: item[:2]):
            if isinstance(event, Sent):
                confirmed = max(confirmed, event.index or 0)
            elif not sending:
                seen = max(seen, (event.attempt, event.step))
            elif event.last_kept and is_held_up(trial, event):
                continue
            elif (event.attempt, event.step) < seen:
                yield f"{describe(event)} went backwards from {seen}"
            elif event.index < confirmed:
                yield f"{describe(event)} shows {event.index} commands, after its client's {confirmed} was confirmed"


def follows_what_was_seen(trial: Trial) -> Iterator[str]:
    """No command applies before a step that its client had last seen, and only a resume excuses `Resumed`.

    A client that looks at a new attempt while it sends may go by either. Plain HTTP's commands don't say what was seen.
    """
    shown = defaultdict(list)
    for read in (read for read in trial.reads if read.step >= 0):
        shown[read.client].append(read)
    done_at, newest = {}, {}
    for client, reads in shown.items():
        reads.sort(key=lambda read: read.done)
        done_at[client] = [read.done for read in reads]
        newest[client] = list(accumulate(((read.attempt, read.step) for read in reads), max))
    for sent in (sent for sent in trial.sent if sent.front != "http"):
        if not (count := bisect_right(done_at.get(sent.client, []), sent.due)):
            continue
        attempt, step = newest[sent.client][count - 1]
        if sent.code == "resumed" and attempt == len(trial.attempts):
            yield f"{name_of(sent)} was told that the run had resumed, after it had seen the last attempt"
        if sent.step is not None and sent.status != "skipped" and sent.step < step:
            meanwhile = shown[sent.client][count : bisect_right(done_at[sent.client], sent.acked)]
            if not any(read.attempt > attempt and read.step <= sent.step for read in meanwhile):
                yield f"{name_of(sent)} applied at step {sent.step}, after its client saw {step} of attempt {attempt}"


def is_held_up(trial: Trial, read: Read) -> bool:
    """Whether the ranks had stalled, or may have been waiting to close, or one has a fault that is not yet mended."""
    if any(since < read.done and read.sent < until + TOLD_S for since, until in trial.stalls):
        return True
    closing = read.done > trial.attempts[read.attempt - 1].stopped + 1.0
    return closing or _is_unmended(trial, [it for it in trial.faults if it.role == "rank"], read.sent, read.done)


def _is_unmended(trial: Trial, faults: list[Fault], since: float, until: float) -> bool:
    return any(it.begun < until and not any(it.healed < at < since for at in trial.well_at) for it in faults)


def honest_deaths(trial: Trial) -> Iterator[str]:
    """Nobody is told that a rank has died, unless one has and the run has not resumed."""
    kills = [it for it in trial.faults if (it.role, it.kind) == ("rank", "kill")]
    for sent in trial.sent:
        if not all(_is_unmended(trial, kills, at - TOLD_S, at) for at in sent.told_of_deaths):
            yield f"{name_of(sent)} was told of a rank's death while all were alive"
    for read in trial.reads:
        if read.status == "rank_died" and not _is_unmended(trial, kills, read.sent - TOLD_S, read.done):
            yield f"{describe(read)} was told of a rank's death while all were alive"


def honest_gaps(trial: Trial) -> Iterator[str]:
    """An incomplete reply names real ranks on their real nodes. No fault is blamed on the request."""
    for read in trial.reads:
        if read.status == "bad_request" and _has_excuse(read.error) and read.questions:
            continue
        if read.status not in _HONEST:
            yield f"{describe(read)} is valid, yet got {read.status}: {read.error}"
        elif read.flaw:
            yield f"{describe(read)} is {read.status}, and {read.flaw}"
        for gap in read.missing:
            size = trial.attempts[read.attempt - 1].ranks
            nodes = {f"node{rank * trial.nodes // size}" for rank in gap.ranks}
            if not gap.ranks or max(gap.ranks) >= size or (gap.node and nodes != {gap.node}):
                yield f"{describe(read)} names the gap {gap}, in a run of {size} ranks"


RECORD_CHECKS = (
    logged_once,
    applied_once,
    in_order,
    never_backwards,
    follows_what_was_seen,
    honest_gaps,
    honest_deaths,
)


@dataclasses.dataclass
class Verdict:
    violations: list[str]
    replayed: int = 0
    unvouched: int = 0  # whole replies that show commands whose steps no log kept; only their witnesses are checked


def counted_steps(script: Script) -> list[int]:
    """The steps by which replies count each command. One that is skipped keeps its old step in the log, though those
    around it may have taken others since, and the ranks count it between them."""
    skipped = {*script.skipped}
    own = [None if index in skipped else step for index, step in enumerate(script.steps, 1)]
    floors = accumulate((-math.inf if it is None else it for it in own), max)
    steps = [
        max(step, floor) if mine is None else step for step, mine, floor in zip(script.steps, own, floors, strict=True)
    ]
    for at in reversed(range(len(steps) - 1)):
        steps[at] = min(steps[at], steps[at + 1]) if own[at] is None else steps[at]
    return steps


def _check_attempt(trial: Trial, setting: Setting, number: int, attempt: Attempt, verdict: Verdict) -> None:
    """Every whole reply against a replay of the log, and `inflow` and `age` against what clients sent.

    Gathers and incomplete replies too must name the commands that the log has up to their step.
    """
    script, usable, unsaved = read_script(attempt.log), [], []
    last, steps = number == len(trial.attempts), counted_steps(script)
    for read in (read for read in trial.reads if read.step >= 0 and read.attempt == number):
        expected = bisect_right(steps, read.step)
        # A skipped command changes nothing, and is counted as soon as the one before it has applied.
        if read.index >= expected and {*range(expected + 1, read.index + 1)} <= {*script.skipped}:
            usable.append(read)
        elif not last and read.index > len(script.steps):
            unsaved.append(read)
        else:
            verdict.violations.append(f"{describe(read)} claims {read.index} commands; the log says {expected}")
    usable, unsaved = ([read for read in reads if read.status == "ok"] for reads in (usable, unsaved))
    logged = [
        msgspec.structs.replace(entry, step=step, status="skipped" if entry.index in script.skipped else "applied")
        for entry, step in zip(trial.history, steps, strict=False)
    ]
    record = Record(Header(Load(0), trial.grid, 0.0), ordered=trial.sent, logged=logged)
    witnessed = usable + [read for read in unsaved if read.question.field != "inflow"]
    wrong = list(promises.foresee(record, witnessed))
    wrong += oracle.replay(setting.replay(attempt.log), trial.grid, usable, owners=number == 1)
    verdict.violations += [f"{describe(read)}: {symptom}" for read, symptom in wrong if symptom]
    verdict.replayed += len(usable)
    verdict.unvouched += len(unsaved)
    if attempt.checksum:
        options = dataclasses.replace(setting.replay(attempt.log), ranks=1, steps=attempt.steps)
        if (checksum := saltmarsh.launch(options)["checksum"]) != attempt.checksum:
            verdict.violations.append(f"attempt {number} ended with {attempt.checksum}, and its replay with {checksum}")


def check(trial: Trial, setting: Setting) -> Verdict:
    verdict = Verdict([*trial.violations, *(line for each in RECORD_CHECKS for line in each(trial))])
    for number, attempt in enumerate(trial.attempts, 1):
        _check_attempt(trial, setting, number, attempt, verdict)
    return verdict
