"""The helpers that tests/wire/test_stripes.py shares with other tests."""

from contextlib import asynccontextmanager

from livesteer.model.cluster import Cluster
from livesteer.wire import codec, link, secure, stripes
from tests.front.fake import until

KEYS = secure.tree_keys(Cluster("run", "secret", [], [], []))


@asynccontextmanager
async def striped():
    """Both ends of a link with stripes, and the messages that the accepted one is given."""
    accepted, got = [], []

    def greet(end, greeting):
        if greeting == "stripe":
            return stripes.accept_for(accepted[0], end)
        accepted.append(end)
        end.bytes_max, end.on_message = link.MESSAGE_BYTES_MAX, lambda _, message: got.append(message)

    listener = await secure.listen(
        KEYS, "127.0.0.1:0", None, lambda: link.Link(codec.decoder(), greet, lambda _: None, accepted=True)
    )
    address = listener.address.replace("127.0.0.1", "localhost")  # which has no Unix socket
    near = await link.dial(address, codec.decoder(), print, lambda _: None, KEYS)
    near.send("link")
    await until(lambda: accepted)
    stripes.open_for(near, address, KEYS, "stripe")
    await until(lambda: near.send_large)
    try:
        yield near, accepted[0], got
    finally:
        near.close()
        listener.close()
