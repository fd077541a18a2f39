"""While an agent is silent, relays are paid for from the account of the commands that they bring."""

from statistics import median

from experiments.relay.share import SECONDS, trial


def test_relays_leave_enough_for_the_commands_themselves():
    waits, added = trial(collective_s=1e-3, cpu_s=4e-4, rate=36)
    assert len(waits) > 36 * SECONDS
    assert median(waits) < 0.3 and max(waits) < 1.0
    assert added < 0.05
