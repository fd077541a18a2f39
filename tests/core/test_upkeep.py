"""What a solver's own calls cost and are charged, by counts and by a clock that the test moves."""

import sys

import numpy as np
import pytest

import livesteer
from livesteer.grant.grant import Grant
from livesteer.rank import boundary
from livesteer.rank.catalogue import Objects
from tests.core.test_quiet import run  # noqa: F401


def calls_in(work):
    """Of Python functions."""
    calls = []
    sys.setprofile(lambda frame, event, _: event == "call" and calls.append(frame.f_code.co_name))
    try:
        work()
    finally:
        sys.setprofile(None)
    return calls


def add_points(steering, name):
    points, values = steering.points(name, domain=(0, 0, 1, 1), fields={"spin": "1/s"}), np.zeros(1)
    points.set_rows([0], [(0.5, 0.5)])
    points["spin"] = values
    return values


def test_idle_boundaries_are_not_charged_the_checks_of_one_that_looks(run, monkeypatch):  # noqa: F811
    pass_boundary, looks = Objects.pass_boundary, []

    def passing(objects, readable):
        looks.append(readable)
        run.cpu_s += 0.002 * readable
        pass_boundary(objects, readable)

    def upkeep():
        for _ in range(5000):
            run.advance()
        return run.steering._boundary._grant.shares[0]

    monkeypatch.setattr(boundary, "perf_counter", lambda: run.cpu_s)
    before = upkeep()
    monkeypatch.setattr(Objects, "pass_boundary", passing)
    assert upkeep() - before == pytest.approx(np.mean(looks) * 0.002 / 0.004, rel=0.2) and np.mean(looks) > 0


def test_arrays_that_no_boundary_may_read_are_soon_left_alone(run):  # noqa: F811
    steering, held = run.steering, add_points(run.steering, "gauges")
    objects = steering._objects
    for _ in range(20):
        objects.pass_boundary(False)
    assert "_look" not in calls_in(lambda: objects.pass_boundary(False))
    assert "_look" in calls_in(lambda: objects.pass_boundary(True)) and held.size


def test_binding_a_list_runs_no_python_for_each_patch():
    steering = livesteer.attach()
    mesh = steering.mesh("sea", domain=(0, 0, 1, 1), cells=(1000, 1), fields={"level": "m"})
    lo = np.stack([np.arange(1000), np.zeros(1000, int)], 1)
    mesh.set_layout(np.zeros(1000, int), lo, lo + 1)
    patches = [np.zeros((1, 1)) for _ in lo]
    for _ in range(8):  # the first few look for swaps
        mesh["level"] = patches
        steering.apply(steering.step + 1)
        steering.publish(steering.step, 0.0)
    assert len(calls_in(lambda: mesh.__setitem__("level", patches))) < 100
    for odd, why in ((np.zeros((1, 1), "f4"), "holds float32"), (np.ma.zeros((1, 1)), "masked"), (1.0, "NumPy")):
        with pytest.raises(livesteer.UsageError, match=why):
            mesh["level"] = [*patches, None, odd]


def test_replacing_an_object_runs_no_python_for_each_of_the_others(run):  # noqa: F811
    def replace():
        run.steering.delete("eddy0")
        held.append(add_points(run.steering, "eddy0"))

    held = [add_points(run.steering, f"eddy{number}") for number in range(100)]
    for _ in range(20):
        run.advance()
    assert calls_in(replace).count("_excuse_unheld") < 3
    run.advance()
    assert calls_in(run.advance).count("pass_boundary") < 10


def test_a_command_is_charged_though_publish_comes_from_a_thread_that_has_computed_less(run, monkeypatch):  # noqa: F811
    def publish_from_another_thread(step, time):
        with monkeypatch.context() as patch:
            patch.setattr(boundary, "thread_time", lambda: run.cpu_time() - 1000)
            publish(step, time)

    publish, charged_us, settle = run.steering.publish, [], Grant.settle
    monkeypatch.setattr(run.steering, "publish", publish_from_another_thread)
    monkeypatch.setattr(Grant, "settle", lambda *it: (charged_us.append(it[1].commands_us), settle(*it)))
    run.stage(1.0)
    for _ in range(300):
        run.advance()
    assert run.knobs["gain"] == 1 and min(charged_us) >= 0 and 0 < sum(charged_us) < 10_000


def test_a_boundary_visits_only_the_object_whose_array_was_dropped(run):  # noqa: F811
    held = [add_points(run.steering, f"eddy{number}") for number in range(100)]
    for _ in range(100):
        run.advance()
    assert calls_in(run.advance).count("touched") <= 1  # the water, which is bound again
    del held[57]
    assert calls_in(run.advance).count("touched") <= 2
    assert [name for name in run.steering._objects.own if name[0] == "e" and is_stale(run, name)] == ["eddy57"]


def is_stale(run, name):  # noqa: F811
    return run.steering._objects.own[name].is_stale("spin")
