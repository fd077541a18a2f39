"""The helpers that tests/rank/publishing/test_last_step.py shares with other tests."""

import livesteer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.ending import Sealer
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.log.ledger import chained


class Run:
    """One rank, whose frames are all in its first steps. `first` arrives at once, and `last` at closing."""

    def __init__(self, folder, monkeypatch, last=(), first=(), cells=4):
        def seal(sealer, *_):
            sealer.sealed = sealer.sealed or sealer._ledger.take(chained(last))

        monkeypatch.setenv("LIVESTEER_LANE", "boundary")
        monkeypatch.setattr(Sealer, "seal", seal)
        monkeypatch.setattr(Sealer, "finish", lambda *_: None)
        cluster = Cluster("run", "", [GatewayPlace("", "")], [], [], shm_dir=str(folder))
        self.steering = livesteer.Steering(
            Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n"
        )
        self.steering._ledger.take(chained(first))
        self.water = self.steering.mesh(
            "water", domain=(0, 0, 1, 1), cells=(cells, cells), fields={"level": livesteer.Field("m", writable=True)}
        )
        self.water.set_layout(0, (0, 0), (cells, cells))
        self.frames = NodeFrames(cluster.node_dir("n"))
        self.frames.scan()

    def boundary(self, step):
        self.steering.agree(1.0)
        self.steering.apply(step, 0.0)
        self.steering.publish(step, 0.0)

    def close(self):
        """Pass a last boundary. Returns the newest frame's step, and its cells."""
        step = self.steering.step + 1
        self.steering.apply(step, 0.0, last=True)
        self.steering.publish(step, 0.0)
        self.steering.close()
        frame = self.frames.frame(1, self.frames.least(control.NEWEST))
        return frame.mark.step, frame.pieces("water#0").parts[0].fields["level"]
