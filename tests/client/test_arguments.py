"""What a client gives a command is written exactly and where it says, or the command is refused."""

from __future__ import annotations

import contextlib
import json
import time
import urllib.error
import urllib.request
from contextlib import suppress

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.client import meanings
from livesteer.model import params
from tests.support import new_key
from tests.support.still_solver import shell, start_file, start_solver

JOB = """
job = steering.parameters(
    "job", label=Param("base"), dt=Param(1.0, "s"), drag=Param(1.0), seeds=Param(np.zeros(2, "u8"), type="array")
)
"""
SEEDS = [2**63 + 1, 2**62 + 1]


@pytest.mark.parametrize("form", [list, lambda it: np.array(it, "u8")])
def test_a_list_of_64_bit_numbers_is_not_rounded(start_cluster, tmp_path, form):
    declarations = JOB + 'mesh("land", (0, 0, 2, 1), (2, 1), {"key": Field(dtype="uint64", writable=True)})'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        with contextlib.suppress(BadRequest):
            run["land"].scatter("key", form([SEEDS])).wait()
        assert run["land"].probe("key", (1.5, 0.5)).value in (0, SEEDS[1])


@pytest.mark.parametrize("seeds", [SEEDS, [2**62 + 3, 2**62 + 1]])
def test_the_gateway_does_not_round_a_list_of_64_bit_numbers(start_cluster, tmp_path, seeds):
    cluster = start_solver(start_cluster, tmp_path, JOB)
    url, headers = f"{cluster.urls[0]}/api/objects/job/commands/set", {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(url, json.dumps({"seeds": seeds}).encode(), headers | new_key())
    with cluster.connect(timeout=60) as run, contextlib.suppress(urllib.error.HTTPError):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()
        run.outcome(1)
        assert run["job"].values().value["seeds"].tolist() == seeds


@pytest.mark.parametrize("name", ["darg", "drag"])
def test_the_shell_refuses_a_misspelt_parameter(start_cluster, tmp_path, name):
    """`set NAME VALUE` is how parameters are set. With a wrong NAME, both words go to the first two parameters."""
    cluster = start_solver(start_cluster, tmp_path, JOB)
    shell(cluster, "command", "job", "set", name, 300)
    with cluster.connect(timeout=60) as run:
        values = run["job"].values().value
    assert (values["label"], values["dt"]) == ("base", 1.0)


@pytest.mark.parametrize("unit", ["km", "m"])
def test_a_box_in_another_unit_is_not_taken_for_metres(start_cluster, tmp_path, unit):
    unyt = pytest.importorskip("unyt")
    declarations = 'mesh("water", (0, 0, 8000, 8000), (8, 8), {"h": "m"}, unit="m")["h"][...] = 1'
    half = unyt.unyt_array([0.0, 0.0, 4000.0, 8000.0], "m").to(unit)
    cluster = start_solver(start_cluster, tmp_path, declarations)
    with cluster.connect(timeout=60) as run, contextlib.suppress(BadRequest):
        assert run["water"].sum("h", region=half).value == 4000 * 8000


@pytest.mark.parametrize("unit", ["km", "m"])
def test_a_point_in_another_unit_is_not_taken_for_metres(start_cluster, tmp_path, unit):
    unyt = pytest.importorskip("unyt")
    declarations = 'mesh("water", (0, 0, 8000, 8000), (8, 8), {"h": "m"}, unit="m")["h"][0, 4, 4] = 7'
    cluster = start_solver(start_cluster, tmp_path, declarations)
    with cluster.connect(timeout=60) as run, contextlib.suppress(BadRequest):
        assert run["water"].probe("h", unyt.unyt_array([4500.0, 4500.0], "m").to(unit)).value == 7


@pytest.mark.parametrize("names", [(None, None), ("y", "x")])
def test_a_table_labelled_with_positions_is_written_there_or_refused(start_cluster, tmp_path, names):
    """A north-up survey of one corner, as `read_csv(index_col=0)` or the constructor leaves it."""
    pandas = pytest.importorskip("pandas")
    survey = pandas.DataFrame([[1.0, 2.0], [3.0, 4.0]], index=[1.5, 0.5], columns=[0.5, 1.5])
    survey = survey.rename_axis(index=names[0], columns=names[1])
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 8, 8), (8, 8), {"bed": "m"})')
    with cluster.connect(timeout=60) as run, contextlib.suppress(BadRequest):
        run["water"].scatter("bed", survey).wait()
        assert [run["water"].probe("bed", at).value for at in ((0.5, 0.5), (7.5, 7.5))] == [3, 0]


@pytest.mark.parametrize("cells", [100, 127])
def test_a_scatter_from_the_cells_corners_takes_each_column_once(start_cluster, tmp_path, cells):
    """Each centre is on the edge between two of the array's columns. With 128 columns, nothing is rounded."""
    xarray = pytest.importorskip("xarray")
    x = np.arange(cells + 1.0)
    corners = xarray.DataArray([x, x], {"y": [0, 1], "x": x}, ("y", "x"))
    declarations = f'mesh("water", (0, 0, {cells}, 1), ({cells}, 1), {{"bed": "m"}})'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        run["water"].scatter("bed", corners).wait()
        assert set(np.diff(run["water"].gather("bed").value.ravel())) == {1}


