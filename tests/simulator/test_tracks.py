"""Tracks against a plain oracle, while patches move and processes die. `TRACK_SEEDS=200` runs more trials."""

from __future__ import annotations

import asyncio
import math
import os
import re
from dataclasses import replace
from pathlib import Path
from random import Random

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Incomplete, Overloaded
from livesteer.gateway import tracks as gateway_tracks
from livesteer.model.entries import TRACK
from livesteer.rank.monitors import tracks as rank_tracks
from livesteer.tracks import sheet, windows
from tests.simulator.shortage import keeping_only
from tests.simulator.trial import Trial, random_shape
from tests.simulator.world import Shape, World
from tests.support.simulator.tracks import (
    ORDERS,
    ROOTS,
    MeetingSea,
    NestedSea,
    Sea,
    begin,
    check,
    define,
    overheads,
    read,
)


@pytest.fixture(autouse=True)
def _small_limits(monkeypatch):
    monkeypatch.setattr(gateway_tracks, "_BAND_SAMPLES", 512)
    monkeypatch.setattr(sheet, "REPLY_SAMPLES_MAX", 500)
    monkeypatch.setattr(rank_tracks, "_SWEEP_STEPS", 5)
    monkeypatch.setattr(rank_tracks, "_STRAYS_MIN", 0)


@pytest.mark.parametrize(
    "shape",
    [
        Shape(toy=Sea),
        Shape(toy=MeetingSea),
        Shape(toy=NestedSea, lane="boundary", ranks=9),
        Shape(toy=Sea, reduces=False, like_mpi=True, stations=0),
    ],
)
def test_tracks_are_exact_through_deaths_resumes_and_the_end(shape):
    with World(shape) as world:
        user = begin(world)
        check(read(user, "arrival"))
        for name in world.names:
            world.kill(name)
        world.run(1.5)
        for name in world.names:
            world.start(name)
        user.call(lambda run: run.forget("low"))
        for ranks in (2, 5):
            world.run(1.2)
            for name in ORDERS:
                check(read(user, name))
            world.job.kill()
            world.run(1.5)
            world.launch(world.job.checkpoints[-2], ranks)
            world.until(lambda: world.job.step > world.jobs[-2].step, "the resumed run has not caught up")
        world.job.end()
        world.until(lambda: world.job.ended, "the ranks have not closed")
        for name in ORDERS:
            check(reply := read(user, name))
            assert reply.forgotten == (name == "low") == (reply.step < world.job.step)
        world.launch(world.job.around_closing[-1], 3)
        world.until(lambda: world.job.step > world.jobs[-2].step + 3, "the run has not gone on")
        check(read(user, "wet"))


def owed_until(job, reply, seen):
    """The least and the most that the last step can be which the track owes."""
    least = seen.step if seen.attempt == reply.attempt else 0
    ends = [
        it.ended_step - 1 for it in job.ranks[0].steering._commands.orders.ended.values() if it.index == reply.order
    ]
    if ends and reply.forgotten:
        return ends[0], ends[0]
    return min([least, *ends]), max([it.step for it in job.ranks])


class Tracking(Trial):
    def __init__(self, *args):
        super().__init__(*args)
        self.replies, self.owed = [], {}

    def _work(self, user, gap_s):
        super()._work(user, gap_s)
        if self._loaded and user.run and self.random.random() < 0.3:
            user.process.create_task(self._use(user.run, self.random.choice(list(ORDERS))))

    def count_exactly(self):
        """Once a run has ended, just one count of a stopped track's missed steps is right. Returns how many it saw."""
        world, stopped = self.world, 0
        if world.job.ended:
            self._resume()
            self._prove_life()
        user, orders = world.user("last").ready(), world.job.ranks[0].steering._commands.orders
        user.call(lambda run: define(run, [it for it in ORDERS if it not in orders.live]))
        world.run(3)
        world.job.end()
        world.until(lambda: world.job.ended and world.is_whole(), "no end", 60)
        world.run(2)
        for order in orders.live.values():
            if order.stopped_step is not None:
                reply = read(user, order.name, allow_partial=True)
                check(reply, range(order.stopped_step, world.job.step + 1))
                stopped += 1
        return stopped

    async def _use(self, run, name):
        try:
            if name not in [it.name for it in await run.orders()]:
                await define(run, [name])
            elif self.random.random() < 0.1:
                await run.forget(name)
            seen = run.session.seen
            reply = await run.tracked("sea", name, allow_partial=True)
            (job,) = [it for it in self.world.jobs if it.attempt == reply.attempt]
            self.owed[id(reply)] = owed_until(job, reply, seen)
            if not any(it.ranks for it in reply.missing):
                self.replies.append(reply)
        except livesteer.SteeringError:
            pass


