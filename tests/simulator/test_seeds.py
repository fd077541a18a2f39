"""A quick batch of seeds, and evidence that the simulator repeats itself and notices bugs."""

from __future__ import annotations

import asyncio
import gc
import itertools
import os
import subprocess
import sys
from collections import Counter
from random import Random
from unittest.mock import ANY

import numpy as np
import pytest

from livesteer import aio
from livesteer.client.pipeline import Pipeline
from livesteer.frames.control import SLOTS
from livesteer.frames.mailbox import STAGED
from livesteer.frames.outbox import Outbox
from livesteer.frames.reader import RankReader
from livesteer.gateway.flight import DONE, Flight
from livesteer.gateway.flights import Flights
from livesteer.log.rules import Draft
from livesteer.rank.boundary import voter
from livesteer.rank.boundary.ballot import Ballot
from livesteer.rank.boundary.boundary import Boundary
from livesteer.rank.log import log_client
from tests.simulator.trial import (
    DAMAGED_SEEDS,
    DIRECT_SEEDS,
    FORKING_EVERY,
    PLAIN_SEEDS,
    Result,
    random_shape,
    run_trial,
)
from tests.support import ROOT

PLAIN, VARIED = range(PLAIN_SEEDS), range(PLAIN_SEEDS, PLAIN_SEEDS + 60)
SEEDS_OF_A_KIND = 25  # `python -m tests.simulator` runs any number
HANGING_SEEDS = 10  # by chance, hardly one seed in a hundred has a run hang with an answer to give
RARE = {"relay", "frame lost", "frame overwritten", "station change", "resend of a logged command", "fork"}
RARE |= {"doubt settled as logged", "withdrawal", "partial reply", "query retried", "resume", "log distrusted"}
RARE_IN_LANES = {"answered by ranks", "partial reply by ranks", "batch missed", "change of lane", "query_all"}
RARE_IN_LANES |= {"answered while stuck", "answered in place", "answers in portions"}


def trial(seed: int, plain: bool = False, hanging: bool = False) -> Result:
    result = run_trial(seed, plain=plain, hanging=hanging)
    gc.collect(1)
    return result


@pytest.mark.parametrize(("seeds", "rare"), [(PLAIN, RARE), (VARIED, RARE_IN_LANES)], ids=["plain", "varied"])
def test_a_batch_keeps_every_promise_and_reaches_the_rare_branches(seeds, rare):
    marks = set()
    for seed in seeds:
        result = trial(seed)
        assert not result.kind, f"seed {seed}; see `python -m tests.simulator --tell {seed}`\n{result.detail}"
        marks |= result.marks
    for seed in VARIED[:HANGING_SEEDS] if seeds is VARIED else ():
        result = trial(seed, hanging=True)
        assert not result.kind, f"seed {seed}, hanging\n{result.detail}"
        marks |= result.marks & {"answered while stuck"}
    assert marks >= rare


def test_clusters_with_no_station_keep_every_promise():
    seeds = (it for it in itertools.count(DIRECT_SEEDS + 1, 2) if random_shape(Random(it)).gateways == 1)
    for result in map(trial, itertools.islice(seeds, SEEDS_OF_A_KIND)):
        assert "stations=0" in result.story[0]
        assert not result.kind, f"see `python -m tests.simulator --tell {result.seed}`\n{result.detail}"


def test_closes_resumes_and_skips_leave_a_history_that_the_solver_and_a_replay_agree_with():
    """One seed in 15 has a checkpoint refused, and any change of timing picks others. So it goes on until one has."""
    marks, rare = set(), {"revision", "skip", "checkpoint refused"}
    seeds = range(DIRECT_SEEDS, DIRECT_SEEDS + FORKING_EVERY * 6 * SEEDS_OF_A_KIND, FORKING_EVERY)
    for count, result in enumerate(map(trial, seeds), 1):
        assert not result.kind, f"see `python -m tests.simulator --tell {result.seed}`\n{result.detail}"
        marks |= result.marks
        if count >= SEEDS_OF_A_KIND and marks >= rare:
            break
    assert marks >= rare


def test_those_seeds_reach_each_rare_branch_at_least_once_in_25():
    """Which seeds do so changes with any timing, so the rate is counted over six times as many."""
    wanted, marks = Counter(dict.fromkeys(["revision", "skip", "checkpoint refused"], 6)), Counter()
    for result in map(trial, range(DIRECT_SEEDS, DIRECT_SEEDS + FORKING_EVERY * 6 * SEEDS_OF_A_KIND, FORKING_EVERY)):
        assert not result.kind, f"see `python -m tests.simulator --tell {result.seed}`\n{result.detail}"
        marks.update(result.marks)
        if marks >= wanted:
            break
    assert marks >= wanted


def test_damaged_logs_and_five_gateways_keep_every_promise():
    marks, stories = set(), ""
    for result in map(trial, range(DAMAGED_SEEDS, DAMAGED_SEEDS + SEEDS_OF_A_KIND)):
        assert not result.kind, f"see `python -m tests.simulator --tell {result.seed}`\n{result.detail}"
        marks, stories = marks | result.marks, stories + result.story[0]
    assert "log refused" in marks and "gateways=5" in stories


