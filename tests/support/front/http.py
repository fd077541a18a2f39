"""The helpers that tests/front/test_http.py shares with other tests."""

import json

import pytest

WINDOW, ECHO = "/api/objects/water/views/window", "/api/objects/water/views/echo"
ADD, ONE = "/api/objects/water/commands/add", {"field": "level", "value": 1}


async def ask(web, method, path, **options):
    async with web.request(method, path, **options) as response:
        assert response.content_type == "application/json"
        return response.status, json.loads(await response.read(), parse_constant=pytest.fail)
