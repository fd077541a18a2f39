"""Commands while a record takes the monitors' half of the budget, and most queries are refused."""

from tests.simulator.traffic import Stream, churn, measure
from tests.support.simulator.beside_monitors import beside_a_record
from tests.support.simulator.budget import ACK_S, BUDGET, ONSET_S


def test_a_few_commands_a_second_do_not_wait_behind_refused_queries():
    with beside_a_record() as (world, team, queries):
        commands = Stream(team, churn, 4, burst=2)
        measure(world, ONSET_S)
        stretch = measure(world, 45)
    assert commands.percentile(1) < ACK_S
    assert 0.05 < queries.served < 0.5 and stretch.added < BUDGET


def test_a_storm_costs_the_record_no_step_and_its_own_user_can_forget_that_at_once():
    with beside_a_record() as (world, team, _):
        client = team.clients.pop()
        storm = Stream(team, churn, 60)
        measure(world, 2 * ONSET_S)
        assert measure(world, 20).added < BUDGET and storm.served < 0.5
        assert not client.call(lambda run: run.series("gauge")).gaps
        for _ in range(3):
            client.call(lambda run: run["row"].churn(timeout=50))
        began = world.now
        client.call(lambda run: run.forget("gauge"))
        assert world.now - began < ACK_S
