"""What closing keeps when the last boundary kept no frame, and which timed actions `publish` may run."""

import sys
from contextlib import nullcontext
from textwrap import indent
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer._native import checksum
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import SCHEDULE, Command, Script
from livesteer.rank import last_step, places, turns
from livesteer.rank.boundary import Boundary
from livesteer.rank.comm import Alone
from livesteer.rank.commands import Commands
from livesteer.rank.opening import AttemptStart, LogSource
from tests.core.test_ledger import chained

ADD = Command("water#0", "add", {"field": "level", "value": 5.0, "region": [0.0, 0.0, 1.0, 1.0]}, stock=True)


class Run:
    """One rank, whose frames are all in its first steps. `first` arrives at once, and `last` at closing."""

    def __init__(self, folder, monkeypatch, last=(), first=(), cells=4):
        def seal(commands):
            commands._sealed = commands.ledger.take(chained(last))

        monkeypatch.setenv("LIVESTEER_LANE", "boundary")
        monkeypatch.setattr(Commands, "_seal", seal)
        monkeypatch.setattr(Commands, "finish", lambda _: None)
        monkeypatch.setattr(Boundary, "_is_due", lambda _: self.steering.step < 4)
        cluster = Cluster("run", "", [GatewayPlace("", "")], [], [], shm_dir=str(folder))
        self.steering = livesteer.Steering(
            Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n"
        )
        self.steering._ledger.take(chained(first))
        self.water = self.steering.mesh("water", domain=(0, 0, 1, 1), cells=(cells, cells), fields={"level": "m"})
        self.water.set_layout(0, (0, 0), (cells, cells))
        self.frames = NodeFrames(cluster.node_dir("n"))
        self.frames.scan()

    def boundary(self, step):
        self.steering.agree(1.0)
        self.steering.apply(step, 0.0)
        self.steering.publish(step, 0.0)

    def close(self):
        """The newest frame's step, and its cells."""
        self.steering.close()
        frame = self.frames.frame(1, self.frames.least(control.NEWEST))
        return frame.mark.step, frame.pieces("water#0").parts[0].fields["level"]


@pytest.mark.parametrize("more", [0, 7])
@pytest.mark.parametrize("bind", [np.asarray, lambda it: [it], lambda it: lambda: it])
def test_closing_commands_are_not_shown_on_a_later_state_than_their_steps(tmp_path, monkeypatch, more, bind):
    run, level = Run(tmp_path, monkeypatch, last=[ADD]), np.zeros((4, 4))
    run.water["level"] = bind(level)
    for step in range(1, 21):
        level += 1
        run.boundary(step)
    level += more
    if more:
        with pytest.raises(livesteer.UsageError, match=r"between publish\(20\) and close"):
            run.close()
    else:
        step, cells = run.close()
        assert step == 20 and (np.asarray(getattr(cells, "flat", cells)) == 25).all()
    assert (level == 25 + more).all()


@pytest.mark.parametrize(
    "anew",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="bugs 51 and 216: only a sample is kept"))],
)
def test_a_change_of_one_cell_in_thousands_before_closing_is_noticed(tmp_path, monkeypatch, anew):
    run, level = Run(tmp_path, monkeypatch, cells=64), np.zeros((64, 64))
    run.water["level"] = level
    for step in range(1, 1001):
        level[9, 9] += 1
        run.boundary(step)
    level[(50, 50) if anew else (9, 9)] += 7
    step, cells = run.close()
    assert cells.sum() == step


@pytest.mark.parametrize("more", [0, 1])
@pytest.mark.parametrize("rest", [0, 20])
@pytest.mark.parametrize("bind", [np.asarray, np.transpose, lambda it: [it], lambda it: lambda: it])
def test_a_further_step_is_noticed_though_it_changes_one_cell_in_a_million(tmp_path, monkeypatch, bind, rest, more):
    run, level = Run(tmp_path, monkeypatch, cells=1000), np.zeros((1000, 1000))
    monkeypatch.setattr(last_step, "perf_counter", lambda: 0.01 * run.steering.step)
    run.water["level"] = bind(level)
    for step in range(1, 41):
        level[700, 301] += step > rest
        run.boundary(step)
    level[700, 301] += more
    step, cells = run.close()
    assert np.sum(getattr(cells, "flat", cells)) == max(step - rest, 0) and (step == 40) == (not more)


