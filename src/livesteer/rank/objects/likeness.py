"""Notices ranks that hold different values of a parameter. Clients then get none of them.

Each rank casts a digest of its values in the ballot. Digests also differ where a rank lacks an object, which is
allowed, so a difference only makes the ranks compare value by value. Only combined votes decide when they do.

All ranks cast theirs with the accounts. Between those ballots, one that has assigned a value casts it at once, and the
others' words are 0. Those are heeded only if all ranks had the same digest, so that a sound solver's are still equal.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Sequence
from itertools import compress

import numpy as np

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.objects.parameters import Parameters
from livesteer.wire import codec

_DIGESTS = 1 << 48  # A float64 holds any whole number below this.
_PATIENCE_MAX = 1024  # While digests keep changing and differing, the ballots between comparisons double up to this.
_SUBJECT = "parameters differ"


class Likeness:
    """`report` takes a subject and a problem, or no text once that is over."""

    WIDTH = 3

    def __init__(self, comm: Communicator, report: Callable[[str, str], None]) -> None:
        self._comm = comm
        self._report = report
        self._compared: tuple[float, float] | None = None  # the votes that last made the ranks compare
        self._patience = 1
        self._waited = 0
        self._were_alike = True
        self.is_suspect = False  # True from `count_assigned` until `compare`.

    @staticmethod
    def cast(objects: Collection[Parameters]) -> tuple[float, ...]:
        """A rank with no parameters abstains, and says so in the last word."""
        digest = sum([it.digest() for it in objects]) % _DIGESTS
        return (digest, -digest, 0.0) if objects else (math.inf, math.inf, -1.0)

    def count(self, votes: Sequence[float]) -> bool:
        """True if all ranks must now call `compare`."""
        least, greatest = votes[0], -votes[1]
        self._were_alike = least >= greatest and not votes[2]
        if least >= greatest:
            differed, self._compared = bool(self._compared), None
            return differed
        self._waited += 1
        if (least, greatest) == self._compared or self._waited < self._patience:
            return False
        self._compared = least, greatest
        self._patience = min(2 * self._patience, _PATIENCE_MAX)
        self._waited = 0
        return True

    def count_assigned(self, votes: Sequence[float]) -> bool:
        """For a ballot without the accounts. True if all ranks must call `compare` before they show the step."""
        if not self._were_alike or votes[0] == -votes[1]:
            return False
        self._compared, self._were_alike, self.is_suspect = (votes[0], -votes[1]), False, True
        return True

    def compare(self, objects: Collection[Parameters]) -> None:
        """Collective. The first rank that has an object shows its values, and any rank that differs reports it.

        Once all digests are alike again, the ranks need not meet.
        """
        comm, left, problem = self._comm, {it.key: it for it in objects}, ""
        self.is_suspect = False
        for it in objects:
            it.withhold(())
        while self._compared:
            comm.minimum(first := np.array([comm.rank if left else math.inf], np.float64))
            if first[0] == math.inf:
                break
            root = int(first[0])
            shown = codec.encode({key: it.digests() for key, it in left.items()}) if root == comm.rank else None
            for key, theirs in codec.decode(comm.broadcast(shown, root)).items():
                own = left.pop(key, None)
                alike = np.array([not own or own.digests().get(name) == it for name, it in theirs.items()], np.float64)
                if own and (names := sorted(compress(theirs, alike == 0))):
                    problem = (
                        f"ranks differ from rank {root} in the {', '.join(names)} of {own.spec.name}, so clients get "
                        "no value; assign a parameter alike on every rank"
                    )
                comm.minimum(alike)
                if own:
                    own.withhold(compress(theirs, alike == 0))
        self._report(_SUBJECT, problem)
