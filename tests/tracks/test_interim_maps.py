"""The maps that a track stores on its way, against a plain oracle. A simulated step takes 0.1 of model time."""

from __future__ import annotations

import contextlib
import os
import shutil
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from livesteer import BadRequest, Incomplete, SteeringError
from livesteer.tracks import interim, sheet
from tests.simulator.trial import Trial, random_shape
from tests.simulator.world import Shape, World
from tests.support.simulator.tracks import ORDERS, SHAPE, MeetingSea, Sea, check


@pytest.fixture(autouse=True)
def _small_pages(monkeypatch):
    monkeypatch.setattr(sheet, "REPLY_SAMPLES_MAX", 500)


def begin(world, name="peak", **keeping):
    async def define(run):
        await run.objects()
        return (await (await run["sea"].track(name, *ORDERS[name][:2], shape=SHAPE, **keeping)).wait()).step

    world.boot()
    user = world.user("ada")
    return user, user.call(define)


def kept(user, name="peak", **options):
    return user.call(lambda run: run["sea"].kept(name, **options))


def step_of(user, **options):
    check(found := kept(user, **options))
    return found.step


def reach(world, step):
    world.until(lambda: world.job.step > step + 1, f"the run has not passed step {step}", 60)


def waiting(world):
    return sorted(Path(world.cluster.shm_dir).glob(f"*/{interim.FOLDER}/*"))


@pytest.mark.parametrize("shape", [Shape(toy=Sea), Shape(toy=MeetingSea, gateways=3), Shape(toy=Sea, stations=0)])
def test_every_map_is_exact_through_an_outage_a_resume_and_the_end(shape):
    with World(shape) as world:
        user, first = begin(world, keep_every=7)
        reach(world, first + 15)
        gateways = [it for it in world.names if it.startswith("gateway")]
        for name in gateways:
            world.kill(name)
        reach(world, first + 80)
        for name in gateways:
            world.start(name)
        world.until(world.is_whole, "the gateways have not come back")
        world.job.kill()
        world.run(1.5)
        world.launch(world.job.checkpoints[-3], 3)
        reach(world, first + 110)
        world.job.end()
        world.until(lambda: world.job.ended, "the ranks have not closed")
        last = world.job.step
        for step in range(first + 7, last, 3):
            assert step_of(user, at_step=step) == step_of(user, at_time=step / 10 + 0.01) == step // 7 * 7
        assert step_of(user) == step_of(user, at_step=last) == step_of(user, at_time=1e9) == last
        world.run(2)
        assert not waiting(world)


