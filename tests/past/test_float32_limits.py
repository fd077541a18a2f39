"""An alarm compares its limit with a float32 field as a condition does."""

import numpy as np

import livesteer
from tests.simulator.world import Shape, World
from tests.support.past.records import Diarist, alarms, do, start


class Film(Diarist):
    def declare(self):
        super().declare()
        film = self.steering.mesh(
            "film", domain=(0, 0, 2, 2), cells=(2, 2), fields={"h": livesteer.Field("m", "float32")}
        )
        low = np.zeros((int(self.rank == 0), 2), int)
        film.set_layout(low[:, 0], low, low + 2)
        depths = np.full((len(low), 2, 2), 0.001, np.float32)
        film["h"] = lambda: depths


def test_a_film_at_the_limit_is_not_beyond_it():
    views = {"max": {}, "probe": {"at": (1, 1)}, "window": {"shape": (2, 2)}}
    with World(Shape(toy=Film)) as world:
        user = start(world)
        for view, args in views.items():
            for limit in (0.001, 0.0009):
                do(user, "alarm", f"{view}{limit * 1e4:.0f}", "film", view, {"field": "h"} | args, above=limit)
        world.run(2)
        assert sorted((it.above, bool(it.fired)) for it in alarms(user)) == 3 * [(0.0009, True)] + 3 * [(0.001, False)]


def test_a_limit_beside_a_choice_or_a_defined_name_is_compared_alike():
    quiet = [("max(h, 0)", 0.001), ("wet", 0.001), ("max(h, 0.7)", 0.7)]  # As a float32, 0.7 is less.
    with World(Shape(toy=Film)) as world:
        user = start(world)
        do(user, "define", "film", "wet", "abs(h)")
        for number, (field, limit) in enumerate([*quiet, ("wet", 0.0009)]):
            do(user, "alarm", f"a{number}", "film", "max", {"field": field}, above=limit)
        world.run(2)
        assert sorted((it.name, bool(it.fired)) for it in alarms(user)) == [(f"a{it}", it == 3) for it in range(4)]


def test_contours_of_a_name_that_was_defined_after_the_client_had_looked():
    with World(Shape(toy=Film)) as world:
        user = start(world)
        do(user, "define", "film", "wet", "max(h, 0)")
        do(user, "track", "film", "peak", "wet", shape=(2, 2))
        world.run(1)
        for ask in (lambda run: run["film"].window("wet", shape=(2, 2)), lambda run: run.tracked("film", "peak")):
            features = user.call(ask).contours([0.0009, 0.001])["features"]
            assert [bool(it["geometry"]["coordinates"]) for it in features] == [True, False]
