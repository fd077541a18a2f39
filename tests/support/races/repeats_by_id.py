"""The helpers that tests/races/test_repeats_by_id.py shares with other tests."""

from __future__ import annotations

import numpy as np

WRITE = "wells", "set", {"field": "flow", "value": 7, "ids": [1, 4]}


def flowing(job):
    return sorted(np.concatenate([it.places[it.flow > 0] for it in job.ranks]))
