"""A gateway stops waiting for a frozen station as soon as its nodes turn up at another."""

from __future__ import annotations

import pytest

from tests.overload.load import Load


@pytest.mark.parametrize("before_s", [0.2, 0.235, 0.27])
def test_a_frozen_station_is_silent_by_the_time_that_one_of_its_nodes_has_moved(boot, before_s):
    """The gateway's own check for silence comes only every 0.1 s."""
    world = boot(nodes=4)
    children = world.roles["gateway0"].children.by_name
    frozen, other = children["station0"], children["station1"]
    Load(world, 1000).run(before_s)
    thaw = world.freeze("station0")
    world.until(lambda: other.heard & frozen.ranks, "no node has moved")
    assert frozen.silent
    thaw()


def test_a_station_that_a_node_has_left_is_not_silent_while_it_speaks(boot):
    world = boot(nodes=4)
    children = world.roles["gateway0"].children.by_name
    left, other, ranks = children["station0"], children["station1"], children["station0"].ranks
    mend = world.cut("station0", "node0", one_way=True)
    world.until(lambda: other.heard & ranks, "the node has not moved")
    assert not left.silent
    mend()
