"""JSON that a user has typed keeps all of its names, in their order."""

import pytest

from livesteer import BadRequest
from livesteer.client.arguments import from_text
from livesteer.front import text
from livesteer.wire import api
from tests.support.front import websocket as ws
from tests.support.front.http import ECHO

socket = ws.socket
TWICE = '{"Weir": [5, 5], "Quay": [15, 5], "Weir": [25, 5]}'


def test_a_repeated_name_is_refused_in_an_argument():
    with pytest.raises(BadRequest, match="'Weir' is given twice"):
        from_text(TWICE)


async def test_and_in_a_body(web):
    async with web.post(ECHO, data=f'{{"at": {TWICE}}}', headers={"Content-Type": "application/json"}) as answer:
        assert answer.status == 400 and "'Weir' is given twice" in await answer.text()


async def test_and_in_a_message(socket):
    await socket.send_str(f'{{"type": "Query", "id": 9, "object": "water", "view": "echo", "args": {{"at": {TWICE}}}}}')
    assert "'Weir' is given twice" in (await ws.receive(socket)).get("message", "")


def test_a_subscription_keeps_the_order_of_its_gauges():
    text.check_args(asked := api.Subscribe(0, "water", "probe", {"at": {"weir": [1, 1], "bridge": [2, 2]}}))
    assert list(asked.args["at"]) == ["weir", "bridge"]
