from types import SimpleNamespace

import numpy as np

import livesteer
from livesteer.bmi.grids import Grid


def test_a_raster_whose_rows_run_from_the_north_is_shown_where_it_is():
    model = SimpleNamespace(
        get_grid_type=lambda _: "uniform_rectilinear",
        get_grid_rank=lambda _: 2,
        get_grid_shape=lambda *_: np.array([2, 2]),
        get_grid_spacing=lambda *_: np.array([-2, 5]),
        get_grid_origin=lambda *_: np.array([10, 30]),
    )
    mesh, shape = Grid(model, 0).declare(livesteer.attach(), "grid0", "node", fields={"z": livesteer.Field()})
    assert (shape, mesh.topology.coordset.tolist()) == ((4,), [[30, 10], [35, 10], [30, 8], [35, 8]])
