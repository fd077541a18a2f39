"""The AMReX adaptor, with an AmrCore solver and an Amr one. Replies are compared with the files that AMReX writes.

`make amrex` installs conda-forge's AMReX, which has no MPI. To test another, name its prefix in LIVESTEER_TEST_AMREX.
One that has MPI is run on three ranks.
"""

from __future__ import annotations

import os
import re
import shutil
import subprocess

import numpy as np
import pytest

from tests.embed.support import run
from tests.support import wait_until
from tests.support.embed.amrex import built, needs_amrex

pytestmark = needs_amrex


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    return built(tmp_path_factory)


def read(folder, name, component=0, ghosts=0):
    """Each box of a MultiFab on all levels, as {(level, *lo): array}. Arrays keep their ghosts, and `lo` has none."""
    boxes = {}
    for header in sorted(folder.glob(f"Level_*/{name}_H")):
        for file_name, offset in re.findall(r"FabOnDisk: (\S+) (\d+)", header.read_text()):
            with open(header.parent / file_name, "rb") as file:
                file.seek(int(offset))
                corners = re.findall(r"\(([-\d,]+)\)", file.readline().decode())[-3:-1]
                lo, hi = (np.array(it.split(","), int) for it in corners)
                size = (hi + 1 - lo).prod()
                values = np.fromfile(file, "<f8", size, offset=8 * size * component).reshape((hi + 1 - lo)[::-1])
            boxes[int(header.parent.name[6:]), *(lo + ghosts).tolist()] = values
    assert boxes, f"{folder} has no {name}"
    return boxes


def inside(boxes, ghosts):
    return {key: values[(slice(ghosts, -ghosts),) * values.ndim] for key, values in boxes.items()}


def painted(boxes, level, shape):
    """One level as one array, with NaN where it has no box."""
    whole = np.full(shape, np.nan)
    for (its_level, *lo), values in boxes.items():
        if its_level == level:
            whole[tuple(slice(at, at + n) for at, n in zip(lo[::-1], values.shape, strict=True))] = values
    return whole


def assert_same(boxes, others):
    assert boxes.keys() == others.keys()
    for key in boxes:
        np.testing.assert_array_equal(boxes[key], others[key], err_msg=str(key))


