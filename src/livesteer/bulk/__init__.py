"""Data that is too large for a message: gathers out of the simulation, and large arrays into it.

A gather first pins one step through the query path, which proves that the nodes who answered hold all of it. The
client then reads numbered chunks from those nodes, many at once, through any gateway. Gateways copy bytes and keep
no state, so another can take over in the middle. A pin is a lease that the client renews while it makes progress.

Bulk data has sockets and threads of its own, so no query or command ever queues behind it.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from livesteer.bulk.gathered import Gathered
    from livesteer.bulk.transfer import Chunk
    from livesteer.bulk.zarr_store import open_gather

__all__ = ["Chunk", "Gathered", "open_gather"]
_HOMES = {"Chunk": "transfer", "Gathered": "gathered", "open_gather": "zarr_store"}


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_HOMES[name]}"), name)
