"""A solver may put another array in a list of patches that it has bound."""

import numpy as np
import pytest

from livesteer import UsageError
from livesteer.rank.objects.live import LiveMesh
from tests.frames.scene import Scene, field

UNFIT = {
    "holds float32": np.ones((4, 4), "f4"),
    "holds complex128": np.ones((4, 4), complex),
    "is a masked array": np.ma.masked_greater(np.eye(4), 0),
    "must be a NumPy array": [[1.0] * 4] * 4,
}


@pytest.mark.parametrize("lane", ["frames", "live"])
@pytest.mark.parametrize("problem", UNFIT)
def test_a_patch_that_could_not_have_been_bound_is_refused_until_it_is_replaced(tmp_path, problem, lane):
    scene = Scene(tmp_path, cells=4)
    patches = list(np.zeros(scene.shape))
    scene.water["level"] = lambda: patches
    live = LiveMesh(scene.water, 0)

    def read():
        return live.at(0, 0.0).storages("level") if lane == "live" else field(scene.publish(), "level")

    read()
    patches[3] = UNFIT[problem]
    with pytest.raises(UsageError, match=problem):
        read()
    patches[3] = np.ones((4, 4))
    read()


@pytest.mark.parametrize(
    "unfit", [np.ones((4, 5)), np.ones((5, 4)), np.ones(16), np.ones((1, 4, 4)), None], ids=np.shape
)
def test_a_patch_of_another_shape_is_refused_although_the_list_has_fitted_before(tmp_path, unfit):
    scene = Scene(tmp_path, cells=4)
    patches = list(np.zeros(scene.shape))
    scene.water["level"] = lambda: patches
    assert scene.water.array("level")[3] is patches[3]
    patches[3] = unfit
    with pytest.raises(UsageError, match="has a patch whose shape is not its box"):
        scene.water.array("level")
    del patches[3:]
    with pytest.raises(UsageError, match="has 3 rows"):
        scene.water.array("level")
