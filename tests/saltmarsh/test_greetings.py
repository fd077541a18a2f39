"""What somebody who overhears Saltmarsh's own links learns."""

from __future__ import annotations

import socket
from contextlib import closing

import pytest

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 879: the links are not encrypted")
def test_a_message_cannot_be_overheard():
    with socket.create_server(("127.0.0.1", 0)) as tap:
        comm = SocketCommunicator(1, [tap.getsockname(), ("", 0)], None, TOKEN)
        comm.exchange({0: b"the water's depth"}, [])
        comm._links[0].socket.close()
        with tap.accept()[0] as caller, caller.makefile("rb") as stream:
            assert b"the water's depth" not in stream.read()
