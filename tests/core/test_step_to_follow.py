"""Which step a command that is logged after a resume must follow."""

from types import SimpleNamespace

import pytest

from livesteer.gateway.run_state import RunState
from livesteer.wire.api import Seen


@pytest.mark.parametrize(("gateways", "age_s", "step"), [(1, 1000, 400), (1, 0, 30), (3, 1000, 30)])
async def test_only_a_gateway_that_began_the_attempt_holds_an_older_command_for_the_last_ones(gateways, age_s, step):
    children = SimpleNamespace(catalogue=SimpleNamespace(step=30))
    run_state = RunState(children, SimpleNamespace(stations=[], gateways=[None] * gateways))
    for attempt in (1, 2):
        run_state.note_attempt(attempt)
    assert run_state.step_to_follow(Seen(1, 400), age_s) == step
