"""An action that comes due in a resume before the entry that cancelled it is left out, and checkpoints say so."""

import pytest

from tests.support.races.history import Plant, at_time, outcomes, resume
from tests.support.races.schedules import done, run_to


@pytest.mark.parametrize("has_run", [False, True])
def test_such_a_checkpoint_is_refused_once_the_cancellation_is_skipped(boot, monkeypatch, has_run):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    schedule = at_time(user).index
    run_to(world, 30)
    cancellation = done(user, lambda run: run.cancel(schedule))
    assert cancellation.status == "applied"
    monkeypatch.setattr(Plant, "clock", 2)
    checkpoint = next(it for it in resume(world).checkpoints if it.step == 20)
    assert not resume(world, checkpoint).refusal
    if has_run:
        assert resume(world, skip=(cancellation.index,)).ranks[0].inlet["flow"] == 5
        assert [it.status for it in outcomes(user) if it.action] == ["applied"]
    assert "contradicts" in resume(world, checkpoint, skip=(cancellation.index,)).refusal
