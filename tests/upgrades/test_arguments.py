"""Arguments that the last release took rightly are still taken, unless the changelog gives a step."""

from __future__ import annotations

import re
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import livesteer
from tests.support import ROOT, SOLVERS
from tests.support.deployment import deployment, until

xarray = pytest.importorskip("xarray")


@pytest.fixture(scope="module")
def soil(tmp_path_factory) -> Iterator[Any]:
    with deployment(tmp_path_factory.mktemp("arguments")) as site:
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", sys.executable, SOLVERS / "soil.py")
        until(lambda: "is ready" in site.output("run"), "the run")
        with site.connect() as run:
            yield run["soil"]
        job.terminate()
        job.wait(60)


def applies(send) -> bool:
    try:
        return send().wait().status == "applied"
    except livesteer.BadRequest:
        return False


@pytest.mark.parametrize("attrs", [{}, {"units": "m/s"}])
def test_a_point_may_be_in_its_parameters_own_unit(soil, attrs):
    assert applies(lambda: soil.flow(xarray.DataArray([3.0, 4.0, 0.0], attrs=attrs)))


@pytest.mark.parametrize("attrs", [{}, {"positive": "down"}])
def test_depths_reach_a_mesh_whose_z_is_depth_or_the_changelog_says_how(soil, attrs):
    centres = np.arange(4) + 0.5
    coords = {"z": ("z", centres, attrs), "y": centres, "x": centres}
    values = xarray.DataArray(np.ones((4, 4, 4)), coords, ("z", "y", "x"))
    has_step = re.search(r"\bdepths?\b|positive", (ROOT / "CHANGELOG.md").read_text())
    assert applies(lambda: soil.scatter("heat", values)) or has_step
