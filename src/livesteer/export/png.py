"""Coloured pictures. They are written here so that showing a reply needs no imaging library."""

from __future__ import annotations

import struct
import zlib

import numpy as np

_RAMP = np.array([(68, 1, 84), (59, 82, 139), (33, 145, 140), (94, 201, 98), (253, 231, 37)])  # viridis


def ramp(shares: np.ndarray) -> np.ndarray:
    """Red, green and blue along a new last axis, from dark at 0 to yellow at 1."""
    return np.stack([np.interp(shares, np.linspace(0, 1, len(_RAMP)), it) for it in _RAMP.T], -1).astype(np.uint8)


def png(colours: np.ndarray) -> bytes:
    """From rows of pixels, top first, each with three channels or with alpha as a fourth."""

    def chunk(tagged: bytes) -> bytes:
        return struct.pack(">I", len(tagged) - 4) + tagged + struct.pack(">I", zlib.crc32(tagged))

    height, width, channels = colours.shape
    lines = np.pad(colours.reshape(height, -1), ((0, 0), (1, 0)))
    head = b"IHDR" + struct.pack(">IIBBBBB", width, height, 8, 2 if channels == 3 else 6, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + chunk(head) + chunk(b"IDAT" + zlib.compress(lines.tobytes())) + chunk(b"IEND")
