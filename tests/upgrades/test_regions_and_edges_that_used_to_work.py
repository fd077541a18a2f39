"""Regions and positions that release 8e7a9b2 read as they were meant."""

from __future__ import annotations

import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_solver

BAY = {"type": "Polygon", "coordinates": [[[-2.95, 51.05], [-2.9, 51.05], [-2.9, 51.1], [-2.95, 51.1], [-2.95, 51.05]]]}


@pytest.mark.parametrize(
    "system",
    [
        "EPSG:4277",
        "EPSG:4326",
        "+proj=longlat +ellps=airy",
        "+proj=longlat +ellps=WGS84",
    ],
)
def test_a_region_that_the_solver_declares_can_be_named(start_cluster, tmp_path, system):
    """The console draws polygons in the same form: GeoJSON in the model's coordinates, with no crs."""
    declarations = f"""
        regions = {{"bay": {BAY!r}}}
        mesh("water", (-3, 51, -2.8, 51.2), (200, 200), {{"h": "m"}}, crs={system!r}, regions=regions)["h"][...] = 1
    """
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        try:
            cells = run["water"].sum("h", region="bay").plain
        except BadRequest as error:
            raise AssertionError(f"the region is refused: {error}") from None
        assert cells == 50**2


@pytest.mark.parametrize("cells", [100, 10])
def test_a_probe_at_a_round_position_reads_the_cell_that_starts_there(start_cluster, tmp_path, cells):
    declarations = f'mesh("water", (0, 0, 10, 10), ({cells}, 1), {{"h": "m"}})["h"][...] = np.arange({cells})'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        edges = [cell * 10 / cells for cell in range(cells)]
        assert [x for cell, x in enumerate(edges) if run["water"].probe("h", (x, 5)).value != cell] == []
