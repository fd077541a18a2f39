"""What closing keeps when the last boundary kept no frame, and which timed actions `publish` may run."""

import numpy as np
import pytest

from livesteer.model.entries import SCHEDULE, Command
from tests.support.rank.publishing.last_step import Run

ADD = Command("water#0", "add", {"field": "level", "value": 5.0, "region": [0.0, 0.0, 1.0, 1.0]}, builtin=True)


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
