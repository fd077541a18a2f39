"""Waits until a gateway has stored what only the nodes hold of a run that is over, so that the roles may be stopped."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

from livesteer.model.errors import SteeringError

PATIENCE_S = 15.0  # for a role that is starting again, or for any other trouble to pass
_POLL_S = 0.1
_ALL = "the last of the tracks and records"


def wait_until_saved(connect: Callable[..., Any], pause: Callable[[], Any] = lambda: time.sleep(_POLL_S)) -> list[str]:
    """Returns a sentence for each thing that is not saved. `pause` may return True to give up."""
    hopeful_at = time.monotonic()
    while True:
        try:
            with connect(timeout=2.0) as run:
                status = run.status()
            state, unsaved = status.state, status.unsaved
            if state == "waiting" and not status.ranks_reachable == status.ranks > 0:
                unsaved = {_ALL: "the gateway has not heard the nodes"}
        except SteeringError as error:
            state, unsaved = "", {_ALL: f"no gateway answers ({error})"}
        if is_at_work := state in ("ended", "dead") and not all(unsaved.values()):
            hopeful_at = time.monotonic()
        is_hopeless = (state == "dead" and not is_at_work) or time.monotonic() > hopeful_at + PATIENCE_S
        if not unsaved or is_hopeless or pause():
            return [f"{what} could not be saved to the last step: {why or 'no time'}" for what, why in unsaved.items()]