@pytest.mark.parametrize(("scale", "change", "shown"), [(1, 1e-16, True), (1, 1e-12, False), (1e-20, 1e-20, False)])
def test_rounding_before_closing_is_no_new_step(tmp_path, monkeypatch, scale, change, shown):
    run, level = Run(tmp_path, monkeypatch), np.zeros((4, 4))
    run.water["level"], level[3, 3] = level, np.nan
    for step in range(1, 21):
        level[0] += scale
        run.boundary(step)
    level += change
    assert (run.close()[0] == 20) == shown


@pytest.mark.parametrize("last", [[], [ADD]])
@pytest.mark.parametrize("binds", [False, True])
def test_a_solver_that_binds_only_when_looked_at_must_bind_before_closing(tmp_path, monkeypatch, last, binds):
    run, level = Run(tmp_path, monkeypatch, last), np.zeros((4, 4))
    steering = run.steering
    for step in range(1, 21):
        level = level + 1
        steering.agree(1.0)
        if step == 10:
            run.water.set_layout(0, (0, 0), (4, 4))
            run.water["level"] = level.copy()
        if steering.looking:
            run.water["level"] = bound = level
        steering.apply(step, 0.0)
        steering.publish(step, 0.0)
    if binds:
        run.water["level"] = level
        assert (run.close()[1] == 20 + 5 * len(last)).all()
    else:
        with pytest.raises(livesteer.UsageError, match="but not before close"):
            run.close()
    assert (bound == 4).all()


def test_a_solver_that_binds_only_when_it_regrids_need_not_bind_before_closing(tmp_path, monkeypatch):
    run, level = Run(tmp_path, monkeypatch), np.zeros((4, 4))
    steering = run.steering
    for step in range(1, 21):
        level += 1
        steering.agree(1.0)
        if steering.looking:
            run.water.set_layout(0, (0, 0), (4, 4))
            run.water["level"] = level
        steering.apply(step, 0.0)
        steering.publish(step, 0.0)
    assert (run.close()[1] == 20).all()


@pytest.mark.parametrize("binds", [False, True])
def test_points_that_move_only_when_looked_at_must_be_set_before_closing(tmp_path, monkeypatch, binds):
    run = Run(tmp_path, monkeypatch)
    steering, run.water["level"] = run.steering, np.zeros((4, 4))
    dust, age = steering.points("dust", domain=(0, 0, 99, 99), fields={"age": "s"}), np.zeros(1)
    dust["age"] = lambda: age
    for step in range(1, 21):
        steering.agree(1.0)
        if steering.looking:
            dust.set_rows([1], [(step, step)])
        steering.apply(step, 0.0)
        steering.publish(step, 0.0)
    if binds:
        dust.set_rows([1], [(20, 20)])
    steering.close()
    with nullcontext() if binds else pytest.raises(livesteer.UsageError, match="but not before close"):
        dust.check("age")


def test_quick_steps_sample_one_field_among_many_and_settle_on_one_that_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(last_step, "perf_counter", lambda: 0.0)
    run, level, calls = Run(tmp_path, monkeypatch), np.zeros((4, 4)), []
    monkeypatch.setattr(last_step, "checksum", lambda *given: calls.append(1) or checksum(*given))
    run.water["level"] = np.zeros((4, 4))
    for name in "abcde":
        mesh = run.steering.mesh(name, domain=(0, 0, 1, 1), cells=(4, 4), fields={"level": "m"})
        mesh.set_layout(0, (0, 0), (4, 4))
        mesh["level"] = level if name == "d" else np.zeros((4, 4))
    for step in range(1, 21):
        level += 1
        run.boundary(step)
    assert len(calls) == 20
    level += 1
    assert run.close()[0] < 20


