"""The writes of one batch keep the log's order, and their own outcomes."""

import platform
import subprocess
import sys

import numpy as np
import pytest

import livesteer
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.rank.log.test_ledger import chained
from tests.support import ROOT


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


@pytest.mark.parametrize("lent", [True, False])
@pytest.mark.parametrize(("name", "field"), [("water", "b"), ("mud", "a")])
def test_writes_through_two_names_keep_their_order(tmp_path, lent, name, field):
    turns = [("water", "add", "a", 1.0), (name, "set", field, 20.0), ("water", "add", "a", 300.0)]
    steering, meshes = scene(tmp_path, *turns, *turns)
    cells = (steering.empty if lent else np.empty)((1, 4, 4))
    cells[...] = 0
    meshes["water"]["a"] = lambda: cells
    meshes[name][field] = lambda: cells[:, ::-1]
    advance(steering)
    assert (meshes["water"]["a"] == 320).all() and (meshes[name][field] == 320).all()


def test_a_write_that_misses_this_rank_does_not_fail_with_the_others(tmp_path):
    steering, meshes = scene(tmp_path, *[("water", "add", "a", 1.0)] * 4, elsewhere=(0, 2))
    meshes["water"]["a"].flags.writeable = False
    advance(steering)
    rings = steering._writer.control.receipts
    assert [rings.read(0, index).fate for index in range(1, 5)] == ["missed", "failed"] * 2


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors need not trap")
def test_a_write_does_not_end_a_solver_that_traps_floating_point_errors(tmp_path):
    subprocess.run([sys.executable, "-m", "tests.programs.trapping", tmp_path], check=True, cwd=ROOT, timeout=60)
