"""The simulator's trials of `end_step`, with a communicator that lets ranks work in its waits, and many more queries.

    python -m experiments.overlap.seeds FIRST END [BUG]

It needs drafts.patch, and `make native`. Every reply is checked against the state at the end of its step. A BUG leaves
out one of the places where drafts are dropped, and the trials must then find wrong answers.
"""

from __future__ import annotations

import gc
import select
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from livesteer.rank.boundary.lane import Lane
from livesteer.rank.boundary.presenter import Presenter
from livesteer.rank.boundary.voter import Voter
from tests.simulator import program_trial
from tests.simulator.program_jobs import ask
from tests.simulator.ranks import Comm
from tests.simulator.world import World

BUGS = {"handlers": "apply", "undone": "_count_first", "next-step": "_end_showing"}  # Each names a caller.
counts = Counter[str]()


def minimum_while(comm: Comm, values: np.ndarray, wait: Callable[[Any], object]) -> None:
    process = comm._process
    number, collective = comm._join(("minimum", len(values)), values.copy())

    def ready(timeout_s: float, other: int) -> bool:
        began, poll = process.time(), select.poll()
        if other >= 0:
            poll.register(other, select.POLLIN)
        while collective.done_at is None or process.time() < collective.done_at:
            waited_s = process.time() - began
            if waited_s >= timeout_s or poll.poll(0):
                return False
            process.sleep(1e-3 + waited_s / 8)
        return True

    wait(ready)
    np.copyto(values, comm._wait(number, collective).least)


def watch(bug: str) -> None:
    start, with_drafts, settle = Presenter.__init__, Lane._with_drafts, Voter.settle
    steer = program_trial.ProgramTrial._steer

    def starting(presenter: Presenter, *given: Any) -> None:
        start(presenter, *given)
        drafts = presenter._lane.drafts

        def drop() -> None:
            caller = sys._getframe(1).f_code.co_name
            counts[f"drafts dropped in {caller}"] += bool(drafts)
            if caller != BUGS.get(bug):
                drafts.clear()

        presenter.drop_drafts = drop

    def using(lane: Lane, *given: Any) -> Any:
        batches = with_drafts(lane, *given)
        counts["drafts used"] += batches[4]
        counts["drafts beyond the ballot"] += len(lane.drafts.get(given[0], ())) > batches[4]
        return batches

    def settling(voter: Voter) -> None:
        counts["late accounts"] += 1
        settle(voter)

    def steering(trial: Any) -> None:
        steer(trial)
        for user in trial.world.users:
            user.process.create_task(ask(user, trial._replies))

    def world(shape: Any, seed: int) -> World:
        return World(replace(shape, collective_s=shape.step_s / 5, lane="boundary"), seed)

    Comm.minimum_while = minimum_while
    Presenter.__init__, Lane._with_drafts, Voter.settle = starting, using, settling
    program_trial.ProgramTrial._steer = steering
    program_trial.World, program_trial.FORMS = world, ("one call", "one call", "one call", "mixed")


def main(first: str, end: str, bug: str = "") -> None:
    watch(bug)
    for seed in range(int(first), int(end)):
        result = program_trial.run_program_trial(seed, one_call=True)
        gc.collect()
        counts.update({"seeds": 1, "replies": result.counts["replies"], f"ended {result.kind or 'well'}": 1})
        if result.kind and not bug:
            print(seed, result.kind, result.detail[-600:], flush=True)
    print(bug, dict(sorted(counts.items())))


if __name__ == "__main__":
    main(*sys.argv[1:])
