"""The helpers that tests/simulator/test_monitors.py shares with other tests."""

from __future__ import annotations


async def done(sending):
    return await (await sending).wait()
