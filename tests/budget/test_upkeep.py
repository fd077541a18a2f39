"""What a solver's own calls cost and are charged, by counts and by a clock that the test moves."""

import numpy as np
import pytest

import livesteer
from livesteer.budget import clock
from tests.support.budget.upkeep import calls_in
from tests.support.rank.boundary.quiet import run  # noqa: F401


def add_points(steering, name):
    points, values = steering.points(name, domain=(0, 0, 1, 1), fields={"spin": "1/s"}), np.zeros(1)
    points.set_rows([0], [(0.5, 0.5)])
    points["spin"] = lambda: values


def test_a_command_is_charged_though_publish_comes_from_a_thread_that_has_computed_less(run, monkeypatch):  # noqa: F811
    def publish_from_another_thread(step, time):
        with monkeypatch.context() as patch:
            patch.setattr(clock, "cpu_s", lambda: run.cpu_time() - 1000)
            publish(step, time)

    publish = run.steering.publish
    monkeypatch.setattr(run.steering, "publish", publish_from_another_thread)
    run.stage(1.0)
    for _ in range(300):
        run.advance()
    assert run.knobs["gain"] == 1 and 0 < run.steering._boundary.accounts.controller.allowance.commands_s < 0.01


def test_reading_a_list_runs_no_python_for_each_patch():
    mesh = livesteer.attach().mesh("sea", domain=(0, 0, 1, 1), cells=(1000, 1), fields={"level": "m"})
    lo = np.stack([np.arange(1000), np.zeros(1000, int)], 1)
    mesh.set_layout(np.zeros(1000, int), lo, lo + 1)
    patches = [np.zeros((1, 1)) for _ in lo]
    mesh["level"] = lambda: patches
    mesh.array("level")
    assert min(len(calls_in(lambda: mesh.array("level"))) for _ in range(3)) < 100  # A collection may add some.
    odd = (np.zeros((1, 1), "f4"), "holds float32"), (np.ma.zeros((1, 1)), "masked"), (1.0, "NumPy")
    for patches[7], why in (*odd, (np.zeros((2, 1)), "shape"), (None, "shape")):
        with pytest.raises(livesteer.UsageError, match=why):
            mesh.array("level")


def test_a_boundary_with_nothing_due_runs_no_python_for_any_object(run):  # noqa: F811
    def fewest_calls():
        for _ in range(200):
            run.advance()
        return min(len(calls_in(run.advance)) for _ in range(100))

    before = fewest_calls()
    for number in range(100):
        add_points(run.steering, f"eddy{number}")
    assert fewest_calls() == before
