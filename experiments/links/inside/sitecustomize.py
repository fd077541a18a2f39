"""A lone station inside its gateway's process, with messages passed as objects. The station's own process idles.

PYTHONPATH=experiments/links/inside python -m bench table --quick --turns 0 --case tuned --step-ms 25
"""

import asyncio
import sys


class Pipe:
    """As much of a Link as the tree uses."""

    def __init__(self, on_message, at_once):
        loop = asyncio.get_running_loop()
        self.on_message, self.on_close, self.transport, self.closed = on_message, None, self, False
        self._clock, self._call = loop.time, (lambda call, *args: call(*args)) if at_once else loop.call_soon
        self.heard_at = self.sent_at = loop.time()
        self.message_bytes = self.sent_messages = self.sent_bytes = self.received_messages = self.received_bytes = 0

    def send(self, message, apart=()):
        self.sent_at = self.peer.heard_at = self._clock()
        self._call(self.peer.deliver, message)

    def deliver(self, message):
        self.on_message(self, message)

    def get_extra_info(self, name):
        return None

    def close(self):
        self.closed = True


def patch():
    from livesteer.launch import roles

    open_gateway, open_station = roles._open_gateway, roles._open_station

    async def open_both(role, cluster, stack):
        from livesteer import gateway
        from livesteer.tree import fanout, uplink

        made, make = [], gateway.Gateway
        gateway.Gateway = lambda *args: made.append(make(*args)) or made[0]
        said = await open_gateway(role, cluster, stack)

        async def dial(address, decoder, on_message, on_close, keys):
            near, far = Pipe(on_message, at_once=False), Pipe(made[0].children._greet, at_once=True)
            near.peer, far.peer = far, near
            made[0].children._strangers[far] = far.heard_at
            return near

        uplink.dial, fanout.send_up = dial, lambda link, answers: link.send(answers)
        await open_station(role, cluster, stack)
        return said

    async def idle(*_):
        return "idle"

    roles._open_gateway, roles._open_station = open_both, idle


if any("livesteer.launch.supervisor" in word for word in sys.orig_argv):
    patch()
