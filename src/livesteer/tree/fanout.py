"""Sends a batch of questions to the children that may have something to add. Stations and gateways both use it.

Asking a child is always right. One is skipped only on its own summary of the very frame in question, and its ranks
then count as ruled out.
"""

from __future__ import annotations

from typing import Any

from msgspec.structs import replace

from livesteer.model import bits
from livesteer.tree.children import Child, Children
from livesteer.wire import tree
from livesteer.wire.codec import LARGE_BYTES
from livesteer.wire.link import MESSAGE_BYTES_MAX, Link, set_apart


def send(
    children: Children, batch: tree.Batch, wanted: dict[str, int], only_posts: bool = False
) -> tuple[list[Child], int, dict[str, int]]:
    """`wanted` is the batch's cover of each object, or 0 for all of it.

    Returns the children that were asked, the ranks that are ruled out, and a dict with the key of each object that
    those ranks hold.
    """
    if batch.ask and batch.ask.beyond:  # A resume may have left these out.
        for child in [it for it in children.by_name.values() if it.holders and it not in children.current]:
            child.link.send(batch)
    if batch.attempt != children.attempt:
        return [], 0, {}
    asked = []
    skipped = 0
    serial = batch.serial
    found: dict[str, int] = {}
    for child in children.current:
        holding = child.holdings.get(serial)
        if holding and not child.ranks & ~holding.ranks and tree.is_one_step(holding.mark, batch.mark or holding.mark):
            covers = holding.covers
            for key, tiles in wanted.items():
                if key in covers and (not tiles or tiles & covers[key]):
                    break
            else:
                skipped |= holding.ranks
                found |= covers
                continue
        (child.link.post if only_posts else child.link.send)(batch)
        asked.append(child)
    children.asked += len(asked)
    children.skipped += len(children.current) - len(asked)
    return asked, skipped, found


def send_to_ranks(children: Children, repeat: tree.Repeat) -> None:
    ranks = bits.unpack(repeat.ranks)
    for child in children.current:
        if child.ranks_ok & ranks:
            child.link.send(repeat)


def send_up(link: Link, answers: tree.Answers) -> None:
    """Large records go to the socket as they are, with no copy.

    A link with too much unsent would be dropped. So if it has no room, they count as missed, and are asked for again.
    """
    if (size := sum(map(len, answers.records))) < LARGE_BYTES:
        return link.send(answers)
    if size + sum([it.transport.get_write_buffer_size() for it in (link, *link.sides)]) > MESSAGE_BYTES_MAX:
        return link.send(replace(answers, answered=(1, 0), records=[]))
    apart: list[Any] = []
    link.send(replace(answers, records=[set_apart(it, apart) for it in answers.records]), apart)