@pytest.mark.parametrize(("interval", "steps"), [(0.75, lambda k: -(-k * 15 // 2)), (0.03, lambda k: -(-k * 3 // 10))])
def test_a_map_by_time_counts_as_of_its_multiple(interval, steps):
    with World(Shape(toy=Sea)) as world:
        user, first = begin(world, keep_every_time=interval)
        reach(world, first + 50)
        start = int(first / 10 / interval) + 2
        for multiple in range(start, start + 5):
            assert step_of(user, at_time=multiple * interval) == steps(multiple)
            assert step_of(user, at_time=(multiple - 0.01) * interval) == steps(multiple - 1)
            assert step_of(user, at_step=steps(multiple)) == steps(multiple)


def test_the_newest_map_can_be_read_as_soon_as_its_step_has_been_seen():
    with World(Shape(toy=Sea, gateways=3)) as world:
        user, _ = begin(world, keep_every=1)
        for _ in range(5):
            seen = user.call(lambda run: run["sea"].max("h")).step
            assert step_of(user, at_step=seen) == seen


def test_with_uneven_steps_the_first_that_reaches_a_multiple_has_the_map():
    with World(Shape(toy=Sea, stride=3)) as world:
        user, first = begin(world, keep_every=10)
        reach(world, (base := (first // 30 + 1) * 30) + 30)
        assert [kept(user, at_step=base + it).step - base for it in (0, 10, 11, 12, 20, 21)] == [0, 0, 0, 12, 12, 21]


def test_no_map_is_due_before_the_first_multiple_or_without_an_interval():
    with World(Shape(toy=Sea)) as world:
        user, first = begin(world, keep_every=10_000)
        user.call(lambda run: run["sea"].track("low", "2 * h", "min", shape=SHAPE))
        reach(world, first + 10)
        for name in ("peak", "low"):
            with pytest.raises(BadRequest, match="is due by step"):
                kept(user, name, at_step=first + 5)
        user.call(lambda run: run.forget("low"))
        world.run(1)
        final = kept(user, "low")
        assert final.forgotten and step_of(user, name="low", at_step=final.step) == final.step
        with pytest.raises(BadRequest, match="is due by step"):
            kept(user, "low", at_step=final.step - 1)


@pytest.mark.parametrize(
    "keeping", [{"keep_every": 0}, {"keep_every": 2.5}, {"keep_every_time": 0}, {"keep_every": 2, "keep_every_time": 1}]
)
def test_a_bad_interval_is_refused(keeping):
    with World(Shape(toy=Sea)) as world, pytest.raises(BadRequest, match="keep_every"):
        begin(world, **keeping)


@pytest.mark.parametrize("keeping", [{"keep_every": 10}, {"keep_every_time": 1.0}])
def test_a_lost_map_is_never_passed_off_as_the_one_before(keeping):
    with World(Shape(toy=Sea)) as world:
        user, first = begin(world, **keeping)
        reach(world, (lost := (first // 10 + 2) * 10) - 5)
        world.kill("gateway0")
        reach(world, lost)
        shutil.rmtree(next(it for it in waiting(world) if it.name.endswith(f"_{lost}")))
        world.start("gateway0")
        reach(world, lost + 40)
        for moment in ({"at_step": lost}, {"at_time": lost / 10}, {"at_step": lost + 9}):
            with pytest.raises(Incomplete, match="was lost"):
                kept(user, **moment)
            earlier = kept(user, allow_partial=True, **moment)
            assert (earlier.step, earlier.complete, earlier.max().complete) == (lost - 10, False, False)
        assert [step_of(user, at_step=lost + it) for it in (-10, 10)] == [lost - 10, lost + 10]


def test_the_oldest_maps_make_way_in_the_store(monkeypatch):
    monkeypatch.setattr(interim, "WAITING_MAX", 3)
    with World(Shape(toy=Sea)) as world:
        world.cluster.store_bytes = 60_000
        user, first = begin(world, keep_every=10)
        world.kill("gateway0")
        for step in range(first + 10, first + 101, 10):
            reach(world, step)
            assert len({it.name for it in waiting(world) if any(it.iterdir())}) <= 3  # The rest are on the disk.
        world.start("gateway0")
        reach(world, first + 200)
        assert step_of(user, at_step=first + 170) == (first + 170) // 10 * 10
        for step in (first + 15, first + 120):
            with pytest.raises(Incomplete, match="lost or dropped"):
                kept(user, at_step=step)


def test_a_node_that_a_resume_has_left_out_still_hands_its_maps_over():
    with World(Shape(toy=MeetingSea)) as world:
        user, first = begin(world, keep_every=10)
        world.kill("gateway0")
        reach(world, (due := (first // 10 + 2) * 10) + 25)
        world.job.kill()
        agents = [it for it in world.names if it.startswith("agent")]
        world.kill(agents[-1])
        world.start("gateway0")
        world.run(1.5)
        world.launch(world.job.checkpoints[-1], 2)
        reach(world, due + 40)
        world.start(agents[-1])
        world.run(3)
        assert step_of(user, at_step=due) == due


def test_a_run_that_has_died_keeps_its_maps():
    with World(Shape(toy=Sea)) as world:
        user, first = begin(world, keep_every=10)
        reach(world, (due := (first // 10 + 2) * 10) + 2)
        world.job.kill()
        world.run(3)
        assert step_of(user, at_step=due + 5) == due


class Keeping(Trial):
    """Its users keep a track of every fifth step, and ask for its earlier maps."""

    def __init__(self, *args):
        super().__init__(*args)
        self.maps = []

    def _work(self, user, gap_s):
        super()._work(user, gap_s)
        if self._loaded and user.run and self.random.random() < 0.3:
            user.process.create_task(self._use(user.run, self.random.randrange(40)))

    async def _use(self, run, back):
        with contextlib.suppress(SteeringError):
            await run.objects()
            if "peak" not in [it.name for it in await run.orders()]:
                await run["sea"].track("peak", "h", shape=SHAPE, keep_every=5)
            step = (await run["sea"].max("h")).step - back
            self.maps.append((step, await run["sea"].kept("peak", at_step=step)))


def test_among_random_faults_a_map_is_the_one_that_was_due_or_an_error():
    checked = 0
    for seed in range(int(os.environ.get("TRACK_SEEDS", 24))):
        print("seed", seed)
        random = Random(seed)
        with World(replace(random_shape(random), toy=(Sea, MeetingSea)[seed % 2]), seed) as world:
            (trial := Keeping(world, random)).run()
        for step, found in [it for it in trial.maps if it[1].complete]:
            check(found)
            is_resumed = len(world.jobs) > 1  # The run may then have gone back behind that step.
            assert found.step == step // 5 * 5 or found.ended or (is_resumed and found.step <= step)
            checked += 1
    assert checked > 100


@pytest.mark.parametrize("shape", [Shape(toy=Sea), Shape(toy=MeetingSea, gateways=3, lane="boundary")])
@pytest.mark.parametrize("keeping", [{"keep_every": 10}, {"keep_every_time": 1.0}])
def test_a_new_connection_gets_a_map_of_which_its_gateway_has_yet_to_hear(shape, keeping):
    with World(shape) as world:
        _, first = begin(world, **keeping)
        for turn, due in enumerate(range(start := (first // 10 + 2) * 10, start + 200, 20)):
            user = world.user(f"user{turn}")
            user.call(lambda run: run.objects())
            world.until(lambda due=due: world.job.step > due, "the step has not come")
            assert step_of(user, **({"at_step": due} if turn % 2 else {"at_time": due / 10 + 0.01})) == due


def test_a_gateway_that_is_cut_off_from_the_nodes_does_not_vouch_for_later_steps():
    with World(Shape(toy=Sea)) as world:
        user, first = begin(world, keep_every=10)
        reach(world, (held := (first // 10 + 2) * 10) + 1)
        assert step_of(user, at_step=held) == held
        for name in ("station0", "station1"):
            world.kill(name)
        reach(world, held + 40)
        with pytest.raises(Incomplete, match="can't be reached"):
            kept(user, at_step=held + 30)
        assert step_of(user, at_step=held) == kept(user, at_step=held + 30, allow_partial=True).step == held
