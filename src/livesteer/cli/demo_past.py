"""The records and tracks with which the demo starts, so that its console has a past to show."""

from __future__ import annotations

from collections.abc import Callable

from livesteer.launch import LocalCluster
from livesteer.model.errors import Overloaded, SteeringError

PACE = ("--pace-ms", "120")  # Its budget then has room for two more tracks of 400 by 600. Unpaced, it carries none.
_GAUGES = {"breach gauge": (4100, 4000), "marsh gauge": (4900, 4300)}
_SHAPE = (120, 180)
_MAP = {"field": "depth", "shape": _SHAPE, "dtype": "float32"}
_MAP_STEPS = 50
_TIMEOUT_S = 10.0


def begin(cluster: LocalCluster, say: Callable[[str], None]) -> None:
    """They are ordinary commands, so the budget may refuse any of them. The cheapest come first."""
    try:
        with cluster.connect(timeout=_TIMEOUT_S) as run:

            def order(send: Callable[..., object], name: str, *args: object, **options: object) -> None:
                try:
                    send(name, *args, **options)
                except Overloaded:
                    say(f"The demo goes without {name!r}, for which the budget has no room.")

            for name, at in _GAUGES.items():
                order(run.record, name, "water", "probe", {"field": "depth", "at": at}, every=5)
            order(run.record, "depth maps", "water", "window", _MAP, every=_MAP_STEPS)
            order(run["water"].track, "flood peak", "depth", how="max", shape=_SHAPE)
            order(run["water"].track, "flood arrival", "depth > 0.05", how="first", shape=_SHAPE)
    except SteeringError as error:
        say(f"The demo lacks some of its records and tracks: {error}")
