"""What somebody who overhears Saltmarsh's own links learns."""

from __future__ import annotations

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from saltmarsh.comm.ciphers import Cipher
from saltmarsh.comm.sockets import SocketCommunicator, TokenListener, dial

TOKEN = b"k" * 32


def overhear(tap: socket.socket) -> bytes:
    with tap.accept()[0] as caller:
        return caller.recv(4096)


def test_a_greeting_hides_the_token_and_works_once():
    with socket.create_server(("127.0.0.1", 0)) as tap, dial(tap.getsockname(), TOKEN, 3):
        greeting = overhear(tap)
    assert TOKEN not in greeting
    with closing(TokenListener(door := socket.create_server(("127.0.0.1", 0)), TOKEN)) as listener:
        for is_let_in in (True, False):
            with socket.create_connection(door.getsockname()) as caller:
                caller.sendall(greeting)
                admitted = listener.admit(timeout_s=60 if is_let_in else 0.2)
            assert bool(admitted) == is_let_in
            if admitted:
                admitted[1].close()


def test_a_message_cannot_be_overheard():
    with socket.create_server(("127.0.0.1", 0)) as tap:
        comm = SocketCommunicator(1, [tap.getsockname(), ("", 0)], None, TOKEN)
        comm.exchange({0: b"the water's depth"}, [])
        comm._links[0].socket.close()
        with tap.accept()[0] as caller, caller.makefile("rb") as stream:
            assert b"the water's depth" not in stream.read()


def test_ranks_on_two_machines_understand_each_other():
    doors = [socket.create_server((host, 0)) for host in ("127.0.0.1", "127.0.0.2")]
    addresses, large = [it.getsockname() for it in doors], np.arange(1 << 20)

    def of_rank(rank):
        comm, other = SocketCommunicator(rank, addresses, doors[rank], TOKEN), 1 - rank
        got = [comm.exchange({other: it}, [other])[other] for it in (b"", large + rank)]
        comm.sum(total := np.array([rank + 1.0]))
        comm._links[other].socket.close()
        doors[rank].close()
        return len(got[0]), np.array_equal(got[1].view(large.dtype), large + other), total[0]

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(of_rank, (0, 1))) == [(0, True, 3)] * 2


@pytest.mark.parametrize("fault", ["changed", "repeated", "cut short"])
def test_a_message_that_was_tampered_with_is_refused(fault):
    sender, receiver = Cipher(b"a" * 32, b"b" * 32), Cipher(b"b" * 32, b"a" * 32)
    first, second = [np.array(sender.seal(memoryview(b"depth"))) for _ in range(2)]
    assert bytes(receiver.open(first)) == b"depth"
    with pytest.raises(ConnectionError, match="changed on the way"):
        receiver.open({"changed": second ^ 1, "repeated": first, "cut short": second[:3]}[fault])
