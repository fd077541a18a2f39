"""Clients that die, freeze or stop reading change nothing for the run, or for other clients."""

import signal
import socket
import struct
import subprocess
import sys
from contextlib import ExitStack

from livesteer.model.cluster import split_address
from livesteer.model.release import OURS
from livesteer.wire import api, codec
from livesteer.wire.link import LENGTH, MAGIC, frame
from tests.system.support import CHURN, PATIENT, TIMEOUT_S, saltmarsh, wait_for_step

LARGE = api.Query(1, "water", "window", {"field": "age", "shape": [1000, 1000]}, TIMEOUT_S)
GREEDY = """
import sys, livesteer
with livesteer.connect(sys.argv[1], timeout=60) as run:
    for reply in run["water"].subscribe("window", "level", shape=(600, 900)):
        print(reply.step, flush=True)
"""
decode = codec.decoder(api.Response).decode


def receive(reader):
    return decode(reader.read(LENGTH.unpack(reader.read(4))[0]))


def log_in(cluster, stack):
    stream = stack.enter_context(socket.create_connection(split_address(cluster.cluster.gateways[0].public), TIMEOUT_S))
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # closing resets, as a crash does
    reader = stack.enter_context(stream.makefile("rb"))
    stream.sendall(MAGIC + frame(api.Login(0, cluster.token, OURS)))
    assert isinstance(receive(reader), api.Session)
    return stream, reader


def test_the_run_ends_as_an_undisturbed_one_whatever_its_clients_do(start_cluster):
    cluster = start_cluster(saltmarsh=CHURN, settings=PATIENT)
    command = frame(api.Submit(2, "half", 0, 1, "water", "add", {"field": "level", "value": 1.0}))
    with cluster.connect(timeout=TIMEOUT_S) as run:

        def others_are_served():
            wait_for_step(run, wait_for_step(run) + 3)

        for request, read_bytes in ((frame(LARGE)[:20], 0), (command[:-1], 0), (frame(LARGE), 0), (frame(LARGE), 9999)):
            with ExitStack() as stack:
                stream, reader = log_in(cluster, stack)
                stream.sendall(request)
                assert len(reader.read(read_bytes)) == read_bytes
            others_are_served()

        with ExitStack() as stack:  # one stalls in the middle of a reply, goes on, and dies after it
            stream, reader = log_in(cluster, stack)
            stream.sendall(frame(LARGE))
            size, start = LENGTH.unpack(reader.read(4))[0], reader.read(1000)
            others_are_served()
            reply = decode(start + reader.read(size - 1000))
            assert reply.result["value"].shape == (1000, 1000) and (reply.result["value"] == reply.step).all()

        with subprocess.Popen([sys.executable, "-c", GREEDY, cluster.connection], stdout=subprocess.PIPE) as greedy:
            try:
                assert greedy.stdout.readline()
                greedy.send_signal(signal.SIGSTOP)
                others_are_served()
            finally:
                greedy.kill()
        others_are_served()
        assert not run.history()
    summary = cluster.end_simulation()
    assert saltmarsh("--no-steering", "--steps", summary["steps"])["checksum"] == summary["checksum"]