def test_a_backlog_of_commands_drains_though_votes_are_many_seconds_apart():
    """Its solver has no reduction, and uneven steps of 0.3 s."""
    assert not (result := trial(531695985, plain=True)).kind, result.detail


def test_a_seed_gives_the_same_history_in_any_process():
    code = "from tests.simulator.trial import *; print([run_trial(seed).digest for seed in (101, 100, 0)][::-1])"
    environment = os.environ | {"PYTHONHASHSEED": "7"}
    elsewhere = subprocess.check_output([sys.executable, "-c", code], cwd=ROOT, env=environment)
    results = [trial(seed) for seed in (0, 100, 101)]
    assert elsewhere.decode().strip() == str([it.digest for it in results])
    assert len({it.digest for it in results}) == 3
    assert trial(100).story == results[1].story


def _then(owner, name, change):
    """A version of a method that calls `change(self, *args)` afterwards."""
    method = getattr(owner, name)
    return owner, name, lambda self, *args: (method(self, *args), change(self, *args))[0]


def _first(owner, name, change):
    method = getattr(owner, name)
    return owner, name, lambda self, *args: (change(self, *args), method(self, *args))[1]


def _forget_client(draft, submission):
    return submission.seq - 1


def _finish_as_whole(flights, flight, tally, now, in_part=Flights._finish_in_part):
    """A flight that no rank has answered has no parts, and so no gap to hide."""
    return flights._finish(flight, tally) if tally.mark else in_part(flights, flight, tally, now)


def _wait_for_agent(voter, *args):
    if voter._writer and voter._writer.mailbox.ints[STAGED] < voter.ballot.highest:
        log_client.sleep(0.001)


def _claim_all(outbox, read=Outbox.read):
    return [((*label[:3], *label[1:3], *label[5:]), answers) for label, answers in read(outbox)]


def _look_but_for_questions(boundary, look=Boundary._look):
    asked, boundary.situation.due.answers = boundary.situation.due.answers, False
    look(boundary)
    boundary.situation.due.answers = asked


async def _one_by_one(run, questions, **options):
    return await asyncio.gather(*[run[name].query(view, **options, **args) for name, view, args in questions])


PLANTED = {
    "overwritten frames are not noticed": (
        _then(RankReader, "__init__", lambda it, *_: setattr(it, "generations", [ANY] * SLOTS)),
        {"wrong answer", "exception"},
    ),
    "a gap is not named": ((Flights, "_finish_in_part", _finish_as_whole), {"wrong answer"}),
    "ranks apply what they hold": (
        _then(Ballot, "count", lambda it: setattr(it, "frontier", it._ledger.have)),
        {"ranks differ", "collectives", "checkpoint", "exception"},
    ),
    "the ballot has no hash": (
        _then(Ballot, "cast", lambda it: np.asarray(it.words)[3:].fill(0)),
        {"ranks differ", "collectives", "checkpoint"},
    ),
    "the log takes any number": ((Draft, "_last_seq", _forget_client), {"repeated", "order"}),
    "a rank waits for its agent": (_first(voter.Voter, "cast", _wait_for_agent), {"waiting"}),
    "a query skips a state": (_first(Flights, "_land", lambda _, flight: flight.enter(DONE)), {"exception"}),
    "a client does not resend": ((Pipeline, "rewind", lambda it: None), {"stuck"}),
}
PLANTED_IN_LANES = {
    "a rank claims batches that it lacks": ((Outbox, "read", _claim_all), {"wrong answer"}),
    "questions don't make the library look": ((Boundary, "_look", _look_but_for_questions), {"wrong answer"}),
    "an old frame is shown after a change of lane": ((Flight, "accepts", lambda *_: True), {"backwards", "stale"}),
    "several views are asked one by one": ((aio.Run, "query_all", _one_by_one), {"two steps"}),
}
LAST_FOUND_BY = {  # tried first, to save the search
    "overwritten frames are not noticed": 8,
    "the ballot has no hash": 6,
    "a client does not resend": 31,
    "a rank claims batches that it lacks": 133,
    "questions don't make the library look": 109,
}


@pytest.mark.parametrize("bug", PLANTED | PLANTED_IN_LANES)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    change, kinds = (PLANTED | PLANTED_IN_LANES)[bug]
    monkeypatch.setattr(*change)
    seeds = sorted(PLAIN if bug in PLANTED else VARIED, key=lambda seed: seed != LAST_FOUND_BY.get(bug))
    found = next(result for result in map(trial, seeds) if result.kind)
    print(f"seed {found.seed}: {found.kind}")
    assert found.kind in kinds, found.detail


def test_a_trial_leaves_none_of_its_files_open():
    def open_files() -> set[str]:
        gc.collect()
        paths = (os.path.realpath(it) for it in os.scandir("/proc/self/fd"))
        return {it for it in paths if "/simulator-" in it}

    before = open_files()
    assert not trial(0).kind
    assert open_files() <= before


def test_a_backlog_of_expensive_commands_keeps_moving_after_the_healing():
    result = trial(7567)
    assert not result.kind, result.detail
