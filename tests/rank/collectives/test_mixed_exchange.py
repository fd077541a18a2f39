"""One job's ranks may have communicators of different kinds, as Python ranks and compiled ones do."""

from types import SimpleNamespace

import numpy as np

from livesteer.rank.collectives.exchange import exchange


def test_a_rank_broadcasts_its_parcels_if_another_cannot_send_them():
    def minimum(values):
        values[:] = np.minimum(values, theirs.pop(0))

    theirs = [[-1], [0, 0], [np.inf]]  # It can't send parcels, and has none.
    comm = SimpleNamespace(rank=0, size=2, minimum=minimum, broadcast=lambda data, _: data, send_parcels=lambda _: [])
    assert exchange(comm, {0: b"share"}) == [b"share"] and not theirs
