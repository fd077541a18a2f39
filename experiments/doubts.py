"""What false alarms cost under three rules for leaving a quiet gateway, in the simulator with three gateways.

python -m experiments.doubts CASE SEED

`patient` moves only on silence. `hasty` does too, but calls 0.2 s silence. `asking` is the client's own rule.
"""

import math
import sys
from collections import Counter
from unittest.mock import patch

import numpy as np

from livesteer.client import gateways
from livesteer.gateway.queries import Queries
from tests.overload.load import Load
from tests.simulator.seams import watch
from tests.simulator.world import Shape, World

RULES = {
    "patient": {"DOUBT_S": math.inf},
    "hasty": {"DOUBT_S": math.inf, "SILENCE_S": 0.2},
    "asking": {"DOUBT_S": gateways.DOUBT_S},
}
# name: queries a second; a client's mean delay each way, as it connects and later; a gateway's hold-up in each second
CASES = {
    "slow": (60, 0.15, 0.15, 0.0),
    "slowed": (60, 0.0, 0.15, 0.0),
    "hiccups": (600, 0.0, 0.0, 0.35),
    "flood": (9000, 0.0, 0.0, 0.35),
}
USERS, SECONDS = 30, 6


def trial(seed, rate, first_delay_s, delay_s, held_s):
    with World(Shape(gateways=3, nodes=2, move_every=1000, delay_s=0.012), seed) as world:
        world.boot()
        world.network.slow = {f"user{number}": first_delay_s for number in range(USERS)}
        load, received = Load(world, rate, users=USERS), Counter()
        world.network.slow = {user.name: delay_s for user in world.users}
        links = [user.run.session.gateways for user in world.users]
        moves, dials = -sum(it.moves for it in links), -sum(it.dials for it in links)
        with watch(Queries, "submit", after=lambda queries, *_: received.update([queries])):
            for _ in range(SECONDS):
                if held_s:
                    world.scheduler.later(held_s, world.freeze(f"gateway{world.random.randrange(3)}"))
                load.run(1)
            world.run(5)
        moves, dials = moves + sum(it.moves for it in links), dials + sum(it.dials for it in links)
        return (
            f"gateways got {received.total() / (rate * SECONDS):.3f} of the queries,"
            f" the busiest {max(received.values()) / received.total():.2f} of those; {moves} moves, {dials} dials;"
            f" {len(load.waits)} served, {len(load.errors)} not, p99 {np.percentile(load.waits, 99) * 1e3:.0f} ms"
        )


if __name__ == "__main__":
    for rule, constants in RULES.items():
        with patch.multiple(gateways, **constants):
            print(f"{rule:8}", trial(int(sys.argv[2]), *CASES[sys.argv[1]]))
