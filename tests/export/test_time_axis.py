"""A saved series has a time axis that CF readers, such as QGIS and xarray, take in its own unit."""

import netCDF4
import numpy as np
import pytest
import xarray

from livesteer.export import netcdf

TIMES, START = [0.0, 1.5, 400.67], "1970-01-01 00:00:00"


def saved(folder, unit):
    array = xarray.DataArray(np.ones((3, 2)), {"time": ("time", TIMES, {"units": unit})}, ["time", "x"], "depth")
    netcdf.save(array, folder / "maps.nc", overwrite=False)
    with netCDF4.Dataset(folder / "maps.nc") as file:
        return file["time"].units, file["time"][:].tolist()


@pytest.mark.parametrize(
    ("unit", "written", "scale", "unit_s"),
    [
        ("s", f"seconds since {START}", 1, 1),
        ("min", f"minutes since {START}", 1, 60),
        ("hr", f"hours since {START}", 1, 3600),
        ("d", f"days since {START}", 1, 86400),
        ("ms", f"seconds since {START}", 1e-3, 1e-3),
        ("d since 2024-03-01", "days since 2024-03-01", 1, 86400),
    ],
)
def test_a_time_axis_has_a_reference_date_and_its_unit_in_full(tmp_path, unit, written, scale, unit_s):
    assert saved(tmp_path, unit) == (written, [it * scale for it in TIMES])
    with xarray.open_dataset(tmp_path / "maps.nc") as file:
        assert (file.time.values[-1] - file.time.values[0]) / np.timedelta64(1, "s") == pytest.approx(400.67 * unit_s)


@pytest.mark.parametrize("unit", ["yr", "Myr", "orbits", "1"])
def test_a_unit_that_gives_no_dates_is_left_so_that_the_file_opens(tmp_path, unit):
    assert saved(tmp_path, unit) == (unit, TIMES)
    with xarray.open_dataset(tmp_path / "maps.nc") as file:
        assert file.time.values.tolist() == TIMES
