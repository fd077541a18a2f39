"""Memory barriers, which Python doesn't offer by name."""

import os
from _thread import allocate_lock


def full_fence() -> None:
    """Order all earlier loads and stores before all later ones.

    Releasing and taking a lock are a release and an acquire read-modify-write. On x86 each is a full barrier.
    On Armv8 earlier accesses precede the release, later ones follow the acquire, and the two keep their order.
    """
    lock = allocate_lock()
    lock.acquire()
    lock.release()
    lock.acquire()


# Orders stores with stores, and loads with loads. x86 does that anyway, so there it is the cheapest call there is.
fence = int if os.uname().machine == "x86_64" else full_fence
