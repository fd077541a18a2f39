"""Names that were free in release 8e48277, through a real gateway. See journal/upgrade-testing.md."""

from __future__ import annotations

import json
import sys

import pytest

import livesteer
from tests.support import SOLVERS
from tests.support.deployment import deployment, until

CALLS = ["track", "tracked", "record", "flux", "totals", "define", "follow", "tiles"]
FIELDS = ["water depth", "2m_temp", "T.air", "u*", "not", "rho (kg/m3)", "a,b", "a-b", "u`", "`v`", "u`w`"]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with deployment(tmp_path_factory.mktemp("names")) as site:
        solver = sys.executable, SOLVERS / "free_names.py", json.dumps(FIELDS), *CALLS, "max"
        where = ("--dir", site.folder)
        site.start("solver", "livesteer", "run", *where, "--shm-dir", site.shm, "--budget", 1, *solver)
        until(lambda: "running" in site.call("livesteer", "status", *where)[1], "the run to start")
        yield site


@pytest.fixture
def run(site):
    with livesteer.connect(site.folder, timeout=60) as run:
        yield run


@pytest.mark.parametrize("name", CALLS)
def test_a_solvers_command_is_still_the_method_of_its_name(run, name):
    assert getattr(run["mesh"], name)(7).wait().pieces == 7


def test_a_view_that_hid_a_command_still_does(run):
    assert run["mesh"].max("u*").value == 3


@pytest.mark.parametrize("name", ["mesh", "points"])
def test_a_plain_condition_needs_no_backquotes(run, name):
    for field in FIELDS:
        assert run[name].sum(field, where=f"{field} > 0.5 and {field}<=2").value == 3


def test_a_plain_condition_takes_any_number_that_float_does(run):
    for number in ("\uff11.\uff15", "\u0661", "+1", "1.", ".1_5e0_1"):
        assert run["mesh"].sum("u*", where=f"u* > {number}").value == 5


def test_an_order_is_listed_without_its_compiled_form(site, run):
    run.track("mesh", "wet", "`water depth` > 1", how="first", shape=(2, 2)).wait()
    for listing in ("orders", "history"):
        said = site.call("livesteer", listing, "--dir", site.folder, "--timeout", 60)[1]
        assert "field=`water depth` > 1 how=first" in said and "program=" not in said
