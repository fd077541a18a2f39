"""More queries have waited for a lost node than can be answered before their deadlines."""

from __future__ import annotations

import pytest

from livesteer.gateway.queries import SWEEP_S
from tests.overload.load import Load
from tests.races.conftest import boot  # noqa: F401


@pytest.mark.parametrize("rate", [8000, 12000])
def test_an_overload_does_not_keep_them_waiting_until_they_time_out(boot, rate):  # noqa: F811
    world = boot(nodes=2, move_every=1000, delay_s=0.012)
    hasty, patient, excess = Load(world, 2500, 1.4), Load(world, 500, 2.0), Load(world, rate)
    patient.run(0.6)
    thaw = world.freeze("agent1")
    hasty.run(1.0)
    patient.run(0.1)
    world.scheduler.later(0.2, thaw)
    excess.run(0.2)
    thawed_at, answered = world.now, len(hasty.waits)
    while len(hasty.waits) == answered and world.now < thawed_at + 1:
        excess.run(0.002)
    away_s = world.now - thawed_at
    excess.run(1.7 - away_s)
    # The first is due 0.04 s before the thaw. Only those that fall due before the node's first answer may be lost.
    assert away_s < 0.25 and len(hasty.waits) > 2500 * (1 - 0.04 - away_s - SWEEP_S)
    assert len(hasty.waits) > 2000  # so the node and the queue together lose no more than a fifth
    assert not patient.errors and len(patient.waits) == 350
    excess.run(0.6)  # the gateway sheds nothing until the second tries are done
    assert any("more is being asked" in str(error) for error in excess.errors)
