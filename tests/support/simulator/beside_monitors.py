"""The helpers that tests/simulator/test_beside_monitors.py shares with other tests."""

from contextlib import contextmanager

from tests.simulator.cores import Costs
from tests.simulator.traffic import Stream, Team, probe
from tests.support.simulator.budget import started
from tests.support.simulator.monitors import done

# The record takes 2.4% of a step, and four commands a second take 1.3.
FULL = Costs(query_s=2e-4, command_s=8e-4, monitors_s=6e-4, upkeep_s=1.5e-4)


@contextmanager
def beside_a_record():
    with started("ordinary", FULL) as world:
        team = Team(world, "team", 40)
        team.clients[0].call(lambda run: done(run.record("gauge", "row", "probe", {"field": "level", "at": (1, 0.5)})))
        yield world, team, Stream(team, probe, 40, burst=4)
