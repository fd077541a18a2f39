"""A hang is timed from its beginning, and not from a role's."""

from __future__ import annotations

import pytest

AGENTS_TOO = ""


@pytest.mark.parametrize("restarted", ["gateway", ("gateway", "station"), AGENTS_TOO], ids=str)
def test_a_restart_does_not_hide_a_hung_run(boot, restarted):
    world = boot()
    user = world.user("ann").ready()
    thaw = world.freeze("rank1")
    world.run(65)
    assert user.call(lambda run: run.status()).unserved
    for name in [it for it in world.names if it.startswith(restarted)]:
        world.kill(name)
        world.start(name)
    world.run(10)
    status = user.call(lambda run: run.status())
    assert "no step has finished for 6" in "".join(status.unserved)
    thaw()
    world.run(5)
    assert not user.call(lambda run: run.status()).needs_person
