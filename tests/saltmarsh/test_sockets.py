"""Reductions that are started, and ride in a later one."""

import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from saltmarsh.comm.sockets import SocketCommunicator


def test_started_minimums_end_with_the_next_one_or_when_they_are_waited_for():
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    addresses = [listener.getsockname() for listener in listeners]

    def be(rank):
        comm = SocketCommunicator(rank, addresses, listeners[rank], bytes(32))
        first, second, last = np.array([rank, -rank], float), np.array([5.0 + rank]), np.array([9.0 - rank])
        whole, carrier = np.array([rank + 1]), np.array([[7.0 - rank]])
        requests = [comm.start_minimum(first), comm.start_minimum(second)]
        comm.minimum(whole)
        assert not any(request.Test() for request in requests)
        comm.minimum(carrier)
        assert all(request.Test() for request in requests)
        comm.start_minimum(last).Wait()
        for closable in (comm._listener, *[link.socket for link in comm._links.values()]):
            closable.close()
        return [array.tolist() for array in (first, second, whole, carrier, last)]

    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(be, range(3))) == [[[0, -2], [5], [1], [[5]], [7]]] * 3
