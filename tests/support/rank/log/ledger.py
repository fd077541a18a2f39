"""The helpers that tests/rank/log/test_ledger.py shares with other tests."""

from livesteer.model.entries import Entry, chain, genesis
from livesteer.wire import codec


def chained(commands):
    digest = genesis("run")
    return [Entry(at, body, digest := chain(digest, body)) for at, body in enumerate(map(codec.encode, commands), 1)]
