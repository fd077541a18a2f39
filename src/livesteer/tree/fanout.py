"""Sends a batch of questions to the children that may have something to add. Stations and gateways both use it.

Asking a child is always right. One is skipped only on its own summary of the very frame in question, and its ranks
then count as ruled out. Nobody knows where the patches will be at the next boundary, so a batch for the ranks goes
to every child.
"""

from __future__ import annotations

from typing import Any, NamedTuple

from livesteer.model import bits
from livesteer.tree.children import Child, Children
from livesteer.wire import tree
from livesteer.wire.link import Link, set_apart


class Sent(NamedTuple):
    asked: list[Child]
    skipped: int  # the ranks that are ruled out
    found: list[str]  # the keys of the batch's objects that those ranks hold


def send(children: Children, batch: tree.Batch) -> Sent:
    if batch.attempt != children.attempt:
        return Sent([], 0, [])
    asked, skipped, found = children.current, 0, []
    if batch.serial > 0:
        asked, wanted = [], [(key, bits.unpack(cover)) for key, cover in batch.covers.items()]
        for child in children.current:
            holding = child.holdings.get(batch.serial)
            if not holding or child.ranks & ~holding.ranks:
                asked.append(child)
                continue
            covers = holding.covers
            for key, cover in wanted:
                if key in covers and (not cover or cover & covers[key]):
                    asked.append(child)
                    break
            else:
                skipped |= holding.ranks
                found += [key for key, _ in wanted if key in covers and key not in found]
    for child in asked:
        child.link.send(batch)
    children.asked += len(asked)
    children.skipped += len(children.current) - len(asked)
    return Sent(asked, skipped, found)


def send_up(link: Link, answers: tree.Answers) -> None:
    """Large records go to the socket as they are, with no copy."""
    apart: list[Any] = []
    answers.records = [set_apart(it, apart) for it in answers.records]
    link.send(answers, apart)
