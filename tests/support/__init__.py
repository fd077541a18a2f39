"""Helpers that tests of every area share."""

from __future__ import annotations

import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import pytest

T = TypeVar("T")
ROOT = Path(__file__).parents[2]
SOLVERS = ROOT / "tests" / "solvers"
PROGRAMS = ROOT / "tests" / "programs"

pytest.register_assert_rewrite(*(f"{__name__}.{it.name}" for it in Path(__file__).parent.iterdir() if it.is_dir()))


def new_key() -> dict[str, str]:
    """The header that names an HTTP command."""
    return {"Idempotency-Key": str(uuid.uuid4())}


def wait_until(condition: Callable[[], T], timeout_s: float = 60.0, what: str = "") -> T:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout_s} s in vain for {what or condition}"
        time.sleep(0.02)
    return value


def unmet(reason: str) -> pytest.MarkDecorator:
    """The mark of a test whose assertion must fail for now."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
