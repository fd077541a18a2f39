"""Writes that are made together keep the log's order, and their own outcomes."""

import numpy as np
import pytest

import livesteer
from livesteer.commands.batch import Batch
from livesteer.frames.control import FATES
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Script
from livesteer.rank.comm import Alone
from livesteer.rank.opening import Opening, Source
from tests.core.test_runs import chained
from tests.simulator.seams import watch


def scene(folder, *writes, elsewhere=()):
    """Two meshes of one patch, whose writes are all due at step 1. Those at the places in `elsewhere` miss it."""
    boxes = [[2.0 * (at in elsewhere), 0.0, 3.0, 1.0] for at in range(len(writes))]
    commands = [
        Command(f"{name}#0", how, {"field": field, "value": value, "region": box}, stock=True)
        for (name, how, field, value), box in zip(writes, boxes, strict=True)
    ]
    script = Script("run", chained(commands), [1] * len(commands))
    opening = Opening(script, None, 1, Cluster("run", "", [], [], [], shm_dir=str(folder)))
    steering = livesteer.Steering(Alone(), opening, Source(None, None), "n")
    shape = {"domain": (0, 0, 1, 1), "cells": (4, 4), "fields": {"a": "m", "b": "m"}}
    meshes = {name: steering.mesh(name, **shape) for name in ("water", "mud")}
    for mesh in meshes.values():
        mesh.set_layout(0, (0, 0), (4, 4))
        mesh["a"], mesh["b"] = np.zeros((2, 1, 4, 4))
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
    meshes["water"]["a"], meshes[name][field] = cells, cells[:, ::-1]
    advance(steering)
    assert (meshes["water"]["a"] == 320).all() and (meshes[name][field] == 320).all()


def test_fields_that_are_interleaved_in_one_array_are_still_batched(tmp_path):
    steering, meshes = scene(tmp_path, *[("water", "add", field, 1.0) for field in "ababab"])
    cells, batches = np.zeros((1, 4, 4, 2)), []
    meshes["water"]["a"], meshes["water"]["b"] = cells[..., 0], cells[..., 1]
    with watch(Batch, "write", after=lambda _, pieces: batches.append(pieces)):
        advance(steering)
    assert batches == [[1, 1, 1]] * 2 and (cells == 3).all()


def test_a_write_that_misses_this_rank_does_not_fail_with_its_batch(tmp_path):
    steering, meshes = scene(tmp_path, *[("water", "add", "a", 1.0)] * 4, elsewhere=(0, 2))
    meshes["water"]["a"].flags.writeable = False
    advance(steering)
    assert [FATES[it] for it in steering._writer.control.outcomes["fate"][1:5]] == ["applied", "failed"] * 2
