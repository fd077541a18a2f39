import aiohttp
import pytest

from tests.front.fake import serving


@pytest.fixture
async def served(tmp_path):
    async with serving(tmp_path) as served:
        yield served


@pytest.fixture
async def web(served):
    async with aiohttp.ClientSession(served.url, headers={"Authorization": f"Bearer {served.token}"}) as session:
        yield session
