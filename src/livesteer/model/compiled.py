"""Kernels for ranks. Numba would cost a rank 45 MB and half a second, so only one that has it anyway gets them."""

from __future__ import annotations

import logging
import sys
from functools import cache
from importlib import import_module
from types import ModuleType

logger = logging.getLogger(__name__)


def if_numba_is_loaded(module: str) -> ModuleType | None:
    return _load(module) if "numba" in sys.modules else None


@cache
def _load(module: str) -> ModuleType | None:
    try:
        return import_module(module)
    except Exception as error:  # as with no folder for its cache
        logger.info("%s is not compiled: %r", module, error)
        return None
