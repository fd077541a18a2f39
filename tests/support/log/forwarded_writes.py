"""The helpers that tests/log/test_forwarded_writes.py shares with other tests."""

import asyncio

from livesteer.log.memory import MemoryStore


class SlowStore(MemoryStore):
    commit_s = 0.011


class FastPath:
    def __init__(self, to, delays_s=lambda: [0.0]):
        self.to, self.delays_s, self.misses = to, delays_s, 0

    def send(self, forwarded_write):
        for delay_s in self.delays_s():
            asyncio.get_running_loop().call_later(delay_s, self.to.run_forwarded_write, forwarded_write)
        return True

    def missed(self):
        self.misses += 1