@pytest.mark.parametrize("fitting", [None, 1.0, 0.7])
def test_every_whole_reply_is_exact_among_random_faults(request, fitting):
    """No step is excused but those after a named stop. `fitting` is the part of the tracks that a period keeps."""
    if fitting:
        request.addfinalizer(keeping_only(fitting).close)
    checked = resumed = lacking = exact = 0
    for seed in range(int(os.environ.get("TRACK_SEEDS", 12))):
        print("seed", seed)
        random = Random(seed)
        shape = replace(random_shape(random), toy=(Sea, NestedSea)[seed % 2], lane=("", "boundary", "both")[seed % 3])
        with World(shape, seed) as world:
            trial = Tracking(world, random)
            trial.run()
            exact += trial.count_exactly() if fitting == 0.7 and not world.rolled_back else 0
        for reply in trial.replies:
            if math.isnan(reply.time):  # It was forgotten at its first step.
                assert reply.mask.all()
            elif reply.complete:
                check(reply)
            else:
                assert fitting != 1 and reply.problem.startswith(f"it was stopped at step {reply.step + 1},")
                check(reply, range(reply.step + 1, reply.step + 1 + reply.steps_missed))
                least, most = trial.owed[id(reply)]
                assert least <= reply.step + reply.steps_missed <= max(most, reply.step + 1)
                lacking += 1
        checked += len(trial.replies)
        resumed += any(it.attempt > 1 for it in trial.replies)
    assert checked > 100 and resumed and ((lacking > 20 and exact > 5) or fitting != 0.7)


def test_a_reply_names_the_node_that_it_lacks():
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["wet"])
        world.kill("agent1")
        world.run(0.3)
        with pytest.raises(Incomplete, match="node1"):
            read(user, "wet")
        (gap,) = read(user, "wet", allow_partial=True).missing
        assert (gap.node, gap.ranks, gap.region) == ("node1", [1], (0, 0, *ROOTS))
        world.start("agent1")
        world.until(world.is_whole, "the agent has not come back")
        check(read(user, "wet"))


@pytest.mark.parametrize(("fault", "words"), [("broken", "no array"), ("deleted", "sea had been deleted")])
def test_steps_that_cannot_be_sampled_are_counted_and_explained(fault, words):
    with World(Shape(toy=type("Faulty", (NestedSea,), {fault: range(40, 44)}), lane="boundary")) as world:
        user = begin(world, ["wet"])
        world.until(lambda: world.job.step > 52, "the run has not gone on")
        check(read(user, "wet", allow_partial=True), range(40, 44))
        world.job.kill()
        world.run(1.5)
        world.launch(world.job.checkpoints[-1], 2)
        check(reply := read(user, "wet", timeout=30, allow_partial=True), range(40, 44))
        assert words in reply.problem


def test_an_expensive_track_keeps_every_reading_near_the_budget():
    with World(Shape(toy=NestedSea, reduces=False, unevenness=0.5)) as world:
        user = begin(world, ["peak"])
        world.run(20.0)
        read(user, "peak", allow_partial=True)
        assert max([user.call(lambda run: run.status()).overhead, *overheads(world, user)]) < 0.055


@pytest.mark.xfail(
    strict=True, raises=Incomplete, reason="journal/firm-orders.md: a track that is too expensive is stopped"
)
def test_an_expensive_track_goes_on():
    with World(Shape(toy=NestedSea, reduces=False, unevenness=0.5)) as world:
        user = begin(world, ["peak"])
        world.run(20.0)
        read(user, "peak")


