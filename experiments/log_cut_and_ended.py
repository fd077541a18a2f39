"""Two of three log members are ended and started again during a partition, while four clients send commands.

python -m experiments.log_cut_and_ended FOLDER SEED ROUNDS [CUT ...]

Hosts are network namespaces. It fails unless a new gateway then finds every acked command once, where its ack said.
"""

from __future__ import annotations

import asyncio
import os
import subprocess
import sys
import time
from contextlib import suppress
from itertools import combinations, product
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from faults.site import APART, Site
from livesteer.model.cluster import FILE_NAME, LogPlace
from tests.log.members import Members
from tests.log.test_member_disks import count_commands
from tests.log.test_members import load

CUTS = ("from everybody", "from both members", "from the next member")
REOPEN_S = 30.0


class Hosts(Members):
    def __init__(self, top: Path) -> None:
        super().__init__(top)
        self.site = Site(top)
        self.names = self.site.new_hosts("m", 3)
        urls = [[f"https://{self.site.addresses[name]}:{port}" for name in self.names] for port in (4400, 4401)]
        self.cluster = replace(self.cluster, log=LogPlace(urls[0], urls[1]))
        (top / FILE_NAME).write_bytes(msgspec.json.encode(self.cluster))

    def launch(self, index: int) -> None:
        argv = [sys.executable, "-m", "livesteer.log.member", self.folder, index]
        self.supervisors[index] = self.site.start(self.names[index], "log", argv)

    def link(self, index: int, cut: str, is_up: bool) -> None:
        """Between two members, packets go to a hardware address that nobody has."""
        name, others = self.names[index], [self.names[index - 2], self.names[index - 1]]
        if cut == "from everybody":
            return self.site.mend(name) if is_up else self.site.cut(name)
        change = "neigh del {} dev eth0" if is_up else "neigh replace {} dev eth0 lladdr 02:00:00:00:00:99"
        for other in others if cut == "from both members" else others[:1]:
            for source, target in ((name, other), (other, name)):
                words = change.format(self.site.addresses[target]).split()
                assert self.site.start(source, "ip", ["ip", *words]).wait() == 0


async def main(hosts: Hosts, random: Random, rounds: int) -> None:
    for index in hosts.all:
        hosts.launch(index)
    await hosts.whole()
    async with load(hosts) as progress:
        for cut, offsets in random.sample(list(product(sys.argv[4:] or CUTS, combinations(range(3), 2))), rounds):
            leader = await hosts.leader()
            victim = random.choice([leader, random.randrange(3)])
            ended = [(victim + offset) % 3 for offset in random.sample(offsets, 2)]
            hosts.link(victim, cut, is_up=False)
            await progress()
            for index in ended:
                hosts.supervisors[index].terminate()
                await asyncio.sleep(random.choice([0, 0, 0.3, 2]))
            for index in ended:
                assert await asyncio.to_thread(hosts.supervisors[index].wait) == 0
                hosts.launch(index)
            began, reopened = time.monotonic(), "no acks"
            with suppress(TimeoutError):
                await asyncio.wait_for(progress(), REOPEN_S)
                reopened = f"acks after {time.monotonic() - began:.1f} s"
            hosts.link(victim, cut, is_up=True)
            print(f"leader {leader}, {victim} cut {cut}, {ended} ended: {reopened} while cut", end="; ", flush=True)
            began = time.monotonic()
            await hosts.whole()
            await progress()
            print(f"whole {time.monotonic() - began:.1f} s after mending", flush=True)
    print(f"RESULT all {await count_commands(hosts)} acks are in the log")


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit(subprocess.call([*APART, *sys.orig_argv]))
    (folder := Path(sys.argv[1]).absolute()).mkdir()
    asyncio.run(main(Hosts(folder), Random(int(sys.argv[2])), int(sys.argv[3])))
