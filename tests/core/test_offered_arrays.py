"""A handler's new array, which the solver may fetch when it hears of the command's effects."""

import numpy as np
import pytest

from livesteer import UsageError
from tests.core.scene import Scene, field


@pytest.mark.parametrize("at_once", [False, True])
def test_it_is_shown_only_once_the_solver_has_fetched_it(tmp_path, at_once):
    scene = Scene(tmp_path)
    water = scene.water
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", target["level"] + 1), name="rain", effects=["reload"])
    scene.publish()
    water.handlers["rain"].apply(water)
    if not at_once:
        water.touched()
        with pytest.raises(UsageError, match="knows nothing of"):
            field(scene.publish(), "level")
    level = water["level"]
    water.touched()
    assert level.all() and field(scene.publish(), "level").all()


@pytest.mark.parametrize("effects", [[], ["reload"]])
@pytest.mark.parametrize("rest", [0, 5])
@pytest.mark.parametrize("takes", [False, True])
def test_a_solver_that_goes_on_in_the_old_array_gets_errors_though_it_fetches_the_new(tmp_path, effects, rest, takes):
    scene = Scene(tmp_path)
    water, told = scene.water, []
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", target["level"] + 100), name="rain", effects=effects)
    scene.publish()
    water["level"].max()
    water.handlers["rain"].apply(water)
    for step in range(12):
        level = water["level"] if takes else (water["level"].max(), level)[1]
        level += step > rest
        water.touched()
        try:
            told.append(field(scene.publish(), "level").max() == level.max())
        except UsageError as error:
            told.append("knows nothing of" in str(error) and "error")
    assert told == [True] * 12 if takes else told[rest + 3 :] == ["error"] * (9 - rest)
    water["level"] = level
    assert field(scene.publish(), "level").max() == level.max()
