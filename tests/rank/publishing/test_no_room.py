"""A whole copy that has to leave a field out."""

from unittest.mock import patch

import numpy as np

from livesteer import Field
from livesteer.frames.room import NoRoom
from livesteer.rank.publishing.showing import Showing
from tests.frames.scene import Scene


def test_the_audit_does_not_follow_the_array_that_an_earlier_frame_named(tmp_path):
    scene, count = Scene(tmp_path), 40_000
    wells = scene.points("wells", head=Field(), a=Field(), b=Field(), c=Field())
    wells.set_rows(np.arange(count), np.zeros((count, 2)))
    shared = scene.publisher.empty(count, np.float64, True)
    for name, array in {"head": shared, **dict.fromkeys("abc", np.zeros(count))}.items():
        wells[name] = lambda array=array: array
    scene.advance()
    showing, copy = scene.publisher._showings["wells#0"], Showing._copy
    assert list(showing.sweep_named())

    def copy_all_but_head(self, field, *args):
        if field == "head":
            raise NoRoom
        return copy(self, field, *args)

    scene.compute()
    with patch.object(Showing, "_copy", copy_all_but_head):
        scene.publish(lasting=True)
    assert showing.lacking == ("head",) and not list(showing.sweep_named())
