"""In the simulator: the share of due steps that a subscriber gets, if the gateway asks for each or its view stands.

python experiments/query/standing.py
"""

from unittest.mock import patch

from livesteer.gateway.persistent import Standing
from tests.races.test_subscriptions import watching
from tests.simulator.world import Shape, World

CASES = {
    "near": ({}, 1),
    "10 ms a hop": ({"delay_s": 0.01}, 1),
    "30 ms a hop": ({"delay_s": 0.03}, 1),
    "no reduction": ({"reduces": False}, 1),
    "no reduction, every 4": ({"reduces": False}, 4),
    "2 ms steps, every 10": ({"step_s": 0.002}, 10),
    "frames, near": ({"lane": ""}, 1),
    "frames, 30 ms a hop": ({"lane": "", "delay_s": 0.03}, 1),
}
DESIGNS = {"asked": False, "standing": Standing.is_possible}

for case, (shape, every) in CASES.items():
    print(f"{case:24}", end="")
    for design, is_possible in DESIGNS.items():
        with patch.object(Standing, "is_possible", is_possible), World(Shape(**{"lane": "boundary"} | shape)) as world:
            world.boot()
            replies = watching(world.user("ann").ready(), every=every, timeout=10)
            world.run(5)
            first, count = world.job.step, len(replies)
            world.run(10)
            print(f"{design} {(len(replies) - count) * every / (world.job.step - first):5.0%}   ", end="")
    print()
