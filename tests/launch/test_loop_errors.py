from __future__ import annotations

import asyncio
import socket
import ssl
from contextlib import suppress

import uvloop

from livesteer.launch.roles import report_loop_error
from livesteer.wire.secure import RunKeys


def test_a_dial_that_is_given_up_as_its_handshake_ends_is_no_error_and_others_still_are(caplog):
    async def main():
        loop, keys, heard = asyncio.get_running_loop(), RunKeys("run", "secret"), asyncio.Event()
        loop.set_exception_handler(lambda *given: (report_loop_error(*given), heard.set()))
        (tls, name), server_tls, (near, far) = keys.client_tls(""), await keys.server_tls(None), socket.socketpair()

        def answered_at_once(incoming, outgoing, **options):
            client, answer = ssl.SSLContext.wrap_bio(tls, incoming, outgoing, **options), ssl.MemoryBIO()
            for end in (client, server_tls.wrap_bio(outgoing, answer, server_side=True)):
                with suppress(ssl.SSLWantReadError):
                    end.do_handshake()
            far.sendall(answer.read())
            dial.cancel()
            return client

        tls.wrap_bio = answered_at_once
        with near, far:
            dial = loop.create_task(loop.create_connection(asyncio.Protocol, sock=near, ssl=tls, server_hostname=name))
            await asyncio.wait([dial])
            heard.clear()
            loop.call_soon(int, "x")
            await heard.wait()

    uvloop.run(main())
    assert [it.exc_info[0] for it in caplog.records] == [ValueError]
