"""A built-in write is staged, and one reduction decides both whether it may run and how it ends."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.model.entries import Cause
from livesteer.rank.commands.applier import Applier
from tests.races.support import restart_ranks, steer
from tests.simulator.seams import watch
from tests.support.races.builtin_writes import Flats, add
from tests.support.races.history import outcomes, resume
from tests.support.races.schedules import done, run_to


@pytest.mark.parametrize(
    ("value", "box", "status"),
    [(1, (0, 0, 3, 2), "applied"), (50, (0, 0, 3, 2), "partial"), (1, (0, 0, 0.1, 0.1), "missed")],
)
def test_a_write_takes_one_reduction_and_ranks_that_it_passes_by_read_nothing(boot, value, box, status):
    world = boot(toy=Flats, like_mpi=True)
    user, calls = world.user("ann").ready(), []
    add(user, 1, (0, 0, 8, 2))  # The first write to a function is checked afterwards too.
    first, last = world.job.ranks[0], world.job.ranks[-1]
    asked = last.asked

    def count(applier, *_):
        calls.extend([first.comm.calls] * (applier is first.steering._commands._applier))

    with watch(Applier, "run", before=count, after=count):
        assert add(user, value, box).status == status
    assert calls[1] - calls[0] == 1
    assert last.asked == asked and [it.edits for it in world.job.ranks] == [1 + (status != "missed")] * 2 + [1, 1]


def test_no_rank_writes_if_on_edit_raises_on_one(boot, monkeypatch):
    monkeypatch.setattr(Flats, "refusing", 1)
    world = boot(toy=Flats)
    ended = add(world.user("ann").ready(), 1, (0, 0, 8, 2))
    assert (ended.status, ended.cause, ended.ranks) == ("rejected", Cause.HANDLER, (1,))
    assert not any(it.host["depth"].any() for it in world.job.ranks)


@pytest.mark.parametrize("kind", ["number", "points", "scatter", "action"])
def test_a_replay_calls_on_edit_as_often_as_the_run(boot, monkeypatch, kind):
    monkeypatch.setattr(Flats, "refusing", 1)
    world = boot(toy=Flats)
    user, box = world.user("ann").ready(), (0, 0, 6, 2)
    if kind == "action":
        step = world.job.step + 200
        done(user, lambda run: run.schedule("mud", "add", {"field": "depth", "value": 1, "region": box}, at_step=step))
    else:
        if kind == "scatter":
            ended = steer(user, "mud", "scatter", field="depth", values=np.ones((2, 6)), region=box)
        else:
            ended = add(user, 1, box, "posts" if kind == "points" else "mud")
        assert ended.status == "rejected"
        step = ended.step
    run_to(world, step + 10)
    monkeypatch.setattr(Flats, "refusing", -1)  # It stays rejected all the same.
    replayed = world.replay(step + 1).ranks
    assert replayed[0].edits and not any(it.host[field].any() for it in replayed for field in it.host)
    assert [it.edits for it in replayed] == [it.edits for it in world.job.ranks[: len(replayed)]]


@pytest.mark.parametrize(("name", "field"), [("mud", "depth"), ("posts", "height")])
def test_a_sum_and_its_shortfall_are_of_the_values_that_on_edit_has_fetched(boot, name, field):
    world = boot(toy=Flats)
    for rank in world.job.ranks:
        rank.true = 45
    ended = add(world.user("ann").ready(), 10, (0, 0, 8, 2), name)
    assert ended.status == "partial" and {it.host[field].min() for it in world.job.ranks} == {50}


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_a_write_that_only_the_sum_of_its_tallies_makes_partial_is_repeated(boot, is_scheduled):
    world = boot(toy=Flats)
    user = world.user("ann").ready()
    world.until(lambda: world.job.checkpoints, "there is no checkpoint")
    ring = [[1.4, 0], [5.4, 0], [5.4, 2], [1.4, 2], [1.4, 0]]
    args = {"field": "depth", "values": [[1.0, 0.0, -1.0]], "region": {"type": "Polygon", "coordinates": [ring]}}
    if is_scheduled:
        done(user, lambda run: run.schedule("mud", "scatter", args, at_step=world.job.step + 10))
    else:
        steer(user, "mud", "scatter", **args)
    run_to(world, world.job.step + 60)
    ended, reached = user.call(lambda run: run.history())[-1].outcome, world.job.step
    assert (ended.status, ended.agreed) == ("partial", "applied") and ended.shortfall.straddling
    checkpoints = world.job.checkpoints[0], world.job.checkpoints[-1]
    for checkpoint in checkpoints:  # The first is from before the write, and the second from after it.
        restart_ranks(world, checkpoint)
        world.until(lambda: world.is_whole() and world.job.step > reached, "the run has not caught up", 120)
        assert user.call(lambda run: run.history())[-1].outcome == ended


def test_a_skip_has_a_write_that_was_applied_measured_again(boot):
    world = boot(toy=Flats)
    user, source = world.user("ann").ready(), np.zeros((40, 160))
    source[5, 5] = 0.02
    for value in (-1e12, 0):
        steer(user, "mud", "set", field="depth", value=value)
    assert steer(user, "mud", "write", field="depth", value=source, how="add").status == "applied"
    assert not resume(world, skip=(2,), revise=[3]).refusal
    assert (outcomes(user)[-1].status, outcomes(user)[-1].agreed) == ("partial", "applied")
