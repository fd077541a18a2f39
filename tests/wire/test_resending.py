"""TCP's least wait before it resends, as links set it."""

import socket
import struct
import subprocess
import sys

import pytest
import uvloop

from livesteer.wire import resending
from tests.support.wire.stripes import striped

RTO_MIN_US = 45


class Kernel:
    """A socket with a known round trip, which has only the options up to `newest`."""

    family = socket.AF_INET

    def __init__(self, round_trip_us, newest=RTO_MIN_US):
        self.round_trip_us, self.newest, self.options = round_trip_us, newest, {}

    def getsockopt(self, *_):
        return struct.pack("148xI", self.round_trip_us)

    def setsockopt(self, level, option, value):
        if option > self.newest:
            raise OSError("Protocol not available")
        self.options[option] = value


@pytest.fixture
def usual_us():
    with socket.socket() as plain:
        try:
            return plain.getsockopt(socket.IPPROTO_TCP, RTO_MIN_US)
        except OSError:
            pytest.skip("needs Linux 6.15")


def test_a_childs_connections_are_hastened_once_and_left_open(usual_us):
    program = f"""
import socket
stream = socket.create_connection((server := socket.create_server(("127.0.0.1", 0))).getsockname())
while True:
    print(stream.getsockopt(socket.IPPROTO_TCP, {RTO_MIN_US}), flush=True)
    if input() == "end":
        break
    """
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        assert int(child.stdout.readline()) == usual_us
        done = resending.hasten_child(child.pid, set())
        assert len(done) == 2 and resending.hasten_child(child.pid, done) == done
        assert int(child.communicate(b"again\nend\n")[0]) < usual_us
    assert resending.hasten_child(child.pid, done) == set()


def test_both_ends_of_a_near_link_and_its_stripes_resend_sooner_than_tcp_would(usual_us):
    async def waits_us():
        async with striped() as (near, far, _):
            streams = [it.transport.get_extra_info("socket") for it in (near, far, *near.sides, *far.sides)]
            return [it.getsockopt(socket.IPPROTO_TCP, RTO_MIN_US) for it in streams]

    assert max(uvloop.run(waits_us())) < usual_us


@pytest.mark.parametrize(("round_trip_us", "wait_us"), [(50, 20_000), (10_000, 80_000), (2**32 - 1, 200_000)])
def test_a_longer_way_waits_longer_and_an_unmeasured_one_as_tcp_would(round_trip_us, wait_us):
    resending.hasten(kernel := Kernel(round_trip_us))
    assert kernel.options[RTO_MIN_US] == wait_us


def test_an_older_kernel_is_given_the_option_that_it_has():
    resending.hasten(kernel := Kernel(50, newest=40))
    assert list(kernel.options.values()) == [1]


@pytest.mark.parametrize(
    ("round_trip_us", "nodes", "sizes"),
    [(50, 128, [65_536]), (4_000, 128, [128_000]), (50_000, 128, []), (2**32 - 1, 128, []), (50, 4, [])],
)
def test_only_one_of_many_streams_on_a_short_way_gets_a_small_window(round_trip_us, nodes, sizes):
    resending.narrow(kernel := Kernel(round_trip_us), nodes)
    assert list(kernel.options.values()) == sizes
