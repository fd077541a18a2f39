"""Clients send the arguments that they were given, and don't call a group that changed the run one that did nothing."""

from __future__ import annotations

import pytest

import livesteer
from tests.support.client.sending import Quantity, page, run, site  # noqa: F401
from tests.support.deployment import until

# ruff: noqa: F811


@pytest.mark.parametrize("reused", [True, False])
def test_a_subscription_keeps_the_region_that_it_was_given(run, reused):
    box, subscriptions = [0, 0, 1, 8], []
    for column in (1, 3, 5):
        box[0], box[2] = column, column + 1
        subscriptions.append(run["sea"].subscribe("max", "column", region=box if reused else list(box)))
    assert [next(it).value for it in subscriptions] == [1, 3, 5]


@pytest.mark.parametrize(
    "given",
    [("inflow", "meter ** 3 / second"), ("wind", "meter / second")],
)
def test_a_pint_quantity_in_the_right_unit_is_taken(run, given):
    pytest.importorskip("cf_units")
    name, units = given
    try:
        fate = run["breach"].set(**{name: Quantity(5.0, units)}).wait().status
    except livesteer.BadRequest as error:
        fate = str(error)
    assert fate == "applied"


@pytest.mark.parametrize("command", ["two_lines", "one_line"])
def test_the_console_sends_an_untouched_default_as_it_is(run, page, command):
    page.select_option("#target", "breach")
    page.select_option("#action", f"commands/{command}")
    page.click("#send")
    page.locator("#fate", has_text="applied").wait_for()
    assert run.history(limit=1)[0].command.args["deck"] == run["breach"].spec.commands[command].params["deck"].default


@pytest.mark.parametrize(
    "region",
    [(0.1, 0.1, 0.2, 0.2), (0, 0, 1, 1)],
)
def test_the_console_does_not_say_that_a_group_which_wrote_touched_nothing(run, page, region):
    add = {"field": "level", "value": 1}
    before = run["sea"].min("level").value
    ticket = run.command_all([("sea", "add", add), ("sea", "add", add | {"region": region})])
    ticket.wait()
    until(lambda: run["sea"].min("level").value == before + 1, "the group's first write")
    row = page.locator(f"#history li[title^='#{ticket.index},']", has_text="at step")
    assert "touched nothing" not in row.inner_text()
