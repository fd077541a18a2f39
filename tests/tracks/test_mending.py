"""A track outlives its checkpoint's shares, as far as the gateways' copy allows."""

from __future__ import annotations

import shutil
from random import Random

import numpy as np
import pytest

from livesteer import Incomplete
from livesteer.gateway import track_copies
from livesteer.tracks import shares
from tests.past.ponds import end, reach
from tests.simulator.world import Shape, World
from tests.support.past.keeping import collect
from tests.support.simulator.tracks import MeetingSea, Sea, begin, check, read

EXTREMES = "peak", "low", "arrival", "fine"


@pytest.fixture(autouse=True)
def _few_shares(monkeypatch):
    monkeypatch.setattr(shares, "KEPT_MAX", 2)


@pytest.mark.parametrize("seed", range(4))
def test_a_resume_from_any_checkpoint_gives_whole_extremes_and_never_a_step_that_it_undid(seed):
    random = Random(seed)
    with World(Shape(toy=Sea, gateways=random.choice((1, 3))), seed) as world:
        user = begin(world, EXTREMES)
        for _ in range(3):
            world.run(3)
            end(world)
            last = world.job.step
            world.launch(random.choice(world.job.checkpoints[:-3]), random.randint(2, 5))
            reach(world, 0)
            check(read(user, "arrival"))
            while world.job.step <= last:
                if (reply := read(user, random.choice(EXTREMES), allow_partial=True)).complete:
                    check(reply)
                assert not np.nanmax(reply.when) > reply.time
            for name in EXTREMES:
                check(read(user, name))
        end(world)
        collect(world, user)
        check(read(user, "peak"))


def test_an_earlier_copy_leaves_only_the_steps_since_it_lacking(monkeypatch):
    monkeypatch.setattr(track_copies, "PERIOD_S", 10.0)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["wet"])
        world.run(3)
        world.job.kill()
        world.run(3)
        kept = read(user, "wet", last_kept=True).step
        shutil.rmtree(shares.home_in(world.folder, "sim"))
        world.launch(saved := world.job.checkpoints[-1])
        reach(world, saved.step + 60)
        check(read(user, "wet", allow_partial=True), range(kept + 1, saved.step + 1))


def test_small_shares_are_kept_for_a_solver_that_saves_at_every_step(monkeypatch, tmp_path):
    monkeypatch.undo()
    shelf = shares.Shelf(tmp_path, "run", 1, 0, 4)
    places = [shelf.leave(step, step, b"share", 1000) for step in range(300)]
    assert shares.read(places[0] / "0") == b"share"


@pytest.mark.parametrize("how", ["dropped", "deleted"])
def test_a_duration_whose_only_files_are_gone_raises_and_names_the_steps(how):
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["wet"])
        world.run(3)
        end(world)
        if how == "deleted":
            shutil.rmtree(shares.home_in(world.folder, "sim"))
        world.launch(saved := world.job.checkpoints[-3 if how == "deleted" else 1])
        reach(world, world.jobs[0].step + 5)
        with pytest.raises(Incomplete, match=f"to {saved.step} are missing.*lost, or was dropped"):
            read(user, "wet")
        reply = read(user, "wet", allow_partial=True)
        check(reply, range(reply.since_step, saved.step + 1))


DROPPED = pytest.mark.xfail(
    strict=True,
    raises=Incomplete,
    reason='bug 756: the solver breaks the contract "saving together", and disk space for its files is bounded',
)


class ListingSea(Sea):
    """It says where each checkpoint is, and deletes none."""

    def _checkpoint(self, kept):
        super()._checkpoint(kept)
        (path := self.job.world.folder / f"checkpoint-{self.step}").touch()
        self.steering.saved(path)


@pytest.mark.parametrize("toy", [MeetingSea, ListingSea, pytest.param(Sea, marks=DROPPED)])
def test_a_duration_survives_a_resume_from_an_old_checkpoint(toy, monkeypatch):
    monkeypatch.setattr("livesteer.rank.log.opening.LogSource.send", lambda *_: None)  # which uses a real thread
    with World(Shape(toy=toy)) as world:
        user = begin(world, ["wet"])
        world.run(3)
        end(world)
        world.launch(world.job.checkpoints[1])
        reach(world, world.jobs[0].step + 5)
        check(read(user, "wet"))
