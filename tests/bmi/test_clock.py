from types import SimpleNamespace

import pytest

from livesteer.bmi.__main__ import steer
from tests.support import ROOT


@pytest.mark.parametrize(
    ("step", "end", "functions", "updates", "reached"),
    [
        (0.1, 10, (), 100, 10),
        (0.1, 0.3, ("get_time_step",), 3, 0.3),
        (3, 10, (), 4, 12),
        (3, 10, ("get_time_step", "update_until"), 4, 10),
    ],
)
def test_a_model_is_not_updated_once_it_has_reached_its_end(step, end, functions, updates, reached):
    times = [0.0]
    more = {"get_time_step": lambda: step, "update_until": times.append}
    model = SimpleNamespace(
        update=lambda: times.append(times[-1] + step),
        get_current_time=lambda: times[-1],
        get_end_time=lambda: end,
        **{it: more[it] for it in functions},
    )
    steer(model, None, 1, None, None)
    assert (len(times) - 1, times[-1]) == (updates, pytest.approx(reached))


def test_landlab_reaches_an_end_that_lies_between_two_steps():
    from landlab.bmi.components import OverlandFlowBMI

    model = OverlandFlowBMI()
    model.initialize(str(ROOT / "examples/landlab/storm.yaml"))
    steer(model, 2.5 * model.get_time_step(), 1, None, None)
    assert model.get_current_time() == 2.5 * model.get_time_step()


@pytest.mark.parametrize("declared", ["none", "usual", "last", "endless"])
@pytest.mark.parametrize("steps", [(1, 30, 1, 1), (3, 3, 2)])
def test_a_model_that_picks_its_own_steps_reaches_its_end(steps, declared):
    taken = []
    model = SimpleNamespace(
        update=lambda: taken.append(steps[len(taken)]),
        update_until=lambda _: None,
        get_current_time=lambda: sum(taken),
        get_end_time=lambda: sum(steps),
        get_time_step=lambda: taken[-1] if declared == "last" else {"usual": 3, "endless": float("inf")}.get(declared),
    )
    steer(model, None, 1, None, None)
    assert tuple(taken) == steps