def test_tracks_that_prove_too_expensive_are_stopped_and_fit_once_the_budget_is_raised():
    """On a nested mesh the ranks must meet at each step, which this solver's would otherwise never do."""
    with World(Shape(toy=NestedSea, reduces=False, unevenness=0.5)) as world:
        user = begin(world, ["peak"])
        world.run(20.0)
        reply = read(user, "peak", allow_partial=True)
        assert reply.step > reply.since_step and f"stopped at step {reply.step + 1}" in reply.problem
        check(reply, range(reply.step + 1, reply.step + 1 + reply.steps_missed))
        assert np.mean(overheads(world, user)) < 0.05
        user.call(lambda run: run.set_budget(0.5))
        user.call(lambda run: run.forget("peak"))
        user.call(lambda run: define(run, ["peak"]))
        world.run(12.0)
        check(read(user, "peak"))


class SavingAlone(Sea):
    def _checkpoint(self, kept):
        if self.rank:
            self.steering.checkpoint = bytes
        super()._checkpoint(kept)


def test_a_solver_that_saves_on_one_rank_goes_on_and_its_resumed_track_says_what_it_lacks():
    with World(Shape(toy=SavingAlone, checkpoint_every=2)) as world:
        world.boot()
        world.run(0.5)
        user = world.user("ada")
        (first,) = user.call(lambda run: define(run, ["peak"]))
        world.run(1.0)
        world.job.kill()
        world.run(1.5)
        world.launch(saved := world.job.checkpoints[-1])
        world.run(2.0)
        check(reply := read(user, "peak", allow_partial=True), range(first, saved.step + 1))
        assert "on all ranks" in reply.problem


class Fickle(Sea):
    """Besides the checkpoints that all ranks take, each takes some alone, but only once a track exists."""

    def _advance(self):
        super()._advance()
        if self.steering.index and Random(self.step + 1000 * self.rank).random() < 0.2:
            self.steering.checkpoint()


def resumed_from_last(world, ranks=2):
    world.run(1.0)
    world.job.kill()
    world.run(1.5)
    world.launch(saved := world.job.checkpoints[-1], ranks)
    return saved


@pytest.mark.parametrize("shape", [Shape(toy=Fickle), Shape(toy=Fickle, reduces=False, like_mpi=True)])
def test_a_track_makes_no_checkpoint_collective(shape):
    with World(shape) as world:
        user = begin(world, ["wet"])
        resumed_from_last(world)
        world.run(2.0)
        check(read(user, "wet"))


@pytest.mark.parametrize("toy", [Sea, MeetingSea])
@pytest.mark.parametrize("harm", [Path.unlink, lambda it: it.write_bytes(it.read_bytes()[:-9] + bytes(9))])
def test_a_share_that_is_lost_or_damaged_is_named_with_the_steps_that_it_costs(toy, harm):
    with World(Shape(toy=toy)) as world:
        user = begin(world, ["wet"])
        saved = resumed_from_last(world)
        for path in world.folder.glob("runs/*/shares/*/1"):
            harm(path)
        world.run(2.0)
        reply = read(user, "wet", allow_partial=True)
        check(reply, range(reply.since_step, saved.step + 1) if toy is Sea else ())
        told = f"steps {reply.since_step} to {saved.step} are missing, since the checkpoint's share from rank 1"
        assert (told in reply.problem) == (toy is Sea)


@pytest.mark.xfail(
    strict=True,
    raises=Incomplete,
    reason='bug 756: the solver breaks the contract "saving together", and only a rank that saves leaves a share',
)
def test_a_checkpoint_on_one_rank_keeps_a_track():
    with World(Shape(toy=SavingAlone, checkpoint_every=2)) as world:
        user = begin(world, ["peak"])
        resumed_from_last(world)
        world.run(2.0)
        check(read(user, "peak"))


def test_gateways_keep_what_the_ranks_have_let_go_or_lost(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea, gateways=3)) as world:
        user = begin(world)
        world.run(8.0)
        for name in ("low", "wet", "fine"):
            user.call(lambda run, name=name: run.forget(name))
            world.run(1.5)
        world.kill("gateway0")
        check(reply := read(user, "wet"))
        assert reply.forgotten and list(world.roles["gateway1"].run_state.monitors.ended) == ["fine"]
        world.job.kill()
        world.run(3.0)
        with pytest.raises(livesteer.Unavailable, match="last_kept"):
            read(user, "arrival")
        kept = read(user, "arrival", last_kept=True)
        check(kept, range(kept.step + 1, user.call(lambda run: run.status()).step + 1))
        oldest = read(user, "peak", last_kept=True)
        check(oldest, range(oldest.step + 1, user.call(lambda run: run.status()).step + 1))


