"""The instruments of Far and Noisy: slow collectives with their causes, and the neighbours' share of a core."""

from itertools import islice

import numpy as np
import pytest

import livesteer
from bench import collectives, neighbours
from saltmarsh.comm.sockets import SocketCommunicator


@pytest.fixture
def slowed(monkeypatch):
    for name in ("_reduce", "broadcast"):  # so that the class is put back afterwards
        monkeypatch.setattr(SocketCommunicator, name, getattr(SocketCommunicator, name))
    monkeypatch.setattr(collectives.time, "sleep", (slept := []).append)
    return collectives.Collectives(0.02), slept


def test_each_collective_is_slowed_and_only_steerings_have_a_cause(slowed):
    (counter, slept), comm = slowed, SocketCommunicator()
    comm.minimum(np.zeros(1))
    comm.sum(np.zeros(1))
    comm.broadcast(b"x")
    assert slept == [0.02] * 3 and counter.take() == []
    with livesteer.attach(comm) as steering:
        counter.take()
        steering.agree(1.0)
        assert counter.take()[-1].endswith(".agree")


def test_the_collective_that_replaces_the_solvers_own_is_not_counted_as_added():
    noted = [(1, ["agree"]), (2, ["agree", "vote", "vote"]), (9, ["agree", "vote"])]
    assert collectives.per_step(noted, range(5)) == {"collectives": {"agree": 1, "vote": 1}, "collectives_added": 1}
    assert collectives.per_step(noted, range(3, 5)) == {}


def test_a_neighbour_halves_its_core_and_stalls_it_about_three_times_a_second():
    work_s, rest_s = np.array(list(islice(neighbours.spells(1, 0), 50_000))).T
    stalls_s = (work_s - rest_s)[work_s > rest_s]
    assert len(stalls_s) / (work_s + rest_s).sum() == pytest.approx(3, abs=0.5)
    assert 0.005 <= stalls_s.min() < stalls_s.max() <= 0.040
    assert 0.5 < work_s.sum() / (work_s + rest_s).sum() < 0.55
    assert next(neighbours.spells(1, 0)) != next(neighbours.spells(1, 1))
