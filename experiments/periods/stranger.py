"""What a load on one tuned run adds to a bare one beside it: `python -m experiments.periods.stranger [RATE] [NODES]`.

The bare run has the first cores, four for each node. The other has one rank a node, and the same patches.
Its replies are judged by the bare run's steps, so all of them seem stale.
"""

import os
import sys
from dataclasses import replace
from functools import partial

from bench import phases
from bench.desk import confined, livesteer_system, scratch
from bench.setting import Setting, warm_up
from bench.turns import following
from bench.waits import Steps
from bench.workload import Load


class Elsewhere(phases.Driver):
    """The run at `timed` takes the turns, and the one at `connection` gets the load."""

    def _send(self, name, load, watch=None, connected=None):
        def begin():
            loaded, self.connection = self.connection, self.timed
            connected()
            self.connection = loaded

        return super()._send(name, load, watch, begin)


def main(rate: int = 4000, nodes: int = 4) -> None:
    phases.CONTROLS = ("standard",)
    bare = Setting(nodes=nodes, patches=1950 * nodes, work=2.1)
    other = replace(bare, ranks_per_node=1, work=1.0, budget=1.0)
    warm_up()
    with scratch(None) as folder, following() as follower:
        solver = bare.solver(1, step_log=folder / "steps", follower=follower.address)
        with (
            livesteer_system(bare, solver, folder / "bare") as timed,
            confined(sorted(os.sched_getaffinity(0))[bare.ranks :]),
            livesteer_system(other, other.solver(1), folder / "other") as loaded,
            confined(cores := other.cores()["load"]),
        ):
            steps, load = partial(Steps.read, folder / "steps"), Load(1, processes=len(cores))
            driver = Elsewhere(loaded.connection, steps, folder, load, bare.regrid_every, cores, follower)
            driver.timed = timed.connection
            row = driver.by_turns(f"standard:{rate}", 40).row
    print({name: row[name] for name in ("bare_ms", "added", "within", "queries", "failures")})


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
