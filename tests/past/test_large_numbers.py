"""A series of named numbers is of float64, which lacks some whole numbers."""

import livesteer
from tests.simulator.world import Shape, World
from tests.support.past.records import Diarist, do, read, start

SEED = 2**60 + 1


class Seeded(Diarist):
    def declare(self):
        super().declare()
        self.steering.parameters("noise", mask=livesteer.Param(2**60), seed=livesteer.Param(SEED))


def test_a_number_that_a_series_would_round_is_masked_there_and_whole_in_its_reply():
    with World(Shape(toy=Seeded)) as world:
        user = start(world)
        do(user, "record", "kept", "noise", "values", {})
        world.run(2)
        series = read(user, "kept")
        assert series.values[0].tolist() == [2**60, None]
        reply = user.call(lambda run: run.recorded("kept", at_step=series.steps.item(0)))
        assert reply.value == {"mask": 2**60, "seed": SEED}
