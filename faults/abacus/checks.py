"""Every reply and outcome of an Abacus trial, against the model and the ranks' own traces."""

from __future__ import annotations

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from faults import checks
from faults.abacus import shapes
from faults.abacus.model import Loads, Model, flaw
from faults.checks import Verdict, describe, name_of
from faults.record import Attempt, Read, Sent, Trial
from livesteer.log import read_script

Boundary = tuple[int, int]  # a step, and the last command applied by then


def _traces(folder: Path, attempt: int) -> list[list[Boundary]]:
    """Longest first."""
    texts = [path.read_text() for path in folder.glob(f"trace-{attempt}-*")]
    traces = [[tuple(map(int, line.split())) for line in text.split("\n")[:-1]] for text in texts]
    return sorted(traces, key=len, reverse=True)


def _over_budget(attempt: Attempt) -> list[int]:
    """The entries that this attempt's log gives as rejected, with the budget as the reason."""
    rejected = [it for it in read_script(attempt.log).outcomes.values() if it.status == "rejected"]
    return [it.index for it in rejected if "would cost more than the budget" in it.error]


def _is_as_sent(command: dict[str, Any], name: str, method: str, args: dict[str, Any]) -> bool:
    parts = [args["action"]] if "action" in args else args.get("commands", [])
    own = {key: it for key, it in args.items() if key not in ("action", "commands")}
    return (
        (command["key"].partition("#")[0], command["name"], len(command["parts"])) == (name, method, len(parts))
        and all(np.array_equal(np.unique(command["args"][key]), np.unique(it)) for key, it in own.items())
        and all(_is_as_sent(logged, *part.values()) for logged, part in zip(command["parts"], parts, strict=True))
    )


def _is_changed_by_skip(trial: Trial, plan: int) -> bool:
    """Whether the schedule, or its cancellation, has been skipped."""
    return any(index == plan or trial.commands[index - 1]["args"].get("index") == plan for index in trial.skipped)


def _outcome(trial: Trial, sent: Sent, models: list[Model]) -> Iterator[str]:
    """A command that is skipped changes what becomes of later ones, so each attempt's model may vouch for it."""
    if not _is_as_sent(trial.commands[sent.index - 1], *sent.call):
        yield f"{name_of(sent)} was sent as {sent.call}, and logged as {trial.commands[sent.index - 1]}"
    if sent.listing and not _is_changed_by_skip(trial, sent.index):
        yield f"{name_of(sent)} {sent.listing}"
    fates = {model.entries[sent.index] for model in models if sent.index in model.entries}
    if sent.confirmed is None:
        yield f"{name_of(sent)} was acked as {sent.index}, and its outcome never came: {sent.error}"
    elif sent.status == "not_applied":
        if not any(it.left and it.left <= sent.index for it in trial.attempts):
            yield f"{name_of(sent)} was reported as not applied, and the run did not end in a fault"
    elif sent.index not in trial.skipped:
        last = models[-1].entries.get(sent.index)
        told = sent.status, sent.step
        if told not in fates or (last and last[1] != sent.step):
            yield f"{name_of(sent)} was {sent.status} at {sent.step}; the ranks had {fates}, and lastly {last}"


def _history(trial: Trial, model: Model) -> Iterator[str]:
    """What the last attempt did is what the history says."""
    for entry in trial.history:
        fate = model.entries.get(entry.index)
        if fate is None and trial.attempts[-1].left is None:
            yield f"entry {entry.index} was never applied"
        elif fate and fate != (entry.status, entry.step) and not fate[0] == entry.status == "skipped":
            yield f"the history has entry {entry.index} as {entry.status} at {entry.step}, and the ranks had {fate}"
    for index in sorted(trial.actions.keys() | model.actions.keys()):
        told, fate = trial.actions.get(index), model.actions.get(index)
        if told != fate and not (
            fate is None and (index not in model.entries or told[0] == model.entries[index][0] != "applied")
        ):
            yield f"the history has the action of entry {index} as {told}, and the ranks had {fate}"
    loads = {name: load.tolist() for name, load in model.loads.items()}
    for name, load in json.loads(trial.attempts[-1].checksum).items():
        if load != loads[name]:
            yield f"the run ended with a {name} that its commands don't add up to"


