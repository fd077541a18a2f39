"""Runs a solver on ranks in threads, with commands whose steps are fixed, as in a replay."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

from livesteer import Steering
from livesteer.model.entries import FORMAT, GROUP, Command, Script
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.log.ledger import chained
from tests.support.rank.misuse import Threads


def replay(solver, *commands, size=1, step=2, kind=Steering, outcomes=()):
    """`solver` is given a rank's `Steering` and number. Returns what it returns on each rank."""
    slots, barrier = [None] * size, Barrier(size, timeout=60)

    def rank_main(rank):
        script = Script("run", chained(commands), [step] * len(commands), outcomes=dict(outcomes))
        try:
            with kind(Threads(rank, slots, barrier), AttemptStart(script), LogSource(None, None), "node") as steering:
                return solver(steering, rank)
        except BaseException:
            barrier.abort()
            raise

    with ThreadPoolExecutor(size) as threads:
        return list(threads.map(rank_main, range(size)))


def write(name, field, value, region, format=FORMAT, **more):
    args = {"field": field, "value": value, "region": list(region), **more}
    return Command("water#0", name, args, builtin=True, format=format)


def set_knobs(format=FORMAT, effects=(), **values):
    return Command("knobs#0", "set", values, builtin=True, effects=effects, format=format)


def group(*parts):
    return Command("", GROUP, {}, parts=parts, format=parts[0].format)
