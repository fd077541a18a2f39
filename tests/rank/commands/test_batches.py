"""A command ends alike whether it runs ahead, in a batch or alone, and one that is taken back leaves no trace."""

import numpy as np
import pytest

import livesteer
from livesteer import Field, Region
from livesteer.model.entries import FORMAT, Command, Entry, Outcome, chain
from livesteer.rank.commands import tentative
from livesteer.wire import codec
from tests.support import unmet
from tests.support.rank.boundary.quiet import run  # noqa: F401
from tests.support.rank.replays import replay


def send(run, *commands):  # noqa: F811
    for body in map(codec.encode, commands):
        run.index, run.digest = run.index + 1, chain(run.digest, body)
        assert run.box.append([Entry(run.index, body, run.digest)])


def end_steps(run, count, propose=float):  # noqa: F811
    """Steps that are long enough for commands to run ahead. Yields after each."""
    for _ in range(count):
        run.now, run.step = run.now + 0.2, run.step + 1
        yield run.steering.end_step(run.step, float(run.step), propose)


@pytest.mark.parametrize("commands_max", [1, tentative.COMMANDS_MAX])
def test_a_requests_check_sees_the_calls_before_it(run, monkeypatch, commands_max):  # noqa: F811
    def open_gate(target, gate: int):
        if {"gate": gate} in calls:
            raise ValueError("that gate is about to open")

    monkeypatch.setattr("livesteer.rank.commands.commands.COMMANDS_MAX", commands_max)
    calls = run.knobs.request(open_gate)
    list(end_steps(run, 40))
    gates = [{"gate": it} for it in (1, 2, 1, 3)]
    send(run, *[Command("knobs#0", "open_gate", it, checked=True, queued=True, format=FORMAT) for it in gates])
    list(end_steps(run, 20))
    assert run.steering.index == 4 and [it["gate"] for it in calls] == [1, 2, 3]


def test_a_call_that_is_refused_ahead_ends_at_the_same_step(run):  # noqa: F811
    def open_gate(target, gate: int):
        if gate < 0:
            raise ValueError("there is no such gate")

    run.knobs.request(open_gate)
    list(end_steps(run, 40))
    send(
        run,
        *[Command("knobs#0", "open_gate", {"gate": it}, checked=True, queued=True, format=FORMAT) for it in (1, -1)],
    )
    next(end_steps(run, 1))
    assert run.steering.index == 2


@pytest.mark.parametrize("is_listed", [False, True])
def test_what_the_proposal_makes_of_a_write_is_taken_back_with_it(run, is_listed):  # noqa: F811
    def stable_dt():
        speed[depth == 0] = 0
        return float(depth.sum())

    run.steering.delete("water")
    depth, speed = np.ones((2, 1, 4, 4))
    fields = {"depth": Field(writable=True), "speed": ""}
    water = run.steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields=fields)
    water.set_layout(0, (0, 0), (4, 4))
    water["depth"], water["speed"] = lambda: depth, lambda: list(speed) if is_listed else speed
    water.on_edit = lambda field, rows: edited_at.append(run.step)
    edited_at = []
    list(end_steps(run, 40, stable_dt))
    args = {"field": "depth", "value": 0.0, "region": [0, 0, 2, 4]}
    send(run, Command(water.key, "set", args, builtin=True, format=FORMAT))
    for _ in end_steps(run, 5, stable_dt):
        assert (depth.sum(), speed.sum()) == ((8, 8) if run.steering.index else (16, 16))
    assert run.steering.index == 1 and len(set(edited_at)) == 2  # It has run ahead, and then at the next step.


@pytest.mark.parametrize(("format", "changed"), [(FORMAT, ()), (6, ("water.speed",))])
def test_a_failed_command_is_not_blamed_for_what_the_proposal_edits(format, changed):
    def solver(steering, rank):
        def pump(target):
            if rank:
                raise ValueError("no pump here")

        def stable_dt():
            water.edit("speed")
            return 1.0

        speed, water = np.zeros((4, 4)), steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"speed": ""})
        water.set_layout(0, (4 * rank, 0), (4 * rank + 4, 4))
        water["speed"] = lambda: speed
        water.command(pump)
        for step in 1, 2, 3:
            steering.end_step(step, float(step), stable_dt, last=step == 3)
        return [(it.status, it.changed) for it in steering._commands._fates.outcomes()]

    failed = Outcome(1, 2, "failed")
    found = replay(solver, Command("water#0", "pump", {}, format=format), size=2, outcomes={1: failed})
    assert found == [[("failed", changed)]] * 2


def test_a_checkpoint_holds_the_calls_that_the_solver_has_yet_to_take():
    def refine(target, region: Region, weights: np.ndarray, at: livesteer.Point, levels: int = 1):
        pass

    def declare(steering):
        water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"speed": ""})
        return water.request(refine), water.request(lambda target: None, name="stop", effects=("stop",))

    def solver(steering, rank):
        queues = declare(steering)
        for step in 1, 2:
            steering.end_step(step, float(step), float)
        return [list(it) for it in queues], steering.checkpoint(together=True)

    args = {"region": [0, 0, 1, 2], "weights": np.arange(3.0), "at": [1.0, 2.0], "levels": 2}
    calls = [("refine", args, ()), ("stop", {}, ("stop",))]
    sent = [Command("water#0", *it[:2], effects=it[2], checked=True, queued=True, format=FORMAT) for it in calls]
    ((([call], [_]), saved),) = replay(solver, *sent)
    undeclared = livesteer.attach(resume=saved, unsteered=True).checkpoint()
    for state in saved, undeclared:
        (again,), stops = declare(livesteer.attach(resume=state, unsteered=True))
        assert not stops and again["levels"] == 2 and again["weights"].tolist() == [0, 1, 2]
        assert (type(again["at"]), again["at"]) == (type(call["at"]), call["at"])
        assert type(again["region"]) is type(call["region"]) and again["region"].bounds == call["region"].bounds


@unmet("bug 1707: only the written cells are watched")
def test_what_the_proposal_changes_in_other_cells_is_taken_back_too(run):  # noqa: F811
    def stable_dt():
        if not depth.all():
            speed[...] = 0
        return float(depth.sum())

    depth, speed = np.ones((2, 4, 4))
    pond = run.steering.mesh("pond", domain=(0, 0, 4, 4), cells=(4, 4), fields={"depth": Field(low=0), "speed": ""})
    pond.set_layout(0, (0, 0), (4, 4))
    pond["depth"], pond["speed"] = lambda: depth, lambda: speed
    list(end_steps(run, 40, stable_dt))
    args = {"field": "depth", "value": 0.0, "region": [0, 0, 2, 4]}
    send(run, Command(pond.key, "set", args, builtin=True, format=FORMAT))
    for _ in end_steps(run, 5, stable_dt):
        assert speed.sum() == (0 if run.steering.index else 16)


@unmet("bug 1710: a checkpoint is rank 0's")
def test_a_checkpoint_holds_the_calls_of_an_object_that_rank_0_lacks():
    def declare(steering):
        water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"speed": ""})
        return water.request(lambda target: None, name="flush")

    def solver(steering, rank):
        if rank:
            declare(steering)
        for step in 1, 2:
            steering.end_step(step, float(step), float)
        return steering.checkpoint(together=True)

    saved, _ = replay(solver, Command("water#0", "flush", {}, checked=True, queued=True, format=FORMAT), size=2)
    assert list(declare(livesteer.attach(resume=saved, unsteered=True))) == [{}]