def _reply(read: Read, states: dict[Boundary, Loads], ranks: int) -> Iterator[str]:
    if (loads := states.get((read.step, read.index))) is None:
        yield f"{describe(read)} claims {read.index} commands, which the ranks did not have at that step"
        return
    for question, data in zip(read.questions, read.results, strict=True):
        result, missing = msgspec.msgpack.decode(data)
        if question[0] == "brief" and shapes.incarnation(read.step) is None:
            if not missing:
                yield f"{describe(read)} is whole, of an object that had been deleted"
            missing = list(range(ranks))
        if symptom := flaw(question, result, read.step, loads, ranks, missing):
            yield f"{describe(read)}, {question} without ranks {missing}: {symptom}"


def _denials(trial: Trial, folder: Path) -> Iterator[str]:
    """A client is told that `brief` doesn't exist only if it was absent at a step since the last that it was shown."""
    steps, times = np.loadtxt(folder / "steps", usecols=(0, 1), unpack=True)
    attempts = np.searchsorted([it.began for it in trial.attempts], times)

    def steps_since(attempt: int, first: int, until: float) -> Iterator[int]:
        for number in np.unique(attempts[attempts >= attempt]):
            own = attempts == number
            start = int(steps[own][0]) - trial.stride
            last = int(steps[own & (times <= until)].max(initial=start))
            if trial.attempts[number - 1].began < until:  # other ranks may be ahead of rank 0, until their next move
                yield from range(first if number == attempt else start, last + trial.stride + shapes.MOVE_STEPS)

    for client in {read.client for read in trial.reads}:
        reads = [read for read in trial.reads if read.client == client]
        shown = [read for read in reads if read.step >= 0 and not read.last_kept]
        for read in (read for read in reads if read.status == "bad_request"):
            attempt, first = max(((it.attempt, it.step) for it in shown if it.done < read.sent), default=(1, 0))
            absent = None in map(shapes.incarnation, steps_since(attempt, first, read.done))
            if "'brief'" not in read.error or not (absent or (read.last_kept and checks.is_held_up(trial, read))):
                yield f"{describe(read)}, after step {first} of attempt {attempt}, was told: {read.error}"


def check(trial: Trial, folder: Path) -> Verdict:
    common = [it for it in checks.RECORD_CHECKS if it is not checks.applied_once]  # The model decides the outcomes.
    verdict = Verdict([*trial.violations, *(line for each in common for line in each(trial)), *_denials(trial, folder)])
    boundaries: list[Boundary] = []
    models: list[Model] = []
    for number, attempt in enumerate(trial.attempts, 1):
        trace, *others = _traces(folder, number)
        if any(other != trace[: len(other)] for other in others):
            verdict.violations.append(f"the ranks of attempt {number} applied a command at different steps")
        if trial.names_last and attempt.checksum and trace[-1] != trace[-2]:
            verdict.violations.append(f"close() applied commands in attempt {number}, after the last `apply`")
        boundaries = [it for it in boundaries if not trace or it[0] < trace[0][0]] + trace
        models.append(model := Model(trial.commands, attempt.skipped, _over_budget(attempt)))
        states = {boundary: model.reach(*boundary) for boundary in boundaries}
        for read in (read for read in trial.reads if read.step >= 0 and read.attempt == number):
            verdict.violations += _reply(read, states, attempt.ranks)
            verdict.replayed += 1
    for sent in (sent for sent in trial.sent if sent.index and sent.index <= len(trial.history)):
        verdict.violations += _outcome(trial, sent, models)
    verdict.violations += _history(trial, models[-1])
    return verdict


def check_by_contract(trial: Trial, folder: Path) -> Verdict:
    """`check` excuses nothing to a solver that breaks its contract by passing no `last`, so its price is set here.

    After its last step, `last_kept` may give an older one. Any other query is refused with that step and the cure,
    until the run is well again.
    """
    if trial.names_last:
        return check(trial, folder)
    told = "the run has ended at step {} without keeping it, which takes apply(last=True)"

    def is_due(read: Read) -> bool:
        stops = [it.stopped for it in trial.attempts if it.finished < read.done and told.format(it.steps) in read.error]
        return any(not any(stop + checks.TOLD_S < at < read.sent for at in trial.well_at) for stop in stops)

    refusals = [it for it in trial.reads if it.status == "ended" and is_due(it)]
    due = {f"{describe(it)} is valid, yet got ended: {it.error}" for it in refusals}
    # The checks take an attempt to be closing from a second after it was stopped.
    attempts = [msgspec.structs.replace(it, stopped=min(it.stopped, it.finished - 1.0)) for it in trial.attempts]
    verdict = check(msgspec.structs.replace(trial, attempts=attempts), folder)
    verdict.violations = [it for it in verdict.violations if it not in due]
    return verdict
