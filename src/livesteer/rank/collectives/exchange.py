"""Collectives by which ranks hand each other bytes. They work with any communicator."""

from __future__ import annotations

import numpy as np

from livesteer.rank.collectives.comm import Communicator
from livesteer.wire import codec

_decode_parcels = codec.decoder(dict[int, memoryview]).decode


def exchange(comm: Communicator, parcels: dict[int, bytes]) -> list[memoryview]:
    """Send each parcel to the rank that it is for, and return those that have come."""
    send = getattr(comm, "send_parcels", None)
    if not is_so_anywhere(comm, [not send])[0] and send:  # One job may have ranks in Python and compiled ones.
        return [memoryview(it) for it in send(parcels) if it]
    received = []
    for sender in gather_numbers(comm, np.array([comm.rank] if parcels else [])).tolist():
        data = comm.broadcast(codec.encode(parcels) if sender == comm.rank else None, sender)
        if parcel := _decode_parcels(data).get(comm.rank):
            received.append(parcel)
    return received


def gather_numbers(comm: Communicator, own: np.ndarray) -> np.ndarray:
    """All ranks' whole numbers, end to end."""
    counts = np.zeros(comm.size)
    counts[comm.rank] = -own.size
    comm.minimum(counts)
    start, numbers = -int(counts[: comm.rank].sum()), np.full(-int(counts.sum()), np.inf)
    numbers[start : start + own.size] = own.ravel()
    if len(numbers):
        comm.minimum(numbers)
    return numbers.astype(np.int64)


def is_so_anywhere(comm: Communicator, here: list[bool]) -> list[bool]:
    comm.minimum(votes := -np.array(here, float))
    return [it < 0 for it in votes.tolist()]
