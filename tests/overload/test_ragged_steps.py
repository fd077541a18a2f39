"""A large run's steps are long and ragged, and its answers half fill the links."""

from __future__ import annotations

from statistics import median

import pytest

from livesteer.tree.timetable import Timetable
from livesteer.wire import tree
from tests.overload.ragged import GATEWAY_BYTES_PER_S, GATEWAYS, Ragged, percentile
from tests.races.conftest import boot  # noqa: F401


def test_the_slowest_hundredth_waits_two_steps_and_100_ms_at_most(boot):  # noqa: F811
    site = Ragged(boot)
    site.world.run(5)
    began, first = site.world.now, site.world.job.step
    site.world.run(11)
    step_s = 11 / (site.world.job.step - first)
    assert percentile(site.between(began, began + 10), 0.99) < 2 * step_s + 0.1


def test_the_backlog_of_a_frozen_station_costs_no_request(boot):  # noqa: F811
    site = Ragged(boot)
    site.world.run(5)
    began = site.world.now
    site.world.processes["station1"].frozen = True
    site.world.run(8)
    asked = site.between(began, site.world.now)
    assert len(asked) > 2500 and {it.fate for it in asked} <= {"served", "stale"}
    assert percentile(site.between(began + 1, began + 5), 0.6) < 0.6


@pytest.mark.parametrize("seed", [1, 2])
def test_a_frozen_agent_does_not_shrink_the_window_of_those_who_do_not_need_it(boot, seed):  # noqa: F811
    """The queries that wait for it never land, but their other nodes' answers have still crossed the links."""
    site = Ragged(boot, seed=seed)
    site.world.run(5)
    windows = [site.world.roles[f"gateway{it}"].queries.admission.boundary_window for it in range(GATEWAYS)]
    site.world.processes["agent4"].frozen = True
    began, rates = site.world.now, []
    for _ in range(12):
        site.world.run(0.25)
        rates += [it._bytes_per_s for it in windows]
    assert median(rates) > 0.7 * GATEWAY_BYTES_PER_S
    others = [it for it in site.between(began, began + 2) if it.fate != "incomplete"]
    assert len(others) > 400 and percentile(others, 1) < 1


@pytest.mark.parametrize(("late_by", "moves"), [(0, False), (1, True)])
def test_departures_move_earlier_if_every_batch_misses_its_boundary(late_by, moves):
    timetable, waits_s = Timetable(), []
    for ordinal in range(2, 12):
        timetable.note_sent(tree.Batch(1, tree.BOUNDARY, b"", number=ordinal, aim=ordinal))
        span, mark = (ordinal - late_by,) * 2, tree.Mark(tree.BOUNDARY, ordinal, 0.0, 0, ordinal=ordinal)
        departures = timetable.hear(tree.Answers(0, 1, tree.BOUNDARY, span, span, b""), mark, ordinal / 10)
        waits_s += departures.waits_s[:1]
    assert (waits_s[-1] < 0.05) == moves
