"""Replies in words, and in a notebook."""

from __future__ import annotations

import base64
from typing import Any

import numpy as np

from livesteer.client.declared import html_table
from livesteer.export.png import png, ramp

ITEMS_SHOWN_MAX, GAPS_NAMED_MAX = 8, 5
PIXELS_MAX = 480
_MISSING, _NOT_FINITE = (200, 200, 200), (255, 0, 80)


def spans(numbers: list[int]) -> str:
    """Such as `0-3, 7`."""
    runs: list[list[int]] = []
    for number in sorted(numbers):
        if runs and number == runs[-1][-1] + 1:
            runs[-1][1:] = [number]
        else:
            runs.append([number])
    return ", ".join("-".join(map(str, run)) for run in runs)


def shortfall(answer: Any) -> str:
    """What an incomplete answer lacks, in words."""
    gaps = [
        f"{gap.node or 'an unknown node'} (ranks {spans(gap.ranks) or 'unknown'}: {gap.reason})"
        if gap.node or gap.ranks
        else gap.reason
        for gap in answer.missing[:GAPS_NAMED_MAX]
    ]
    more = len(answer.missing) - len(gaps)
    return f"step {answer.step} lacks {', '.join(gaps)}" + (f" and {more} more" if more else "")


def summary(value: Any) -> str:
    """One line for any result."""
    if isinstance(value, dict):
        return "; ".join(f"{key}: {summary(item)}" for key, item in value.items())
    if isinstance(value, np.ndarray):
        listed = value.size <= ITEMS_SHOWN_MAX and not np.ma.is_masked(value)
        return summary(value.tolist()) if listed else _array_summary(value)
    if isinstance(value, list | tuple):
        more = [f"and {len(value) - ITEMS_SHOWN_MAX} more"] if len(value) > ITEMS_SHOWN_MAX else []
        return f"[{', '.join([*map(summary, value[:ITEMS_SHOWN_MAX]), *more])}]"
    return f"{value:.10g}" if isinstance(value, float) else "none" if value is None else str(value)


def rows(reply: Any) -> list[tuple[str, str]]:
    """The results that are worth a line each."""
    result = reply.result
    units = result.get("units", {})
    if isinstance(reply.value, dict):
        shown = [(str(key), f"{summary(item)} {units.get(key, '')}".rstrip()) for key, item in reply.value.items()]
    else:
        shown = [("value", f"{summary(reply.value)} {result.get('unit', '')}".rstrip())]
    hidden = ("value", "unit", "units", "mask")
    others = {key: summary(item) for key, item in result.items() if key not in hidden and item is not None}
    shown += [(key, f"{text} {units[key]}" if key in (units or ()) else text) for key, text in others.items()]
    if reply.skipped:
        shown.append(("skipped", str(reply.skipped)))
    return shown if reply.complete else [*shown, ("INCOMPLETE", shortfall(reply))]


def to_html(reply: Any) -> str:
    html = html_table(reply.title, rows(reply))
    if "extent" in reply.result and np.ndim(reply.value) == 2 and reply.value.size:
        picture = base64.b64encode(png(_colours(reply.value))).decode()
        style = f"width: {PIXELS_MAX}px; max-width: 100%; max-height: {PIXELS_MAX}px; image-rendering: pixelated"
        hint = "dark is low, yellow high, grey missing, red not finite"
        html += f'<img style="{style}; object-fit: contain" alt="{hint}" src="data:image/png;base64,{picture}">'
    return html


def _array_summary(array: np.ndarray) -> str:
    present = np.ma.compressed(array)
    finite = present[np.isfinite(present)]
    parts = [f"{' x '.join(map(str, array.shape))} {array.dtype}"]
    if finite.size:
        parts.append(f"{finite.min():.6g} to {finite.max():.6g}")
    counts = ((present.size - finite.size, "not finite"), (array.size - present.size, "missing"))
    return ", ".join(parts + [f"{count} {what}" for count, what in counts if count])


def _colours(value: np.ndarray) -> np.ndarray:
    stride = -(-max(value.shape) // PIXELS_MAX)
    value = value[::-stride, ::stride]  # Row 0 of a window is its lowest.
    data = np.asarray(value, float)
    finite = np.isfinite(data)
    halves = np.where(finite, data, data[finite].min() if finite.any() else 0) / 2  # so that the range can't overflow
    colours = ramp((halves - halves.min()) / (np.ptp(halves) or 1))
    colours[~finite] = _NOT_FINITE
    colours[np.ma.getmaskarray(value)] = _MISSING
    return colours
