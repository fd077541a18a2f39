"""The order in which a gateway takes up the requests of several users, by a clock that only those requests move."""

import asyncio

import pytest

from livesteer.front import rate_limiter


@pytest.mark.parametrize("company", [False, True])
def test_a_burst_keeps_its_order_and_lets_another_user_pass(monkeypatch, company):
    done: list[object] = []
    monkeypatch.setattr(rate_limiter, "perf_counter", lambda: len(done) * 0.6 * rate_limiter.SLICE_S)
    monkeypatch.setattr(rate_limiter, "COMPANY_S", 1e6)

    async def main():
        gate = rate_limiter.RateLimiter()
        if company:
            gate.call("bo", lambda: None)
        for number in range(50):
            gate.call("ann", done.append, number)
        await asyncio.sleep(0)
        gate.call("bo", done.append, "bo")
        gate.call("ann", done.append, 50)
        for _ in range(50):
            await asyncio.sleep(0)

    asyncio.run(main())
    assert done.index("bo") == (4 if company else 50)
    assert [it for it in done if it != "bo"] == list(range(51))
