"""Commands whose senders say that they have seen a step of which this gateway has not heard.

A command applies after the step that its sender has seen, and all later commands wait for it. So only a step that the
nodes have reported is ever logged. The claim may be true, since another gateway can be ahead of this one. It is refused
for good only once every node has had its say.
"""

from __future__ import annotations

import asyncio

from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.model.errors import Unavailable
from livesteer.tree import details
from livesteer.wire import api

_HEARING_S = 1.0  # Agents have this long to report a step that some gateway has shown.
_POLL_S = 0.01


def is_unheard(run_state: RunState, seen: api.Seen) -> bool:
    """A step of an attempt that is over needs no hearing, since no more news of it will come."""
    return seen.step > run_state.reached and seen.attempt >= run_state.attempt


async def hear_out(run_state: RunState, tallies: Tallies, seen: api.Seen) -> None:
    """Return once the claim is known to be true or false. Raises Unavailable if this gateway can't tell."""
    for _ in range(round(_HEARING_S / _POLL_S)):
        await asyncio.sleep(_POLL_S)
        if not is_unheard(run_state, seen):
            return
    # Links keep their order, so the answers come after any report that is still on its way.
    _, answered = await tallies.ask_nodes(run_state.attempt, details.PATH, {}, _HEARING_S)
    if is_unheard(run_state, seen) and not (run_state.is_whole and answered == run_state.everyone):
        raise Unavailable(
            f"the command follows step {seen.step} of attempt {seen.attempt}, and this gateway has not heard that the "
            "run has got so far; send it again under the same name"
        )
