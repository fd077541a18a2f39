"""The C and Fortran examples are built, steered under MPI with floating-point traps on, and resumed.

Answers are compared with the arrays that each program writes in its own checkpoints.
"""

from __future__ import annotations

import shutil

import numpy as np
import pytest

from tests.embed.support import EXAMPLES, STRICT, SYSTEM_PATH, config, run
from tests.support import wait_until
from tests.support.embed.examples import command_for, start

TRIANGLE = {"type": "Polygon", "coordinates": [[[0.1, 0.1], [1.9, 0.1], [0.1, 0.9], [0.1, 0.1]]]}


def save(run, owner):
    """The files are whole once a later step has been shown."""
    saved = run[owner].save().wait()
    wait_until(lambda: run[owner].values().step > saved.step)
    run[owner].set(**run[owner].values().value).wait()


def read_lamp(folder, name):
    """The step, the heat at the finest level's resolution, and each tile's level."""
    heat, levels = np.zeros((8, 128, 16, 128)), np.zeros(128, int)
    for rank in (0, 1):
        with open(folder / f"{name}.{rank}", "rb") as file:
            step = np.fromfile(file, np.int64, 3)[0]
            for tile in range(rank, 128, 2):
                levels[tile] = np.fromfile(file, np.int32, 1)[0]
                side = 128 if levels[tile] else 32
                cells = np.fromfile(file, float, side * side).reshape(side, side)
                heat[tile // 16, :, tile % 16] = cells.repeat(128 // side, 0).repeat(128 // side, 1)
    return step, heat.reshape(1024, 2048), levels


def check_lamp(run, heat, levels):
    plate = run["plate"]
    assert np.array_equal(plate.window("heat", region=[0, 0, 2, 1], shape=(512, 1024)).value, heat[1::2, 1::2])
    assert plate.max("heat").value == heat.max()
    assert plate.mean("heat", region="left").value == pytest.approx(heat[:, :1024].mean(), rel=1e-12)
    assert plate.max("kelvin", where="heat < 700").value == heat[heat < 700].max() + 273.15
    assert sorted(plate.layout().value["level"]) == sorted(levels)


def test_the_c_example_is_steered_while_it_regrids(start_cluster, tmp_path):
    run("mpicc", *STRICT, EXAMPLES / "c/lamp.c", *config(), "-o", "lamp", cwd=tmp_path)
    cluster = start(start_cluster, tmp_path, "mpiexec", "lamp")
    with cluster.connect(timeout=60) as client:
        plate, lamp = client["plate"], client["lamp"]
        first = plate.layout().value["lo"]
        wait_until(lambda: not np.array_equal(plate.layout().value["lo"], first), what="a regrid")
        stopped = lamp.set(power=0, speed=0, cooling=0).wait()
        wait_until(lambda: lamp.values().step > stopped.step + 10)
        refused = plate.quench(region=TRIANGLE, to=99).wait()
        assert refused.status == "rejected" and "can't warm the plate" in refused.error
        assert plate.quench(region=TRIANGLE, to=-5).wait().pieces > 50
        plate.set("heat", 777, region=[1.5, 0.75, 1.75, 1]).wait()
        save(client, "lamp")
        _, heat, levels = read_lamp(tmp_path, "saved")
        assert heat[200, 200] == -5 and (heat[768:, 1536:1792] == 777).all() and levels.any()
        check_lamp(client, heat, levels)
        assert np.array_equal(client["probes"].values("heat").value, heat[::128, ::128].ravel())

        lamp.set(power=80, speed=-3, cooling=0.5)
        client.set_budget(1.0)
        client.record("warmth", "plate", "mean", {"field": "heat / (heat > -1e9)", "region": "left"}, every_time=1e-9)
        client.alarm("hot", "plate", "max", {"field": "heat", "region": TRIANGLE}, above=-100)
        moved = plate.add("heat", 1).wait()
        wait_until(lambda: lamp.values().step > moved.step + 20)
        lamp.stop()
        cluster.wait_simulation()
        step, heat, levels = read_lamp(tmp_path, "last")
        assert plate.max("heat").step == step
        wait_until(lambda: client.recorded("warmth").step == step)
        assert client.alarms()[0].fired
        assert client.series("warmth").values[-1] == pytest.approx(heat[:, :1024].mean(), rel=1e-12)
        check_lamp(client, heat, levels)


def read_pond(folder, name):
    """q, as (y, x, equation) without ghosts."""
    bands = [np.fromfile(folder / f"{name}.{rank}", float, 202 * 602 * 3, offset=16) for rank in (0, 1)]
    return np.concatenate([band.reshape(202, 602, 3)[1:-1, 1:-1] for band in bands])


def check_pond(run, q):
    for equation, field in enumerate(("level", "u", "v")):
        assert np.array_equal(run["water"].window(field, shape=(400, 600)).value, q[..., equation])
    assert run["water"].max("speed").value == np.hypot(q[..., 1], q[..., 2]).max()


def test_the_fortran_example_is_built_by_cmake_steered_and_resumed(start_cluster, tmp_path):
    mpifort, mpiexec = (shutil.which(name, path=SYSTEM_PATH) for name in ("mpifort", "mpiexec"))
    assert mpifort and mpiexec, "there is no MPI for Fortran; `make tools` installs it"
    flags = " ".join([*STRICT, "-std=f2018", "-fcheck=bounds", "-ffpe-trap=invalid,zero,overflow"])
    options = f"-Dlivesteer_DIR={config('--cmake-dir')[0]}", f"-DMPI_Fortran_COMPILER={mpifort}"
    run("cmake", EXAMPLES / "fortran", *options, cwd=tmp_path, FFLAGS=flags)
    run("cmake", "--build", ".", cwd=tmp_path)
    cluster = start(start_cluster, tmp_path, mpiexec, "pond")
    with cluster.connect(timeout=60) as client:
        water, paddle = client["water"], client["paddle"]
        assert "higher than the pond is deep" in water.splash(at=(40, 20), height=3).wait().error
        splashed = water.splash(at=(40, 20), height=0.5).wait()
        wait_until(lambda: paddle.values().step > splashed.step)
        paddle.set(paused=True, depth=3.5)
        water.set("u", 0.25, region=[10, 15, 20, 25]).wait()
        save(client, "paddle")
        q = read_pond(tmp_path, "saved")
        assert (q[150:250, 100:200, 1] == 0.25).all() and q[:, 300:, 0].any()
        check_pond(client, q)
        assert client["gauges"].values("level").value.tolist() == q[::200, 9, 0].tolist()

        paddle.set(paused=False)
        stood = client.pause().wait()
        assert paddle.follow("depth", stood.time + np.arange(1e5), np.linspace(3, 9, 100_000)).wait().step == stood.step
        client.advance(5).wait()
        now = paddle.values()
        assert (now.step, now.value["depth"]) == (stood.step + 5, pytest.approx(3 + 6e-5 * (now.time - stood.time)))
        client.proceed()
        client.set_budget(1.0)
        client.record("edge", "water", "probe", {"field": "level", "at": [(0.05, 0.05), (5.05, 5.05)]})
        splashed = water.splash(at=(5, 5)).wait()
        wait_until(lambda: paddle.values().step > splashed.step)
        stopped = paddle.stop().wait()
        cluster.wait_simulation()
        last = read_pond(tmp_path, "last")
        check_pond(client, last)
        wait_until(lambda: client.status().step in client.series("edge").steps)
        assert client.series("edge").values[-1].tolist() == [last[0, 0, 0], last[50, 50, 0]]

    # The later commands are applied again at their steps, and the depth comes from the checkpoint.
    (tmp_path / "last.0").unlink()
    run(mpiexec, "-n", 2, "./pond", stopped.step + 1, "saved", cwd=tmp_path, **cluster.env())
    assert np.array_equal(read_pond(tmp_path, "last"), last)


def test_a_track_of_the_c_example_outlives_its_checkpoint(start_cluster, tmp_path):
    run("mpicc", *STRICT, EXAMPLES / "c/lamp.c", *config(), "-o", "lamp", cwd=tmp_path)
    cluster = start(start_cluster, tmp_path, "mpiexec", "lamp", budget=1.0)
    with cluster.connect(timeout=60) as client:
        plate = client["plate"]
        since = plate.track("hottest", "heat", shape=(64, 128)).wait().step
        plate.set("heat", 777, region=[1.5, 0.75, 1.75, 1]).wait()
        plate.set("heat", 0).wait()
        client["lamp"].stop().wait()
        wait_until(lambda: not cluster.simulation_running())
        before = plate.tracked("hottest")
        assert (before.value[48:, 96:112] == 777).all()
        assert (before.value >= read_lamp(tmp_path, "last")[1][8::16, 8::16]).all()
        steps = str(before.step + 3)
        cluster.start_command(command_for(tmp_path, "mpiexec", "lamp", steps, "last"))
        wait_until(lambda: not cluster.simulation_running())
        after = plate.tracked("hottest")
        assert (after.since_step, after.step, after.steps_missed) == (since, before.step + 3, 0)
        assert (after.value >= before.value).all()