@pytest.mark.parametrize("fill", [None, -9999.0])
def test_a_scatter_never_writes_the_gaps_of_a_netcdf_file(start_cluster, tmp_path, fill):
    """With no `_FillValue`, NetCDF marks gaps by its default, as ncdump, netCDF4 and GDAL know. xarray leaves those."""
    netcdf, xarray = pytest.importorskip("netCDF4"), pytest.importorskip("xarray")
    with netcdf.Dataset(tmp_path / "survey.nc", "w") as file:
        dims = [file.createDimension(name, 2) for name in "yx"]
        bed = file.createVariable("bed", "f4", dims, fill_value=fill)
        bed[:] = np.ma.masked_array([[1, 2], [3, 4]], [[0, 1], [0, 0]])
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 2, 2), (2, 2), {"bed": "m"})')
    with cluster.connect(timeout=60) as run, xarray.open_dataset(tmp_path / "survey.nc") as survey:
        with contextlib.suppress(BadRequest):
            run["water"].scatter("bed", survey["bed"]).wait()
        assert run["water"].max("bed").value <= 4


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5, "add_offset": 1.0}])
def test_the_default_fill_of_whole_numbers_is_a_gap_too(tmp_path, packing):
    netcdf, xarray = pytest.importorskip("netCDF4"), pytest.importorskip("xarray")
    with netcdf.Dataset(tmp_path / "survey.nc", "w") as file:
        bed = file.createVariable("bed", "i2", [file.createDimension("x", 3)])
        bed.setncatts(packing)
        bed[:2] = [1, 2]
    with xarray.open_dataset(tmp_path / "survey.nc") as survey:
        meanings.check("values", survey["bed"][:2], "")
        with pytest.raises(BadRequest, match="1 gaps"):
            meanings.check("values", survey["bed"], "")


def test_a_list_that_no_type_holds_is_refused():
    for mixed in ([2**63 + 1, -1], [2**62 + 1, 0.5]):
        with pytest.raises(BadRequest, match="would be rounded"):
            params.unrounded("values", mixed, np.array(mixed))
    assert params.unrounded("values", [10**18, 0.5], np.array([10**18, 0.5])).tolist() == [1e18, 0.5]


# A command's arguments reach the solver as they were meant, or the command is refused.


DOTTED_JOB = """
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
    field = f"Field(dtype={dtype!r}, writable=True)"
    declarations = f'mesh("land", (0, 0, 8, 8), (8, 8), {{"use": {field}}})["use"][...] = 5'
    corner = {"type": "Polygon", "coordinates": [[[0, 0], [8, 0], [0, 8], [0, 0]]]}
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        land = run["land"]
        window = land.window("use", region=corner, shape=(8, 8)).to_xarray()
        with contextlib.suppress(BadRequest):
            land.scatter("use", window + 1).wait()
        assert land.probe("use", (7.5, 7.5)).value == 5


@pytest.mark.parametrize("unit", ["s", "ns"])
def test_a_duration_is_not_taken_for_a_count_of_its_own_unit(start_cluster, tmp_path, unit):
    with start_solver(start_cluster, tmp_path, DOTTED_JOB).connect(timeout=60) as run:
        with contextlib.suppress(BadRequest):
            run["job"].set(dt=np.timedelta64(5, "s").astype(f"m8[{unit}]")).wait()
        assert run["job"].values().value["dt"] in (1.0, 5.0)


def test_a_schedules_duration_is_not_taken_for_a_count_of_its_own_unit(start_cluster, tmp_path):
    with start_solver(start_cluster, tmp_path, DOTTED_JOB).connect(timeout=60) as run:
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
    cluster = start_solver(start_cluster, tmp_path, DOTTED_JOB)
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


# Labels on a command's arguments are honoured, or the command is refused.


@pytest.mark.parametrize("name", [None, "id"])
def test_a_series_gives_each_id_its_own_value(start_cluster, tmp_path, name):
    pandas = pytest.importorskip("pandas")
    pytest.importorskip("xarray")
    declarations = """
        gauges = steering.points("gauges", domain=(0, 0, 4, 4), fields={"level": Field("m", writable=True)})
        gauges.set_rows(ids=np.array([101, 102]), positions=np.array([[1.0, 1.0], [2.0, 2.0]]))
        gauges["level"] = lambda array=np.zeros(2): array
    """
    levels = pandas.Series({102: 2.0, 101: 1.0}).rename_axis(name)
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        with suppress(BadRequest):
            run["gauges"].scatter("level", levels, ids=[101, 102]).wait()
        assert run["gauges"].gather("level").to_xarray()["level"].sel(id=101) in (0, 1)


@pytest.mark.parametrize("form", ["rows", "whole"])
def test_rows_in_centimetres_are_not_taken_for_metres(start_cluster, tmp_path, form):
    depths = pytest.importorskip("xarray").DataArray(np.full((2, 2), 50.0), attrs={"units": "cm"})
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 2, 2), (2, 2), {"depth": "m"})')
    with cluster.connect(timeout=60) as run:
        with suppress(BadRequest):
            run["water"].scatter("depth", list(depths) if form == "rows" else depths).wait()
        assert run["water"].max("depth").value < 1


@pytest.mark.parametrize("form", ["field and value", "name"])
def test_a_parameter_in_hours_is_not_taken_for_seconds(start_cluster, tmp_path, form):
    hours = pytest.importorskip("xarray").DataArray(2.0, attrs={"units": "h"})
    cluster = start_solver(start_cluster, tmp_path, 'steering.parameters("job", dt=Param(1.0, "s"))')
    with cluster.connect(timeout=60) as run:
        with suppress(BadRequest):
            run["job"].set(**({"dt": hours} if form == "name" else {"field": "dt", "value": hours})).wait()
        assert run["job"].values().value["dt"] in (1, 7200)