def test_a_copy_from_steps_that_a_resume_has_undone_is_not_served():
    with World(Shape(toy=Sea)) as world:
        user = begin(world, [])
        world.run(2.0)
        saved = world.job.checkpoints[-1]
        user.call(lambda run: define(run, ["peak"]))
        world.run(1.0)
        user.call(lambda run: run.forget("peak"))
        world.run(2.0)
        assert "sheet/1.1/peak" in world.roles["gateway0"].past.copies.holdings.notes
        world.job.kill()
        world.run(1.5)
        world.launch(saved, skip=(1, 2))
        world.run(6.0)
        with pytest.raises(livesteer.BadRequest, match="there is no track"):
            read(user, "peak")


def test_polygons_and_strides_choose_the_samples_that_a_window_does():
    triangle = {"type": "Polygon", "coordinates": [[[0, 0], [7, 0], [0, 2], [0, 0]]]}
    with World(Shape(toy=Sea)) as world:
        user = begin(world, [])
        user.call(lambda run: run["sea"].track("cut", "h", region=triangle, shape=(20, 71)))
        user.call(lambda run: run.forget("cut"))
        user.call(lambda run: run["sea"].track("cut", "h", region=triangle, shape=(20, 71)))
        world.run(0.5)
        user.call(lambda run: run.forget("cut"))
        whole, thin = read(user, "cut"), read(user, "cut", stride=3)
        seen = user.call(lambda run: run["sea"].window("h", region=triangle, shape=(20, 71)))
        np.testing.assert_array_equal(whole.mask, seen.mask)
        np.testing.assert_array_equal(thin.value.data, whole.value.data[1:18:3, 1:69:3])
        assert (whole.extent, whole.unit) == (seen.extent, "m")
        assert thin.extent == pytest.approx([0, 0, 7 * 69 / 71, 2 * 18 / 20])


def test_what_cannot_be_tracked_is_refused_before_it_is_logged():
    refusals = [
        ("sea", "nothing", {}, "no field 'nothing'"),
        ("sea", "h", {"how": "mean"}, "how"),
        ("sea", "h", {"min_level": 2}, "min_level"),
        ("sea", "h", {"region": (10, 10, 11, 11)}, "no sample of that region"),
        ("sea", "h", {"shape": (5000, 5000)}, "over the limit"),
        ("sea", "h", {"tolerance": 1}, "tolerance"),
    ]
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak"])
        for object, field, options, words in refusals:
            with pytest.raises(BadRequest, match=words):
                user.call(lambda run: run.track(object, "new", field, **options))  # noqa: B023
        with pytest.raises(BadRequest, match="no track 'new'; the run has peak"):
            read(user, "new")
        with pytest.raises(BadRequest, match="is of sea"):
            user.call(lambda run: run["row"].tracked("peak"))
        with pytest.raises(Overloaded) as refusal:
            user.call(lambda run: run["sea"].track("new", "h", shape=(4000, 2000)))
        assert user.call(lambda run: run.status()).logged == 1
        shape = tuple(map(int, re.search(r"\((\d+), (\d+)\)", str(refusal.value)).groups()))
        assert user.call(lambda run: run["sea"].track("new", "h", shape=shape)).index == 2


def test_readers_who_come_together_share_one_snapshot(monkeypatch):
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak"])
        duty, taken = world.job.ranks[0].steering._boundary._duties[TRACK], []
        leave = duty.leave_snapshot
        monkeypatch.setattr(duty, "leave_snapshot", lambda *args: (taken.append(args), leave(*args))[1])
        world.run(0.2)
        for reply in user.call(lambda run: asyncio.gather(*[run["sea"].tracked("peak") for _ in range(10)])):
            check(reply)
        assert len(taken) == 1
