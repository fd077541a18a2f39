"""Ports for processes that a test has yet to start, or will stop and start again.

That a port is free now says nothing about a second later, when the process binds it. So each is also reserved until
the test ends, by an abstract Unix socket of its number, which all workers heed and the kernel frees if one dies.
"""

from __future__ import annotations

import os
import random
import socket
from contextlib import ExitStack, suppress

reserved = ExitStack()  # which conftest.py closes after each test


def free_ports(count: int) -> int:
    """The first of `count` consecutive ports, below those of local clusters and of outgoing connections."""
    low, high = map(int, os.environ.get("TEST_PORTS", "10000-16000").split("-"))
    for first in random.SystemRandom().choices(range(low, high - count), k=500):
        with suppress(OSError), ExitStack() as stack:
            for port in range(first, first + count):
                stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0livesteer-test-port-{port}")
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            reserved.push(stack.pop_all())
            return first
    raise RuntimeError("there are no free ports")
