"""A gateway's one public port: native links, HTTP, WebSocket and the console, behind researchers' tokens."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from livesteer.front.server import Front

__all__ = ["Front"]


def __getattr__(name: str) -> Any:
    # Imported on first use, so that managing tokens doesn't load the web server.
    if name != "Front":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from livesteer.front.server import Front

    return Front
