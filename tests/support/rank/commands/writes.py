"""The helpers that tests/rank/commands/test_writes.py shares with other tests."""

import numpy as np

import livesteer
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.log.ledger import chained


def scene(folder, *writes, elsewhere=()):
    """Two meshes of one patch, whose writes are all due at step 1. Those at the places in `elsewhere` miss it."""
    boxes = [[2.0 * (at in elsewhere), 0.0, 3.0, 1.0] for at in range(len(writes))]
    commands = [
        Command(f"{name}#0", how, {"field": field, "value": value, "region": box}, builtin=True)
        for (name, how, field, value), box in zip(writes, boxes, strict=True)
    ]
    script = Script("run", chained(commands), [1] * len(commands))
    opening = AttemptStart(
        script, None, 1, Cluster("run", "", [], [], [], shm_dir=str(folder)), revise=list(range(100))
    )
    steering = livesteer.Steering(Alone(), opening, LogSource(None, None), "n")
    shape = {
        "domain": (0, 0, 1, 1),
        "cells": (4, 4),
        "fields": {"a": livesteer.Field("m", writable=True), "b": livesteer.Field("m", writable=True)},
    }
    meshes = {name: steering.mesh(name, **shape) for name in ("water", "mud")}
    for mesh in meshes.values():
        mesh.set_layout(0, (0, 0), (4, 4))
        for field, array in zip("ab", np.zeros((2, 1, 4, 4)), strict=True):
            mesh[field] = lambda array=array: array
    return steering, meshes


def advance(steering):
    for step in range(2):
        steering.agree(1.0)
        steering.apply(step)
        steering.publish(step, 0.0)
