"""Sends a boundary's answers again, for a gateway that lacks them after a move.

Nothing is kept for this, so it costs a usual step nothing. The answers are read from the ranks' outboxes, where they
stay until the next boundary writes over them. An agent that has restarted finds them there too.
"""

from __future__ import annotations

from collections import defaultdict

from livesteer.agent.ranks import NodeRanks
from livesteer.frames.outbox import Label
from livesteer.model import bits
from livesteer.wire import tree


def answer_again(ranks: NodeRanks, gateway: int, first: int, last: int) -> list[tree.Answers]:
    """What is still here of the answers to these batches. Any others that the ranks are done with count as missed."""
    groups: dict[Label, list[tuple[int, memoryview]]] = defaultdict(list)
    done: dict[int, list[int]] = defaultdict(list)  # These ranks will answer no more of the batches up to that one.
    for rank, box in ranks.outboxes.items():
        for label, data in box.read_again(gateway):
            if max(label[1], first) <= min(label[2], last):
                groups[label].append((rank, data))
        done[box.done_until(gateway, last)].append(rank)
    missed = [
        tree.AnswersAgain(gateway, ranks.attempt, tree.BOUNDARY, (first, until), (1, 0), bits.pack(bits.of(members)))
        for until, members in done.items()
        if until >= first
    ]
    return [*ranks.messages(groups, tree.AnswersAgain), *missed]
