"""A levee's form says what it would do, whatever was chosen before it or in between."""

from __future__ import annotations

import pytest
from playwright.sync_api import expect

from tests.console.support import SALTMARSH, Console

CREST = (7000, 2000), (9000, 2000)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)


def test_the_height_has_the_beds_unit(cluster, page):
    console, unit = Console(page).open(cluster), page.locator("#arguments [name=value] + span")
    console.form("water", "set", field="inflow")
    expect(unit).to_have_text("mm/h")
    console.draw("Levee", *CREST)
    assert (page.input_value("#arguments [name=field]"), unit.inner_text()) == ("bed", "m")


def test_the_line_comes_back_with_its_field_its_height_and_how(cluster, page):
    console = Console(page).open(cluster)
    console.draw("Levee", *CREST)
    console.fill(value=40)
    console.form("water", "add")
    assert page.input_value("#arguments [name=field]") == "bed"
    console.form("water", "views/line", field="level")
    console.form("water", "write")
    assert page.inner_text("#arguments [name=value] + span") == "m"
    console.send("#1 applied")
    with cluster.connect() as run:
        args = run.history()[0].command.args
    assert (args["field"], args["how"], args["value"], args["region"]["type"]) == ("bed", "max", 40, "LineString")
