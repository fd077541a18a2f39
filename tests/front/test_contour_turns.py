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


async def test_slow_pictures_hold_nobody_beyond_their_timeout(served, web, tmp_path, monkeypatch):
    may_end, running = threading.Event(), []

    async def windows(self, request, spec, asked, options):
        def contours(*_, **__):
            return asked[0]["field"] == "quick" or running.append(1) or may_end.wait(60)

        return [SimpleNamespace(value=np.zeros(1), contours=contours)]

    async def spec(*_):
        return SimpleNamespace(name="water", fields=("slow", "quick"))

    async def ask(user, field, timeout):
        headers = {"Authorization": f"Bearer {tokens.issue(tmp_path, user, False)}"}
        async with web.get(
            f"/api/objects/water/contours?field={field}&levels=1&timeout={timeout}", headers=headers
        ) as it:
            return it.status

    monkeypatch.setattr(gis.GisRoutes, "_windows", windows)
    monkeypatch.setattr(gis.GisRoutes, "_spec", spec)
    try:
        slow = [asyncio.create_task(ask("hog", "slow", 60))]
        await until(lambda: running)
        assert await asyncio.wait_for(ask("bob", "quick", 20), 30) == 200
        slow += [asyncio.create_task(ask(f"hog{it}", "slow", 60)) for it in range(1, gis.TRACERS)]
        await until(lambda: len(running) == gis.TRACERS)
        assert await asyncio.wait_for(ask("cy", "quick", 0.2), 30) == 429
    finally:
        may_end.set()
    assert set(await asyncio.gather(*slow)) == {200}
