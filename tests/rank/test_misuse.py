"""A modeller's mistakes get an error that names the cause, and the reference's examples run."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param, UsageError
from livesteer.launch import LocalCluster
from tests.examples.support import blocks
from tests.support import wait_until
from tests.support.rank.misuse import MESH, keep_stepping, on_three_ranks


def flush(target, amount: float = 1.0):
    pass


@pytest.mark.parametrize("agree", [True, False], ids=["agree", "own ballot"])
@pytest.mark.parametrize(
    ("options", "later", "cause"),
    [
        ({"cells": (4, 8)}, None, "cells is [8, 4] on rank 1, and [4, 8] on rank 2"),
        ({"fields": {"u": "ft"}}, None, "fields.u.unit is 'm' on rank 1, and 'ft' on rank 2"),
        ({"regions": {"bay": (0, 0, 1, 1)}}, None, "rank 2 has regions.bay, and rank 1 does not"),
        ({}, lambda mesh: mesh.command(flush), "rank 2 has commands.flush, and rank 1 does not"),
        ({}, lambda mesh: mesh.view("volume", "saltmarsh.views:Volume"), "rank 2 has views.volume"),
    ],
    ids=["cells", "unit", "region", "command", "view"],
)
def test_declarations_that_differ_stop_every_rank(options, later, cause, agree):
    meshes = {}

    def declare(steering, rank, step):
        if step == 1 and rank:
            meshes[rank] = steering.mesh("grid", **MESH | (options if rank == 2 else {}))
        if step == 5 and rank == 2 and later:
            later(meshes[rank])

    errors = on_three_ranks(declare, agree)
    assert all("ranks declare 'grid' differently" in error and cause in error for error in errors), errors


def test_objects_may_live_on_some_ranks_and_arrive_late():
    def declare(steering, rank, step):
        if step == 1:
            steering.parameters(f"own{rank}", value=Param(float(rank)))
        if step == 2 + 3 * rank:
            steering.mesh("grid", **MESH).command(flush)

    assert on_three_ranks(declare, steps=12) == [12] * 3


def test_ranks_at_different_steps_all_hear_of_it():
    errors = on_three_ranks(lambda steering, rank, step: step + (rank == 1 and step > 3))
    assert errors == ["ranks gave apply steps from 4 to 5 at one boundary"] * 3


def test_a_boundary_inside_a_rollback_is_refused():
    steering = livesteer.attach()
    steering.apply(1)
    with pytest.raises(UsageError, match="outside any rollback"):
        steering.apply(1)
    with pytest.raises(UsageError, match=r"must follow apply\(2\)"):
        steering.publish(2, 0.0)
    steering.close()
    with pytest.raises(UsageError, match="after close"):
        steering.apply(2)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"domain": (0, 2, 0, 1)}, "a low corner then a high one"),
        ({"levels": 0}, "'grid': levels must be a whole number, 1 or more"),
        ({"ghosts": 0.5}, "'grid': ghosts must be a whole number"),
        ({"fields": {"u": np.zeros(3)}}, "a unit or a livesteer.Field"),
        ({"fields": {"u": Field(dtype="complex128")}}, "real numbers"),
        ({"fields": {"u": "m", "w": Field(derive="__main__:twice", inputs=("u",))}}, "agents can import"),
        ({"fields": {"u": "m", "w": Field(derive="numpy:twice", inputs=("u",))}}, "cannot load 'numpy:twice'"),
    ],
)
def test_a_wrong_declaration_is_refused_at_once(options, cause):
    with pytest.raises(UsageError, match=cause):
        livesteer.attach().mesh("grid", **MESH | options)


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda mesh: mesh.set_layout(0, (0, 0), (4, 8)), "outside the domain's .* x first"),
        (lambda mesh: mesh.set_layout(0, (0, 0), (1.5, 1.0)), "whole cells"),
        (lambda mesh: mesh.set_layout(1, (0, 0), (8, 4)), "declared levels"),
        (lambda mesh: mesh.__setitem__("u", np.zeros((4, 8))), "lambda: u"),
        (lambda mesh: mesh.__setitem__("bed", np.zeros((4, 8), np.float32)), r"Field\(dtype='float32'\)"),
        (lambda mesh: mesh.__setitem__("bed", [[0.0] * 8] * 4), "must be a NumPy array"),
        (lambda mesh: mesh.__setitem__("v", np.zeros((4, 8))), "no field 'v'"),
    ],
)
def test_a_wrong_layout_or_array_is_refused_at_once(mistake, cause):
    with pytest.raises(UsageError, match=cause):
        mistake(livesteer.attach().mesh("grid", **MESH | {"fields": {"u": "m", "bed": Field(static=True)}}))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("misuse"), nodes=1, saltmarsh=None) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("array", "cause"),
    [
        (np.zeros((8, 4)), r"needs \(4, 8\), .* x last"),
        (np.zeros((4, 8), "f4"), "holds float32"),
        (None, "must be bound"),
    ],
)
def test_an_array_that_does_not_fit_is_refused_when_it_is_published(cluster, array, cause):
    steering = livesteer.attach(folder=cluster.folder, node="node0")
    mesh = steering.mesh("grid", **MESH)
    mesh.set_layout(0, (0, 0), (8, 4))
    if array is not None:
        mesh["u"] = lambda: array
    with pytest.raises(UsageError, match=cause):
        keep_stepping(steering, lambda: None)


def test_positions_given_as_columns_are_refused_and_not_scrambled():
    points = livesteer.attach().points("dust", domain=(0, 0, 1, 1), fields={})
    with pytest.raises(UsageError, match=r"\(2, 3\), not \(3, 2\)"):
        points.set_rows([1, 2, 3], ([0.1, 0.2, 0.3], [0.7, 0.8, 0.9]))


def test_numpy_values_may_be_declared():
    steering = livesteer.attach()
    mesh = steering.mesh("grid", **MESH | {"nested": np.True_, "fields": {"u": Field(low=np.zeros(3).min())}})
    knobs = steering.parameters("knobs", gain=Param(1.0, high=np.float32(5)), weights=Param(np.ones(3)))

    @mesh.command
    def smooth(target, kernel: np.ndarray = np.ones(3)): ...

    keep_stepping(steering, lambda: None, steps=3)
    assert knobs["weights"].sum() == 3 and mesh.spec.commands["smooth"].params["kernel"].default == [1, 1, 1]


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda steering: steering.mesh("grid", **MESH | {"fields": {"u": Field(effects="dt")}}), "effects"),
        (lambda steering: steering.mesh("grid", **MESH | {"fields": {"u": Field(None)}}), "unit"),
        (lambda steering: steering.mesh("grid", **MESH).command(flush, effects="dt"), "effects"),
        (lambda steering: steering.parameters("knobs", effects="dt", gain=Param(1.0)), "effects"),
    ],
)
def test_an_option_of_the_wrong_type_is_refused_at_once(mistake, cause):
    with pytest.raises(UsageError, match=f"wrong type.*{cause}"):
        mistake(livesteer.attach())


def test_a_region_is_a_region_before_it_is_set_and_after_and_in_a_resumed_run(tmp_path):
    def declare(steering):
        return steering.parameters("zone", where=Param((0, 0, 1, 1), type="region"), at=Param((1, 2), type="point"))

    with LocalCluster(tmp_path, nodes=1, saltmarsh=None) as cluster, ThreadPoolExecutor(1) as pool:

        def steer():
            with livesteer.connect(cluster.connection, timeout=60) as run:
                run["zone"].set(where=(0, 0, 2, 3), at=(4, 5)).wait()
                return run["zone"].values().value

        steering = livesteer.attach(folder=cluster.folder, node="node0")
        zone, seen = declare(steering), pool.submit(steer)
        assert (zone["where"].bounds, zone["at"].y) == ((0, 0, 1, 1), 2)
        wait_until(lambda: keep_stepping(steering, lambda: None, steps=0) or seen.done())
        assert seen.result() == {"where": [0, 0, 2, 3], "at": [4, 5]}
        steering.close()
    for values in (zone, declare(livesteer.attach(resume=steering.checkpoint(), unsteered=True))):
        assert (values["where"].bounds, values["at"].y) == ((0, 0, 2, 3), 5)


def test_the_references_examples_run_steered(tmp_path):
    use = 'assert dredge(water, Region.parse((0, 0, 100, 400))) == 1 and water["bed"].sum() == -16'
    parts = [blocks(f"how-to/{page}.md", "python") for page in ("instrumenting", "extending", "tuning", "resuming")]
    (tmp_path / "model.py").write_text("\n".join([*parts, use]))
    done = subprocess.run(["livesteer", "run", "python", "model.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_large_ids_in_a_list_of_mixed_types_are_not_rounded():
    points = livesteer.attach().points("wells", domain=(0, 0, 1, 1), fields={})
    points.set_rows([np.uint64(2**60 + 1), 3], np.zeros((2, 2)))
    assert points.rows.ids.tolist() == [2**60 + 1, 3]


@pytest.mark.parametrize("ids", [[1, 2.5], [1, float("nan")], np.array([1, 2**63], np.uint64), [1, 2**63], [1, 2**64]])
def test_ids_that_would_change_are_refused(ids):
    points = livesteer.attach().points("wells", domain=(0, 0, 1, 1), fields={})
    with pytest.raises(livesteer.UsageError, match="whole numbers below"):
        points.set_rows(ids, np.zeros((2, 2)))
    points.set_rows([1.0, 2.0], np.zeros((2, 2)))
    assert points.rows.ids.tolist() == [1, 2]
