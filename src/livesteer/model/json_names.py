"""JSON's parsers keep only the last of two equal names, so what users type is checked for that."""

from __future__ import annotations

import json
from collections import Counter
from typing import Any

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest

CHECKED_MAX = 1 << 20  # characters. Longer JSON is an array that a program has written, and is parsed only once.


def check(text: str | bytes) -> None:
    """For text that is known to be JSON. Raises BadRequest if one of its objects has a name twice."""
    if len(text) <= CHECKED_MAX:
        json.loads(text, object_pairs_hook=_check_object)


def _check_object(pairs: list[tuple[str, Any]]) -> None:
    if len(dict(pairs)) < len(pairs):
        [(name, _)] = Counter([name for name, _ in pairs]).most_common(1)
        raise BadRequest(f"the name {brief(name)} is given twice in one JSON object; give each entry its own")
