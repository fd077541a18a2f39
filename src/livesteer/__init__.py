"""Look inside and adjust a parallel simulation while it runs.

Names are imported on first use, so a simulation never pays for the client, nor a client for the ranks' side.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from livesteer.model.errors import (
    BadRequest,
    Conflict,
    Incomplete,
    Overloaded,
    Resumed,
    SteeringError,
    Unauthorized,
    Unavailable,
    UsageError,
)

if TYPE_CHECKING:
    from livesteer import aio
    from livesteer.client import connect
    from livesteer.ended import open as open
    from livesteer.launch.what_if import WhatIf
    from livesteer.model.region import Point, Region
    from livesteer.model.spec import Field, Param
    from livesteer.model.view import View
    from livesteer.rank.attaching import attach
    from livesteer.rank.objects.objects import Mesh, Points
    from livesteer.rank.objects.parameters import Parameters
    from livesteer.rank.steering import Steering

_HOMES = {
    "connect": "client",
    "open": "ended",  # It is not in `__all__`, where it would hide the built-in.
    "WhatIf": "launch.what_if",
    "Point": "model.region",
    "Region": "model.region",
    "Field": "model.spec",
    "Param": "model.spec",
    "View": "model.view",
    "Mesh": "rank.objects.objects",
    "Parameters": "rank.objects.parameters",
    "Points": "rank.objects.objects",
    "Unstructured": "rank.objects.unstructured",
    "Steering": "rank.steering",
    "attach": "rank.attaching",
}

__all__ = [
    "BadRequest",
    "Conflict",
    "Field",
    "Incomplete",
    "Mesh",
    "Overloaded",
    "Param",
    "Parameters",
    "Point",
    "Points",
    "Region",
    "Resumed",
    "Steering",
    "SteeringError",
    "Unauthorized",
    "Unavailable",
    "Unstructured",
    "UsageError",
    "View",
    "WhatIf",
    "aio",
    "attach",
    "connect",
]


def __getattr__(name: str) -> Any:
    if name == "aio":
        return import_module("livesteer.aio")
    if name not in _HOMES:
        raise AttributeError(f"module 'livesteer' has no attribute {name!r}")
    if _HOMES[name].startswith(("rank.", "ended")):
        import_module("livesteer.model.extras").require_full_install()
    return getattr(import_module(f"livesteer.{_HOMES[name]}"), name)
