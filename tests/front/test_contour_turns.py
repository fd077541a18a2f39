"""One user's requests for contours take turns, and are ahead of nobody else's."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np

from livesteer.front import gis, tokens
from tests.front.fake import until


async def test_a_user_has_one_picture_at_a_time_and_it_is_counted(served, web, tmp_path, monkeypatch):
    fetched, may_end, memory = [], threading.Event(), served.front.connections.memory

    async def windows(self, request, spec, asked, options):
        fetched.append(asked[0]["field"])
        return [SimpleNamespace(value=np.zeros(1 << 20), contours=lambda *_, **__: may_end.wait(60))]

    async def spec(*_):
        return SimpleNamespace(name="water", fields=("eager", "modest"))

    async def ask(field, timeout=60, **headers):
        async with web.get(
            f"/api/objects/water/contours?field={field}&levels=1&timeout={timeout}", headers=headers
        ) as it:
            return it.status

    monkeypatch.setattr(gis.GisRoutes, "_windows", windows)
    monkeypatch.setattr(gis.GisRoutes, "_spec", spec)
    try:
        asking = [asyncio.create_task(ask("eager")) for _ in range(5)]
        await until(lambda: fetched)
        assert await asyncio.wait_for(ask("eager", timeout=0.2), 20) == 429
        asking.append(
            asyncio.create_task(ask("modest", Authorization=f"Bearer {tokens.issue(tmp_path, 'bob', False)}"))
        )
        await until(lambda: memory.bytes_max - memory.free >= 16 << 20)
        assert fetched == ["eager", "modest"]
    finally:
        may_end.set()
    assert await asyncio.gather(*asking) == [200] * 6
