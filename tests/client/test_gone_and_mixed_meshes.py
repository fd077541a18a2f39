"""Searches and stored maps that don't fit one live mesh."""

import pytest

import livesteer
from tests.support import wait_until
from tests.support.still_solver import start_solver

DECLARATIONS = """
town = mesh("town", (500000, 5000000, 500200, 5000100), (20, 10), {"z": "m"}, crs="EPSG:32631")
sea = mesh("sea", (2, 44, 4, 46), (20, 10), {"z": "m"}, crs="EPSG:4326")
job = steering.parameters("job", deletes=Param(False))

def advance(step, effects):
    global town
    if job["deletes"] and town:
        town = steering.delete("town")
"""


def box(x0, y0, x1, y1):
    return {"type": "Polygon", "coordinates": [[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]]}


@pytest.fixture
def cluster(start_cluster, tmp_path):
    return start_solver(start_cluster, tmp_path, DECLARATIONS, budget=0.05)


def connected(cluster):
    return livesteer.connect(cluster.folder / "connection.json", timeout=60)


def test_a_search_by_place_finds_the_writes_to_meshes_in_each_system(cluster):
    near, far = box(2.9, 45, 3.1, 45.3), box(3.6, 44.1, 3.9, 44.5)
    with connected(cluster) as run:
        wait_until(lambda: "job" in run.objects())
        written = [("town", near), ("sea", far), ("sea", near), ("town", near)]
        indices = [run[name].set("z", 1, region=it).wait().index for name, it in written]
        assert [it.index for it in run.history(region=near)] == [indices[0], *indices[2:]]
        assert [it.index for it in run.history(region=near, limit=2)] == indices[2:]
        assert [it.index for it in run.history(region=near, limit=2, after=0)] == [indices[0], indices[2]]
        assert [it.index for it in run.history(region=far)] == [indices[1]]


def test_a_new_client_reads_the_stored_map_of_a_deleted_mesh(cluster):
    with connected(cluster) as run:
        wait_until(lambda: "job" in run.objects())
        run["town"].set("z", 7.5).wait()
        run["town"].track("peak", "z", how="max", shape=(2, 4)).wait()
        run.record("map", "town", "window", {"field": "z", "shape": (2, 4)}).wait()
        wait_until(lambda: len(run.series("map").steps))
        run.forget("peak").wait()
        run["job"].set(deletes=True).wait()
        wait_until(lambda: "town" not in run.objects())
    with connected(cluster) as run:
        assert run.kept("town", "peak").max().value == run.kept("town", "map").max().value == 7.5
        with pytest.raises(livesteer.BadRequest, match="not of 'twon'"):
            run.kept("twon", "peak")
