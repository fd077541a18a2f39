"""Ranks call steering in a pattern that keeps changing, while commands reach them at different steps."""

import sys
import time
from random import Random

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Mpi
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

COMMANDS, STEPS_MAX = 60, 20_000
world, collectives, applied = MPI.COMM_WORLD, [], []
shared, own = Random(int(sys.argv[2])), Random(world.rank)


class Recorded(Mpi):
    def minimum(self, values):
        collectives.append(("blocking", len(values)))
        super().minimum(values)

    def start_minimum(self, values):
        collectives.append(("started", len(values)))
        return super().start_minimum(values)


def entries():
    digest = genesis("run")
    for index in range(1, COMMANDS + 1):
        body = codec.encode(Command("knobs#0", "poke", {}, effects=("dt",) * (index % 2), checked=True))
        digest = chain(digest, body)
        yield Entry(index, body, digest)


def agree(times):
    for _ in range(times):
        assert steering.agree(step + world.rank) == step


cluster, node = Cluster("run", "", [], [], [], shm_dir=sys.argv[1]), f"node{world.rank}"
steering = livesteer.Steering(
    Recorded(world), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), node
)
box, waiting, logged = Mailbox(cluster.node_dir(node)), list(entries()), 0


@steering.parameters("knobs").command(check=lambda target: None)
def poke(target):
    applied.append((steering.index, steering.step))


for step in range(STEPS_MAX):
    if step % 40 == 0:
        step_s, before, after = shared.choice([0, 0.001, 0.004]), shared.choice([0, 1, 1, 3]), shared.choice([0, 0, 1])
        steering.delete("spare")
        steering.parameters("spare", gain=livesteer.Param(float(step)))
    time.sleep(own.random() * step_s + 0.05 * (shared.random() < 0.01))
    logged += shared.random() < 0.1
    if waiting and waiting[0].index <= logged and world.rank and own.random() < 0.5:  # rank 0 needs relays
        assert box.append([waiting.pop(0)])
    agree(before * (shared.random() < 0.9))
    collectives.append(("looking", steering.looking))
    steering.apply(step)
    agree(after)
    if shared.random() < 0.8:
        steering.publish(step, 0.0)
    if steering.index == COMMANDS:
        break

agree(1)
assert [index for index, _ in applied] == list(range(1, COMMANDS + 1))
assert np.unique([width for kind, width in collectives if kind == "blocking"]).size > 2  # checks, ballots, and neither
assert all(it == (applied, collectives) for it in world.allgather((applied, collectives)))
