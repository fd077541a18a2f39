"""Revised outcomes reach the log even if no agent reads their receipts in time."""

from types import SimpleNamespace

import livesteer
from livesteer.frames.receipts import KEPT
from livesteer.model.cluster import Cluster
from livesteer.model.entries import FORMAT, Command, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire.receipts import ACTIONS
from tests.support import wait_until
from tests.support.rank.log.ledger import chained


def test_each_revision_is_in_the_ring_or_is_sent_until_a_gateway_takes_it(tmp_path):
    count, saved, outages = KEPT[ACTIONS] + 50, [], [livesteer.Unavailable("away")] * 2

    def save(attempt, outcomes, checkpoints):
        if outages:
            raise outages.pop()
        saved.extend([(attempt, it.index, it.status, it.revised) for it in outcomes])

    script = Script("run", chained([Command("gone#0", "pour", {}, format=FORMAT)] * count), [1] * count)
    cluster, source = Cluster("run", "", [], [], [], shm_dir=str(tmp_path)), LogSource(None, None)
    source._client = SimpleNamespace(save=save, finish=lambda *_: None)
    opening = AttemptStart(script, None, 2, cluster, revise=list(range(count + 1)))
    steering = livesteer.Steering(Alone(), opening, source, "n")
    steering.apply(1)
    steering.publish(1, 0.0)
    wait_until(lambda: len(saved) == 50)
    source.finish(2, [])
    assert saved == [(2, index, "deleted", True) for index in range(1, 51)]
    assert steering._writer.control.receipts.read(ACTIONS, 51).index == 51
