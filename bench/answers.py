"""Answers in the compact form that a record keeps.

The digest of an array is a sum of one term per sample, modulo 2**64. So each rank of a replay can digest the samples
that it holds, and the shares add up to the digest of the whole.
"""

from __future__ import annotations

from functools import cache
from typing import Any

import numpy as np
from msgspec import Struct

SAMPLES_MAX = 1 << 20
MODULUS = 1 << 64


class Samples(Struct, frozen=True, array_like=True, tag=0):
    shape: tuple[int, ...]
    digest: int


class Extreme(Struct, frozen=True, array_like=True, tag=1):
    value: float | None
    position: tuple[float, float] | None


class Patches(Struct, frozen=True, array_like=True, tag=2):
    total: int
    keys: bytes  # uint64, from patch_keys
    ranks: bytes  # uint16


Answer = Samples | Extreme | Patches


@cache
def _weights() -> np.ndarray:
    return np.random.default_rng(1).integers(0, MODULUS, SAMPLES_MAX, np.uint64) | np.uint64(1)


def digest(values: Any, at: np.ndarray | None = None) -> int:
    """Of a whole answer, or of the samples at the flat indices `at`."""
    bits = np.ascontiguousarray(values, np.float64).reshape(-1).view(np.uint64)
    terms = bits >> np.uint64(31)  # without this, an even number of wrong signs would cancel
    terms ^= bits
    terms += np.uint64(1)  # and a zero would weigh the same as an absent sample
    return int(np.dot(terms, _weights()[: len(terms)] if at is None else _weights()[at]))


def patch_keys(level: np.ndarray, lo: np.ndarray, hi: np.ndarray) -> np.ndarray:
    """One integer a patch: 4 bits of level, 22 each of x and y, 8 each of width and height."""
    level, lo = np.asarray(level, np.int64), np.asarray(lo, np.int64).reshape(-1, 2)
    size = np.asarray(hi, np.int64).reshape(-1, 2) - lo
    return (level << 60 | lo[:, 0] << 38 | lo[:, 1] << 16 | size[:, 0] << 8 | size[:, 1]).view(np.uint64)


def patch_boxes(keys: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """level, lo and hi back from patch_keys."""
    bits = keys.view(np.int64)
    lo = np.stack([bits >> 38, bits >> 16], axis=1) & (1 << 22) - 1
    return bits >> 60 & 15, lo, lo + (np.stack([bits >> 8, bits], axis=1) & 255)


def compact(kind: str, reply: Any) -> Answer:
    """What a record keeps of a client's reply."""
    value = reply.value
    if kind == "layout":
        keys = patch_keys(value["level"], value["lo"], value["hi"])
        return Patches(int(reply.total), keys.tobytes(), np.asarray(value["rank"], np.uint16).tobytes())
    if kind in ("max", "min"):
        if value is None:
            return Extreme(None, None)
        return Extreme(float(value), (float(reply.position[0]), float(reply.position[1])))
    return Samples(np.shape(value), digest(value))