def assert_averaged(coarse, fine):
    shape = [n for few, many in zip(coarse.shape, fine.shape, strict=True) for n in (few, many // few)]
    means = fine.reshape(shape).mean(tuple(range(1, len(shape), 2)))
    covered = ~np.isnan(means)
    assert covered.any()
    np.testing.assert_allclose(coarse[covered], means[covered], rtol=1e-13)


def assert_ghosts_filled(boxes, levels, walls=False):
    """Each box's one layer of ghosts has its own level's values, or else the coarser ones under it."""
    whole = levels[0]
    for level, own in enumerate(levels):
        whole = np.where(np.isnan(own), np.kron(whole, np.ones([len(own) // len(whole)] * own.ndim, int)), own)
        padded = np.pad(whole, 1, "wrap")
        if walls:
            padded[0], padded[-1] = padded[1], padded[-2]
        for (its_level, *lo), values in boxes.items():
            if its_level == level:
                place = tuple(slice(at, at + n) for at, n in zip(lo[::-1], values.shape, strict=True))
                np.testing.assert_array_equal(values, padded[place], err_msg=str((level, lo)))


def gathered(mesh, field):
    got = mesh.gather(field)
    return {(it.level, *it.lo): got.patch(n) for n, it in enumerate(got.patches)}


def start(start_cluster, folder, command):
    cluster = start_cluster(nodes=1, command=["env", "-C", folder, *command], settings={"allow_pause": True})
    return cluster, cluster.connect(timeout=60)


def advance(client, steps):
    """The paused run takes so many steps."""
    target = client.advance(steps).wait().step + steps
    wait_until(lambda: client["inputs"].values().step == target, what=f"step {target}")
    return target


def pause_at_multiple(client, steps):
    """What follows then doesn't depend on how soon the client connected."""
    advance(client, steps - client.pause().wait().step % steps)


def finish(cluster, client):
    """Returns the last step."""
    client["amr"].stop().wait()
    client.proceed()
    cluster.wait_simulation()
    return client["inputs"].values().step


def test_an_amrcore_solver_is_steered_across_regrids_and_resumed(programs, start_cluster, tmp_path):
    cluster, client = start(start_cluster, tmp_path, [*programs.dye, "plot_int=1", "cfl=1e-6"])
    replies = {}
    with client:
        mesh = client["amr"]
        pause_at_multiple(client, 3)  # The dye has hardly moved yet, and regrids come every 3 steps.
        client["inputs"].set(cfl=0.5).wait()
        for _ in range(6):
            step = advance(client, 4)
            views = mesh.window("dye", shape=(128, 128)).value, mesh.max("dye").value, mesh.sum("dye").value
            replies[step] = gathered(mesh, "dye"), gathered(mesh, "u"), *views

        assert "give a smaller region" in mesh.refine(region=(0, 0, 1, 1)).wait().error
        assert mesh.refine(region=(0.05, 0.1, 0.1, 0.15), steps=14).wait().status == "applied"
        advance(client, 7)
        assert mesh.probe("dye", at=(0.07, 0.12)).level == 2
        peak = mesh.max("dye").position
        written = mesh.add("dye", 0.25, region=(max(peak[0] - 0.11, 0), 0.2, min(peak[0] + 0.013, 1), 1)).wait()
        assert mesh.checkpoint().wait().step == written.step

        advance(client, 2)
        mesh.add("dye", 0.125, region=(0.4, 0.4, 0.6, 0.6)).wait()
        client["inputs"].set(threshold=0.3).wait()
        mesh.refine(region=(0.8, 0.2, 0.9, 0.3), level=1).wait()
        advance(client, 14)
        last = finish(cluster, client)
        assert_same(gathered(mesh, "dye"), ended := read(tmp_path / f"plt{last:05}", "Cell"))

    for step, (dye, u, window, top, total) in replies.items():
        plot = tmp_path / f"plt{step:05}"
        assert_same(dye, read(plot, "Cell"))
        assert_same(u, inside(read(plot, "u", ghosts=2), 2))
        whole = painted(dye, 0, (32, 32))
        for level in (1, 2):
            fine = painted(dye, level, (32 << level,) * 2)
            whole = np.where(np.isnan(fine), whole.repeat(2, 0).repeat(2, 1), fine)
        assert np.array_equal(window, whole) and top == whole.max() and total == pytest.approx(whole.mean(), rel=1e-12)
    assert len({frozenset(it[0]) for it in replies.values()}) > 3

    saved = read(tmp_path / f"chk{written.step:05}", "dye", ghosts=1)
    levels = [painted(inside(saved, 1), level, (32 << level,) * 2) for level in range(3)]
    assert np.nanmax(levels[2]) > replies[max(replies)][3] + 0.1
    assert_averaged(*levels[:2]), assert_averaged(*levels[1:]), assert_ghosts_filled(saved, levels)

    # The step after the `set` already uses it. The fastest face has 1.6, and level 0 has 32 cells.
    times = [float((tmp_path / f"plt{min(replies) - n:05}/Header").read_text().split("\n")[4]) for n in (4, 3)]
    assert times[1] - times[0] == pytest.approx(0.5 / 32 / 1.6, rel=0.02)

    # The checkpoint has cfl and the first refinement. The later commands are applied again from the log.
    shutil.rmtree(tmp_path / f"plt{last:05}")
    again = "cfl=1e-6", "plot_int=1", f"amr.restart=chk{written.step:05}", f"max_step={last}"
    run(*programs.dye, *again, cwd=tmp_path, **cluster.env())
    assert_same(read(tmp_path / f"plt{last:05}", "Cell"), ended)


def test_an_amr_solver_is_steered_across_regrids_and_resumed(programs, start_cluster, tmp_path):
    dim = programs.levels_dim
    cluster, client = start(start_cluster, tmp_path, [*programs.levels, "amr.check_int=1000000"])
    region = (0.0, 0.52, 0.0)[:dim] + (1.0, 0.71, 0.53)[:dim]
    replies = {}
    with client:
        mesh = client["amr"]
        pause_at_multiple(client, 32)  # The source is then where it started.
        client["inputs"].set(power=3, cooling=False).wait()
        for _ in range(4):
            step = advance(client, 5)
            mesh.add("heat", 2, region=region).wait(), mesh.add("flux", 1, region=region).wait()
            assert mesh.checkpoint().wait().step == step
            replies[step] = [gathered(mesh, name) for name in ("Y_age_", "heat", "flux")]
        at = (0.1,) * dim
        assert mesh.probe("heat", at=at).level == 0
        mesh.refine(region=at + (0.2,) * dim, steps=4).wait()
        advance(client, 3)
        assert mesh.probe("heat", at=at).level == 1
        mesh.add("heat", 1).wait()
        advance(client, 10)
        assert mesh.probe("heat", at=at).level == 0
        last = finish(cluster, client)
        assert client["inputs"].values().value == {"power": 3, "laps": (last - 1) // 32, "cooling": False}

    for step, (age, heat, flux) in replies.items():
        saved = tmp_path / f"chk{step:05}"
        assert_same(age, inside(read(saved, "SD_0_New_MF", 0, ghosts=1), 1))
        assert_same(heat, inside(with_ghosts := read(saved, "SD_0_New_MF", 1, ghosts=1), 1))
        assert_same(flux, read(saved, "SD_1_New_MF"))
        levels = [painted(heat, level, (cells,) * dim) for level, cells in enumerate((16, 64))]
        assert_averaged(*levels), assert_ghosts_filled(with_ghosts, levels, walls=True)
        coarse, fine = (painted(flux, level, (n + 1, *[n] * (dim - 1))) for level, n in enumerate((16, 64)))
        assert_averaged(coarse, fine[::4])
    assert len({frozenset(it[0]) for it in replies.values()}) > 2

    ended = read(tmp_path / f"chk{last:05}", "SD_0_New_MF", 1, ghosts=1)
    shutil.rmtree(tmp_path / f"chk{last:05}")
    run(*programs.levels, f"amr.restart=chk{min(replies):05}", f"max_step={last}", cwd=tmp_path, **cluster.env())
    assert_same(inside(read(tmp_path / f"chk{last:05}", "SD_0_New_MF", 1, ghosts=1), 1), inside(ended, 1))


def attempt(command, folder, **env):
    return subprocess.run(command, cwd=folder, env=os.environ | env, capture_output=True, text=True)


def test_the_checking_mode_finds_no_breach(programs, tmp_path):
    for program in (programs.dye, programs.levels):
        done = attempt([*program, "max_step=12"], tmp_path, LIVESTEER_CHECK="1")
        assert done.returncode == 0 and "found no breach in 12 steps" in done.stderr, done.stderr


def test_an_rz_mesh_is_refused_at_the_start_but_runs_unsteered(programs, tmp_path):
    command = [*programs.dye, "geometry.coord_sys=1", "max_step=1"]
    done = attempt(command, tmp_path, LIVESTEER_CHECK="1")
    assert done.returncode and "cylindrical (RZ)" in done.stderr and not list(tmp_path.glob("plt*"))
    run(*command, cwd=tmp_path)
    assert (tmp_path / "plt00001").exists()


def test_a_restart_takes_edited_inputs_and_refuses_a_damaged_file(programs, tmp_path):
    def time_at_4(*inputs):
        run(*programs.dye, "amr.restart=chk00002", "max_step=4", *inputs, cwd=tmp_path)
        return float((tmp_path / "chk00004/Header").read_text().split()[2])

    run(*programs.dye, "max_step=2", cwd=tmp_path)
    unedited = time_at_4()
    assert time_at_4("cfl=0.1") < unedited
    ours = tmp_path / "chk00002/Livesteer"
    ours.write_bytes(ours.read_bytes()[:-1])
    done = attempt([*programs.dye, "amr.restart=chk00002", "max_step=4"], tmp_path)
    assert done.returncode and "chk00002/Livesteer is damaged" in done.stderr
    ours.unlink()  # as in a checkpoint from before the solver had the adaptor
    assert time_at_4() == unedited


def held(programs, start_cluster, folder, *inputs):
    """The solver `habits`, which runs until it is stopped."""
    (folder / "hold").touch()
    return start(start_cluster, folder, [*programs.habits, *inputs])


def traced(folder):
    """The last step's time, sums of heat and place, power and ceiling."""
    return list(map(float.fromhex, (folder / "trace").read_text().splitlines()[-1].split()))


def test_after_write_sees_parameters_and_its_assignments_last_through_a_resume(programs, start_cluster, tmp_path):
    cluster, client = held(programs, start_cluster, tmp_path)
    with client:
        client["inputs"].set(**{"heat ceiling": 7}).wait()
        group = [("inputs", "set", {"power": 6}), ("amr", "add", {"field": "heat", "value": 1})]
        assert client.command_all(group).wait().status == "applied"
        assert client["inputs"].values().value["power"] == 3
        saved = client["amr"].checkpoint().wait().step
        assert "positive amr.regrid_int" in client["amr"].refine(region=(0, 0, 0.1, 0.1)).wait().error
        client["amr"].stop().wait()
        cluster.wait_simulation()
    (tmp_path / "hold").unlink()
    ended = traced(tmp_path)
    steps = len((tmp_path / "trace").read_text().splitlines())
    run(*programs.habits, f"amr.restart=chk{saved:05}", f"steps={steps}", cwd=tmp_path, **cluster.env())
    assert traced(tmp_path) == ended and ended[3:] == [3, 7]


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_checkpoint_has_what_was_assigned_just_before_it_from_when_it_has_its_name(programs, tmp_path, is_killed):
    command = [*programs.habits, "amr.check_file=saves/chk", "steps=5"]
    assert bool(attempt([*command, "save_at=3", f"die={is_killed:d}"], tmp_path).returncode) == is_killed
    run(*command, "amr.restart=saves/chk00003/", cwd=tmp_path)
    assert traced(tmp_path)[3] == 0.25
    assert is_killed or [it.name for it in (tmp_path / "saves").iterdir()] == ["chk00003"]


def test_a_checkpoint_in_the_background_is_listed_once_it_is_whole_and_no_step_waits(programs, start_cluster, tmp_path):
    (tmp_path / "stall").touch()
    _, client = held(programs, start_cluster, tmp_path, "amrex.async_out=1", "save_at=3")
    with client:
        try:
            step = client["inputs"].set(power=2).wait().step
            wait_until(lambda: client["inputs"].values().step > step + 20)
            assert not client.checkpoints()
        finally:
            (tmp_path / "stall").unlink()
        (listed,) = wait_until(client.checkpoints)
        assert listed.step == 3 and read(tmp_path / "chk00003", "SD_0_New_MF")


def test_a_domain_that_moves_is_shown_and_written_where_it_is_now(programs, start_cluster, tmp_path):
    cluster, client = held(programs, start_cluster, tmp_path, "move_int=100")
    with client:
        pause_at_multiple(client, 100)
        step = advance(client, 12)  # It moves in the eleventh step of each hundred.
        east = client.objects()["amr"].max("place")
        assert east.position[0] == east.value == 1 + (step // 100 + 0.5) / 16
        region = (east.value - 0.01, 0, east.value + 0.01, 1)
        assert client["amr"].set("heat", -1, region=region).wait().status == "applied"
        assert client["amr"].min("heat").position[0] == east.value
        advance(client, 100)
        assert client.objects()["amr"].add("heat", 5).wait().status == "applied"
        last = finish(cluster, client)
    (tmp_path / "hold").unlink()
    ended = traced(tmp_path)
    run(*programs.habits, "move_int=100", f"steps={last}", cwd=tmp_path, **cluster.env())
    assert traced(tmp_path)[:4] == ended[:4]


def test_a_window_that_moves_at_every_step_is_steered_in_its_own_frame(programs, start_cluster, tmp_path):
    cluster, client = held(programs, start_cluster, tmp_path, "move_int=1", "rides=1")
    with client:
        east = client["amr"].max("place")
        assert (east.position[0], east.value) == (31 / 32, 31 / 32 + east.step / 16)
        assert client["amr"].stop().wait().status == "applied"
        cluster.wait_simulation()


@pytest.mark.parametrize(("log_format", "pieces"), [(6, 0), (7, 1)])
def test_only_a_new_refinement_is_placed_in_the_windows_frame(programs, start_cluster, tmp_path, log_format, pieces):
    inputs = "move_int=1", "rides=1", "amr.regrid_int=1000000", f"log_format={log_format}"
    _, client = held(programs, start_cluster, tmp_path, *inputs)
    with client:
        pause_at_multiple(client, 16)  # The window has now left the first domain.
        assert client["amr"].refine(region=(0, 0, 0.25, 0.25)).wait().pieces == pieces


def test_a_loop_that_goes_past_the_end_that_it_has_declared_is_not_cut_short(programs, tmp_path):
    done = attempt([*programs.habits, "end=0.0625", "steps=20", "save_at=15"], tmp_path, LIVESTEER_CHECK="1")
    assert not done.returncode and "the solver goes on without it" in done.stderr, done.stderr
    assert len((tmp_path / "trace").read_text().splitlines()) == 20
