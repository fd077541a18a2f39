"""Reduces a ballot's votes together with further words, the *riders*, such as the solver's proposal."""

from __future__ import annotations

import struct

import numpy as np

from livesteer.rank.collectives.comm import Communicator

_SEATS = 128


class Carrier:
    """Votes are the first of its `words`. Riders overwrite those that follow, since to make an array is slow."""

    __slots__ = ("_memory", "_seated", "words")

    def __init__(self, votes_max: int) -> None:
        self._memory = bytearray(8 * (votes_max + _SEATS))
        self.words = np.frombuffer(self._memory)
        self._seated: dict[tuple[int, int], tuple[np.ndarray, struct.Struct]] = {}  # by the numbers of both

    def reduce(self, comm: Communicator, votes: np.ndarray, riders: list[float] | None) -> None:
        """Replace both with their minima. Collective."""
        if not riders:
            comm.minimum(votes)
        elif len(riders) > _SEATS:
            comm.minimum(both := np.concatenate((votes, riders)))
            votes[:], riders[:] = both[: len(votes)], both[len(votes) :].tolist()
        else:
            if (key := (len(votes), len(riders))) not in self._seated:
                self._seated[key] = self.words[: sum(key)], struct.Struct(f"{len(riders)}d")
            both, layout = self._seated[key]
            layout.pack_into(self._memory, 8 * key[0], *riders)
            comm.minimum(both)
            riders[:] = layout.unpack_from(self._memory, 8 * key[0])
