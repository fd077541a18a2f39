"""A worker runs thousands of tests, so none may leave it descriptors. `select` fails on those over 1,023."""

import gc
import os
from contextlib import suppress
from pathlib import Path

from tests.frames.scene import Scene
from tests.simulator.world import Shape, World
from tests.support import descriptors


def open_under(folder: Path) -> list[str]:
    """The files that this process still has open, once it has tidied up as it does between tests."""
    for _ in range(2):  # Some files belong to what the first collection's finalizers release.
        gc.collect()
    descriptors.close_abandoned()
    paths = []
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(os.readlink(link))
    return [it for it in paths if it.startswith(f"{folder}/")]


def test_a_rank_that_is_never_closed_keeps_its_files_only_while_it_is_in_use(tmp_path):
    scene = Scene(tmp_path)
    assert scene.advance() and open_under(tmp_path)
    del scene
    assert open_under(tmp_path) == []


def test_a_simulated_cluster_that_ends_with_a_query_in_flight_leaves_no_file_open():
    with World(Shape(), 0) as world:
        world.boot()
        world.user("ann").ready().ask()
        world.until(lambda: world.roles["gateway0"].queries._flights.open, "the query has not been sent")  # noqa: F821
    folder = world.folder
    del world
    assert open_under(folder) == []
