"""What closing keeps when the last boundary kept no frame, and which timed actions `publish` may run."""

import numpy as np
import pytest

import livesteer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import SCHEDULE, Command, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.ending import Sealer
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.rank.log.test_ledger import chained

ADD = Command("water#0", "add", {"field": "level", "value": 5.0, "region": [0.0, 0.0, 1.0, 1.0]}, builtin=True)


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


@pytest.mark.parametrize("way", ["timed", "at once", "takes it back", "keeps the effects"])
def test_a_timed_write_reaches_the_solver_or_is_rejected(tmp_path, monkeypatch, way):
    run = Run(tmp_path, monkeypatch, first=[Command("", SCHEDULE, {"at_time": 10.0}, parts=(ADD,))])
    steering, device, host = run.steering, np.zeros((4, 4)), np.zeros((4, 4))
    run.water["level"] = lambda: device if way == "at once" else host
    for step in range(1, 21):
        host[...] = device
        steering.agree(1.0)
        if way == "at once":
            steering.apply(step)
            steering.publish(step, time=float(step))
        elif way == "keeps the effects":
            effects = steering.apply(step)
            steering.publish(step, float(step))
            device[...] = host if effects else device
        else:
            steering.apply(step, float(step) if way == "timed" else None)
            device[...] = host
            steering.publish(step, float(step))
    fate = steering._writer.control.receipts.read(0, 1).fate
    assert (fate, device.max()) == (("applied", 5) if way == "timed" else ("rejected", 0))
