"""Runs a command in a network of its own, where every packet to 10.9.0.0/24 is delayed. It needs root.

    unshare --net python -m experiments.delayed DELAY_MS COMMAND...

All those addresses are local, so one machine can play several. 127.0.0.1 is not delayed.
"""

from __future__ import annotations

import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
SETUP = """
ip link set lo up
ip link set far up mtu 60000 txqueuelen 5000
ip route add local 10.9.0.0/24 dev lo
ip addr add 10.9.0.254/32 dev far
ip route add 10.9.0.0/24 dev far table 100
ip rule add pref 10 iif lo to 10.9.0.0/24 lookup 100
ip rule add pref 20 lookup local
ip rule del pref 0
echo 1 > /proc/sys/net/ipv4/conf/far/accept_local
echo 0 > /proc/sys/net/ipv4/conf/far/rp_filter
echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter
"""


def main(delay_ms: str, *command: str) -> int:
    if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
        sys.exit("start this with `unshare --net`, since it changes the routes")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
    subprocess.run(["sh", "-ec", SETUP], check=True)
    child, held = subprocess.Popen(command), deque[tuple[float, bytes]]()
    while child.poll() is None:
        select.select([device], [], [], max(held[0][0] - time.monotonic(), 0) if held else 0.1)
        with suppress(BlockingIOError):
            while True:
                held.append((time.monotonic() + float(delay_ms) / 1e3, os.read(device, 1 << 16)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])
    return child.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
