"""A full memory barrier, which Python doesn't offer by name."""

from _thread import allocate_lock


def fence() -> None:
    """Order all earlier loads and stores before all later ones.

    Releasing and taking a lock are a release and an acquire read-modify-write. On x86 each is a full barrier.
    On Armv8 earlier accesses precede the release, later ones follow the acquire, and the two keep their order.
    """
    lock = allocate_lock()
    lock.acquire()
    lock.release()
    lock.acquire()
