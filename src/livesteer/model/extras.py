"""Libraries that only some features need."""

from importlib import import_module
from typing import Any

from livesteer.model.errors import UsageError


def library(name: str, extra: str) -> Any:
    """Import it, or say which extra installs it."""
    try:
        return import_module(name)
    except ImportError:
        raise UsageError(f"this needs {name}: pip install 'livesteer[{extra}]'") from None
