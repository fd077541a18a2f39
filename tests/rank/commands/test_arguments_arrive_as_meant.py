"""A command's arguments reach the solver as they were meant, or the command is refused."""

from __future__ import annotations

import contextlib
import json
import time
import urllib.error
import urllib.request

import numpy as np
import pytest

from livesteer import BadRequest
from tests.support import new_key
from tests.support.still_solver import shell, start_file, start_solver

JOB = """
job = steering.parameters("job", label=Param("base"), seed=Param(1), dt=Param(1.0, "s"), **{"wind.drag": Param(1.0)})
"""


@pytest.mark.parametrize(
    "take",
    [
        pytest.param(lambda variable: variable[:], id="masked array"),
        pytest.param(lambda variable: variable, id="netCDF4 variable"),
        pytest.param(lambda variable: [variable[0], variable[1]], id="masked rows"),
    ],
)
def test_a_scatter_never_writes_what_lies_under_a_mask(start_cluster, tmp_path, take):
    netcdf = pytest.importorskip("netCDF4")
    with netcdf.Dataset(tmp_path / "survey.nc", "w") as file:
        dims = [file.createDimension(name, 2) for name in "yx"]
        file.createVariable("bed", "f8", dims)[:] = np.ma.masked_array([[1, 2], [3, 4]], [[0, 1], [0, 0]])
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 2, 2), (2, 2), {"bed": "m"})')
    with cluster.connect(timeout=60) as run, netcdf.Dataset(tmp_path / "survey.nc") as file:
        with contextlib.suppress(BadRequest):
            run["water"].scatter("bed", take(file["bed"])).wait()
        assert run["water"].max("bed").value <= 4


@pytest.mark.parametrize("dtype", ["int32", "int64"])
def test_a_window_scattered_back_leaves_the_cells_that_it_lacks(start_cluster, tmp_path, dtype):
    pytest.importorskip("xarray")
    declarations = f'mesh("land", (0, 0, 8, 8), (8, 8), {{"use": Field(dtype={dtype!r})}})["use"][...] = 5'
    corner = {"type": "Polygon", "coordinates": [[[0, 0], [8, 0], [0, 8], [0, 0]]]}
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        land = run["land"]
        window = land.window("use", region=corner, shape=(8, 8)).to_xarray()
        with contextlib.suppress(BadRequest):
            land.scatter("use", window + 1).wait()
        assert land.probe("use", (7.5, 7.5)).value == 5


@pytest.mark.parametrize("unit", ["s", "ns"])
def test_a_duration_is_not_taken_for_a_count_of_its_own_unit(start_cluster, tmp_path, unit):
    with start_solver(start_cluster, tmp_path, JOB).connect(timeout=60) as run:
        with contextlib.suppress(BadRequest):
            run["job"].set(dt=np.timedelta64(5, "s").astype(f"m8[{unit}]")).wait()
        assert run["job"].values().value["dt"] in (1.0, 5.0)


def test_a_schedules_duration_is_not_taken_for_a_count_of_its_own_unit(start_cluster, tmp_path):
    with start_solver(start_cluster, tmp_path, JOB).connect(timeout=60) as run:
        with contextlib.suppress(BadRequest):
            run.schedule("job", "set", {"dt": 2}, at_time=np.timedelta64(24, "h").astype("m8[ns]")).wait()
        assert [it.command.args["at_time"] for it in run.schedules()] in ([], [86400.0])


@pytest.mark.parametrize(
    ("word", "change"),
    [
        ("seed=9007199254740993", {"seed": 9007199254740993}),
        pytest.param("seed=+9007199254740993", {"seed": 9007199254740993}),
        pytest.param("wind.drag=2.5", {"wind.drag": 2.5}),
    ],
)
def test_the_shell_sets_what_was_typed_or_nothing(start_cluster, tmp_path, word, change):
    cluster = start_solver(start_cluster, tmp_path, JOB)
    with cluster.connect(timeout=60) as run:
        before = run["job"].values().value
        applied = shell(cluster, "command", "job", "set", word).returncode == 0
        if applied:
            run.outcome(1)
        assert run["job"].values().value == before | (change if applied else {})


_SET = {"object": "nest", "command": "set", "args": {"field": "level", "value": 1}}


@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("objects/nest/commands/set", _SET["args"]),
        pytest.param("command_all", [_SET]),
        pytest.param("schedules", _SET | {"at_step": 10**9}),
    ],
)
def test_an_http_command_for_one_incarnation_never_reaches_the_next(start_cluster, tmp_path, route, body):
    cluster = start_file(start_cluster, "moving_nest.py")
    with cluster.connect(timeout=60) as run:
        first = run["nest"].spec.incarnation
        run["job"].move().wait()
        while not any(it.spec.incarnation > first for it in run.objects().values()):
            time.sleep(0.05)
    url, headers = f"{cluster.urls[0]}/api/{route}?incarnation={first}", {"Authorization": f"Bearer {cluster.token}"}
    headers |= new_key()
    with pytest.raises(urllib.error.HTTPError, match="400"):
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=60).close()
