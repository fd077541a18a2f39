"""The map of an unstructured mesh, and of a stretched and staggered one."""

import re
import sys

import pytest

from tests.console.support import Console
from tests.support import ROOT, wait_until


def test_faces_of_a_stretched_mesh_are_drawn_where_they_are(start_cluster, page):
    cluster = start_cluster(
        nodes=2, ranks=2, mpi=True, command=[sys.executable, str(ROOT / "tests/views/grids/sound.py")]
    )
    with cluster.connect(timeout=60) as run:
        run["sound"].set("drag", 42, region=(3, 0, 3.5, 6)).wait()
    console = Console(page, (10, 6)).open(cluster)
    page.select_option("#object", "sound")
    page.select_option("#field", "drag")
    for x, shown in ((1.8, "drag = 0"), (2.2, "drag = 42"), (4.7, "drag = 0"), (4.3, "drag = 42"), (9, "no value")):
        console.hover((x, 2))
        console.shows("#readout", shown)


def test_triangles_are_drawn_probed_and_written_and_an_island_is_not_missing(start_cluster, page, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=":")
    command = [sys.executable, str(ROOT / "tests/views/cells/bay.py")]
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=command)
    console = Console(page, (8, 8)).open(cluster)
    page.select_option("#object", "bed")
    page.select_option("#field", "heat")
    console.hover((1.5, 6.5))
    readout = wait_until(lambda: "heat = " in (text := page.inner_text("#readout")) and text)
    x, y, heat = map(float, re.findall(r"\b(?:x|y|heat =) ([\d.]+)", readout))  # It may also name a patch or a point.
    assert (x, y) == pytest.approx((1.5, 6.5), abs=0.05) and heat == pytest.approx(3 + 2 * x - y / 2, abs=1e-4)
    assert console.colours((1, 7)) != console.colours((7, 1)) != console.colours((4, 4))
    console.hover((4, 4))
    console.shows("#readout", "no cell here")
    with cluster.connect(timeout=60) as run:
        run["bed"].track("hottest", "heat", shape=(8, 8)).wait()
    page.select_option("#field", "track/hottest")
    console.hover((1.2, 6.8))
    console.shows("#readout", re.compile(r"x 1.5\D+6.5\D+greatest heat = 2.75 K"))
    page.select_option("#field", "heat")
    console.drawn()

    console.click((1.5, 6.5))
    console.form("bed", "set", value=42)
    page.select_option("[name=field]", "heat")
    console.press("Box")
    console.drag((0.5, 5.5), (2.5, 7.5))
    console.send("4 pieces")
    console.shows("figure output", "42 K")

    cluster.hold(cluster.names("agent")[1])
    console.hover((7, 1))
    console.shows("#readout", "missing")
    console.hover((1.5, 6.5))
    console.shows("#readout", "heat = 42 K")
