"""What closing keeps when the last boundary kept no frame, and which timed actions `publish` may run."""

import sys
from textwrap import indent
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import SCHEDULE, Command, Script
from livesteer.rank import places
from livesteer.rank.boundary import Boundary
from livesteer.rank.comm import Alone
from livesteer.rank.ending import Sealer
from livesteer.rank.opening import AttemptStart, LogSource
from tests.core.test_ledger import chained

ADD = Command("water#0", "add", {"field": "level", "value": 5.0, "region": [0.0, 0.0, 1.0, 1.0]}, stock=True)


class Run:
    """One rank, whose frames are all in its first steps. `first` arrives at once, and `last` at closing."""

    def __init__(self, folder, monkeypatch, last=(), first=(), cells=4):
        def seal(sealer, *_):
            sealer.sealed = sealer.sealed or sealer._ledger.take(chained(last))

        monkeypatch.setenv("LIVESTEER_LANE", "boundary")
        monkeypatch.setattr(Sealer, "seal", seal)
        monkeypatch.setattr(Sealer, "finish", lambda *_: None)
        monkeypatch.setattr(Boundary, "_is_due", lambda _: self.steering.step < 4)
        cluster = Cluster("run", "", [GatewayPlace("", "")], [], [], shm_dir=str(folder))
        self.steering = livesteer.Steering(
            Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n"
        )
        self.steering._ledger.take(chained(first))
        self.water = self.steering.mesh("water", domain=(0, 0, 1, 1), cells=(cells, cells), fields={"level": "m"})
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
    run.water["level"] = device if way == "at once" else host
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
    assert (fate, device.max()) == (("applied", 5) if way in ("timed", "at once") else ("rejected", 0))


APPLY, PUBLISH = "steering.apply(step)", "steering.publish(step, time=step * 0.1)"
STRAIGHT = {
    "plain": [APPLY, PUBLISH],
    "on one line": [f"now = step; {APPLY}; {PUBLISH}"],
    "through attributes": [f"model.{APPLY}", f"model.{PUBLISH}"],
    "with a clock": ["steering.apply(step=step)", "steering.publish(step, float(step))"],
    "in a branch": ["if step:", f"    {APPLY}", f"    {PUBLISH}"],
    "among many names": [*[f"name{at} = model.__doc__" for at in range(300)], APPLY, PUBLISH],
}
CROOKED = {
    "a copy": [APPLY, "model.cells[:] = []", PUBLISH],
    "a call": [APPLY, "model.cells.clear()", PUBLISH],
    "effects": [f"effects = {APPLY}", PUBLISH],
    "a branch": [APPLY, f"if step: {PUBLISH}"],
    "a method of its own": [f"model.{APPLY}", "model.publish(step, 0.0)"],
    "a function of its own": [APPLY, "publish(step, 0.0)"],
    "publishing first": [PUBLISH, APPLY],
}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("loop", [*STRAIGHT, *CROOKED])
def test_only_a_loop_with_nothing_between_its_calls_is_taken_for_one(where, loop):
    """Python rewrites a loop as it warms up."""

    class Calls:
        def apply(self, step):
            caller = sys._getframe(1)
            found.add(places.leads_straight_to_publish(caller.f_code, caller.f_lasti))

        def publish(self, step, time):
            pass

    found, steering = set(), Calls()
    program = "for step in range(1, 100):\n" + indent("\n".join((STRAIGHT | CROOKED)[loop]), "    ")
    if where == "function":
        program = f"def main(steering, model):\n{indent(program, '    ')}\nmain(steering, model)"
    model = SimpleNamespace(steering=steering, publish=steering.publish, cells=[])
    exec(program, {"steering": steering, "model": model, "publish": steering.publish})
    assert found == {loop in STRAIGHT}
