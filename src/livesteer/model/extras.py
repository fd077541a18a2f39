"""What an install may lack: libraries that only some features need, and in the light client the kernels too."""

from importlib import import_module
from typing import Any

from livesteer import _native
from livesteer.model.errors import UsageError

# The light client (packages/client) has no kernels, uvloop or cryptography, and may not be on Linux. It uses asyncio's
# own loop and plain TLS, and has the gateway unpack its windows. See journal/light-client.md.
IS_LIGHT = str(_native.__file__).endswith(".py")


def require_full_install() -> None:
    """Raises ImportError in the light client, with the cure."""
    _ = _native.grid


def library(name: str, extra: str) -> Any:
    """Import it, or say which extra installs it."""
    try:
        return import_module(name)
    except ImportError:
        raise UsageError(f"this needs {name}: pip install 'livesteer[{extra}]'") from None
