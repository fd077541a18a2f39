"""Abacus's model excuses a rejection for the budget only where the budget can give one."""

from faults.abacus.model import Model

ADD = {"key": "dial", "name": "add", "args": {"value": 1}, "parts": []}
SCHEDULE = {"key": "", "name": "schedule", "args": {"at_step": 5}, "parts": [ADD]}


def fates(commands, over_budget):
    """The entries' statuses, and the dial once the schedules are due."""
    model = Model(commands, (), over_budget)
    model.reach(1, len(commands))
    return [status for status, _ in model.entries.values()], model.reach(5, len(commands))["dial"][0]


def test_a_schedule_that_is_rejected_for_the_budget_never_acts():
    assert fates([SCHEDULE] * 3, [2]) == (["applied", "rejected", "applied"], 2)


def test_the_budget_excuses_neither_a_lone_schedule_nor_a_plain_command():
    assert fates([SCHEDULE], [1]) == (["applied"], 1)
    assert fates([SCHEDULE, ADD], [2]) == (["applied", "applied"], 2)
