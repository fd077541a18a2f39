"""A run that can't afford to copy all its fields at each frame, with nothing forced."""

import os
import signal
import sys
from pathlib import Path

import pytest

from livesteer.frames import control
from livesteer.launch import LocalCluster
from livesteer.model.errors import Unavailable
from tests.bulk.helpers import TIMEOUT_S, readers
from tests.support import wait_until
from tests.system import tracers


def left_out(reader):
    frame = reader.frame(reader.ints[control.NEWEST])
    return {name for name, refs in frame.share("air#0").fields.items() if not refs} if frame else set()


@pytest.fixture
def thrifty(tmp_path, monkeypatch):
    """A connection, and the rank's file, once frames have only the one field that has been read."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    command = [sys.executable, tracers.__file__]
    with (
        LocalCluster(tmp_path, nodes=1, ranks=1, command=command) as cluster,
        cluster.connect(timeout=TIMEOUT_S) as run,
    ):
        (reader,) = readers(cluster)
        wait_until(lambda: run["air"].max("tracer0") and left_out(reader) == set(tracers.NAMES[1:]))
        yield run, reader


def test_every_way_of_reading_brings_a_field_back(thrifty):
    run, reader = thrifty
    air = run["air"]
    for name, read in {
        "tracer1": lambda name: air.probe(name, at=(0.5, 0.5)),
        "tracer3": lambda name: air.window(name, shape=(4, 4)),
        "tracer4": air.mean,
        "tracer5": air.gather,
    }.items():
        reply = read(name)
        assert pytest.approx(tracers.value(name, reply.step)) == reply.value
    assert air.min("gap").value == 7
    masses = run["motes"].gather("mass")
    assert masses.value.tolist() == [masses.step] * tracers.SIDE**2
    wanted = {f"tracer{number}" for number in (0, 1, 2, 3, 4, 5, 9)}
    wait_until(lambda: left_out(reader) == set(tracers.NAMES) - wanted)


def test_a_stuck_run_says_why_a_field_is_missing_and_a_closed_one_has_them_all(thrifty):
    run, reader = thrifty
    air, pid = run["air"], reader.ints[control.PID]
    os.kill(pid, signal.SIGSTOP)
    try:
        with pytest.raises(Unavailable, match=r"kept without air\['tracer7'\]"):
            air.max("tracer7", timeout=3)
        reply = air.max("tracer0")
        assert reply.value == tracers.value("tracer0", reply.step)
    finally:
        os.kill(pid, signal.SIGTERM)
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: air.max("tracer0").ended)
    reply = air.max("tracer8")
    assert reply.ended and reply.value == tracers.value("tracer8", reply.step)
