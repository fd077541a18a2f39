"""Sets of whole numbers, as sorted lists of spans that neither touch nor overlap."""

from __future__ import annotations

from collections.abc import Iterable

Span = tuple[int, int]  # The second number is just beyond it.


def union(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for first, end in sorted(spans):
        if joined and first <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(end, joined[-1][1])
        else:
            joined.append((first, end))
    return joined


def without(spans: list[Span], others: list[Span]) -> list[Span]:
    left, at = [], 0
    for first, end in spans:
        while at < len(others) and others[at][0] < end:
            if first < others[at][0]:
                left.append((first, others[at][0]))
            first = max(first, others[at][1])
            if first > end:
                break
            at += 1
        if first < end:
            left.append((first, end))
    return left


def first_lacking(spans: list[Span], number: int) -> int:
    """From this number on."""
    return next((end for first, end in reversed(spans) if first <= number < end), number)