def test_no_cell_is_read_once_the_solver_has_been_told_that_nothing_looks(tmp_path, monkeypatch):
    monkeypatch.setattr(places, "_solver_frames", list)
    run, level = Run(tmp_path, monkeypatch), np.zeros((4, 4))
    run.water["level"] = level
    for step in range(1, 21):
        run.steering.agree(1.0)
        if not run.steering.looking:
            monkeypatch.setattr(turns, "digest", None)
            monkeypatch.setattr(last_step, "checksum", None)
        run.steering.apply(step, 0.0)
        run.steering.publish(step, 0.0)
    assert turns.digest is None


@pytest.mark.parametrize("way", ["timed", "at once", "takes it back", "keeps the effects"])
def test_a_timed_write_reaches_the_solver_or_is_rejected(tmp_path, monkeypatch, way):
    run = Run(tmp_path, monkeypatch, first=[Command("", SCHEDULE, {"at_time": 10.0}, parts=(ADD,))])
    steering, device, host = run.steering, np.zeros((4, 4)), np.zeros((4, 4))
    run.water["level"] = device if way == "at once" else host
    for step in range(1, 21):
        host[...] = device
        steering.agree(1.0)
        if way == "at once":
            steering.apply(step)
            steering.publish(step, time=float(step))
        elif way == "keeps the effects":
            effects = steering.apply(step)
            steering.publish(step, float(step))
            device[...] = host if effects else device
        else:
            steering.apply(step, float(step) if way == "timed" else None)
            device[...] = host
            steering.publish(step, float(step))
    fate = steering._writer.control.receipts.read(0, 1).fate
    assert (fate, device.max()) == (("applied", 5) if way in ("timed", "at once") else ("rejected", 0))


APPLY, PUBLISH = "steering.apply(step)", "steering.publish(step, time=step * 0.1)"
STRAIGHT = {
    "plain": [APPLY, PUBLISH],
    "on one line": [f"now = step; {APPLY}; {PUBLISH}"],
    "through attributes": [f"model.{APPLY}", f"model.{PUBLISH}"],
    "with a clock": ["steering.apply(step=step)", "steering.publish(step, float(step))"],
    "in a branch": ["if step:", f"    {APPLY}", f"    {PUBLISH}"],
    "among many names": [*[f"name{at} = model.__doc__" for at in range(300)], APPLY, PUBLISH],
}
CROOKED = {
    "a copy": [APPLY, "model.cells[:] = []", PUBLISH],
    "a call": [APPLY, "model.cells.clear()", PUBLISH],
    "effects": [f"effects = {APPLY}", PUBLISH],
    "a branch": [APPLY, f"if step: {PUBLISH}"],
    "a method of its own": [f"model.{APPLY}", "model.publish(step, 0.0)"],
    "a function of its own": [APPLY, "publish(step, 0.0)"],
    "publishing first": [PUBLISH, APPLY],
}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("loop", [*STRAIGHT, *CROOKED])
def test_only_a_loop_with_nothing_between_its_calls_is_taken_for_one(where, loop):
    """Python rewrites a loop as it warms up."""

    class Calls:
        def apply(self, step):
            caller = sys._getframe(1)
            found.add(places.leads_straight_to_publish(caller.f_code, caller.f_lasti))

        def publish(self, step, time):
            pass

    found, steering = set(), Calls()
    program = "for step in range(1, 100):\n" + indent("\n".join((STRAIGHT | CROOKED)[loop]), "    ")
    if where == "function":
        program = f"def main(steering, model):\n{indent(program, '    ')}\nmain(steering, model)"
    model = SimpleNamespace(steering=steering, publish=steering.publish, cells=[])
    exec(program, {"steering": steering, "model": model, "publish": steering.publish})
    assert found == {loop in STRAIGHT}
