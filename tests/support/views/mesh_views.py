"""The helpers that tests/views/test_mesh_views.py shares with other tests."""

import numpy as np

from livesteer.model.region import Region


def same_samples(result, values, missing):
    np.testing.assert_array_equal(result["value"], values)
    assert ("mask" in result) == missing.any()
    np.testing.assert_array_equal(result.get("mask", False), missing)


def window_points(mesh, region, shape, axis="z", offset=None):
    bounds, dim = Region.parse(region or mesh.spec.domain).bounds, mesh.spec.dim
    low, high = mesh.low.copy(), mesh.high.copy()
    low[: len(bounds) // 2], high[: len(bounds) // 2] = np.reshape(bounds, (2, -1))
    u, v = [index for index in range(dim) if index != "xyz".index(axis)]
    points = np.empty((*shape, dim))
    points[...] = (low + high) / 2 if offset is None else offset
    points[..., u] = low[u] + (np.arange(shape[1]) + 0.5) * ((high[u] - low[u]) / shape[1])
    points[..., v] = low[v] + (np.arange(shape[0])[:, None] + 0.5) * ((high[v] - low[v]) / shape[0])
    return points
