"""A program may make many runs, as a notebook or a test does. One that it has dropped must not keep its memory."""

import gc
import weakref

import livesteer
from livesteer import Param


def test_a_dropped_rank_is_collected_though_its_hook_refers_to_it():
    class Solver:
        def __init__(self):
            self.steer = livesteer.attach()
            self.knobs = self.steer.parameters("knobs", rate=Param(1.0))
            self.steer.on_access(self.show)

        def show(self):
            self.knobs["rate"] = 2.0

    solver = weakref.ref(Solver())
    gc.collect()
    assert solver() is None
