"""The HTTP interface, as curl sees it."""

import asyncio
import json

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from livesteer import Overloaded
from livesteer.front import http, routes, text, tokens
from livesteer.wire import api
from tests.support import new_key
from tests.support.front.http import ADD, ECHO, ONE, WINDOW, ask


async def test_numbers_that_are_not_finite_stay_distinct(web):
    status, body = await ask(web, "GET", f"{WINDOW}?field=level")
    assert status == 200 and body["complete"] and body["missing"] == []
    assert body["result"]["value"] == [[0, "NaN", "Infinity", "-Infinity"], [4, 5, 6, 7]]


async def test_arrays_come_as_bytes_on_request(web):
    async with web.get(WINDOW, headers={"Accept": http.BINARY}) as response:
        assert response.content_type == http.BINARY
        np.testing.assert_array_equal(np.frombuffer((await response.read())[-64:])[2:5], [np.inf, -np.inf, 4])
    assert (await ask(web, "GET", ECHO, headers={"Accept": http.BINARY}))[0] == 200


@pytest.mark.parametrize("shape", [(0,), (3, 0), (9000,), (300, 70), (2, 9000), (2, 3, 5000)])
async def test_a_large_array_is_written_in_slices_to_the_same_text(shape):
    array = np.random.default_rng(1).normal(size=shape)
    array.flat[::97] = np.nan
    written = b"".join(text.to_json_slices({"a": array, "b": [array > 0, np.float32(np.inf)]})[0])
    assert written == text.to_json({"a": array, "b": [array > 0, np.inf]}) + b"\n"
    np.testing.assert_array_equal(np.array(json.loads(written)["a"], float), array)


async def test_a_nul_in_a_string_is_not_taken_for_an_arrays_place():
    value = {"\0": "\0", "a": np.arange(9000), "b": "\0"}
    assert json.loads(b"".join(text.to_json_slices(value)[0])) == value | {"a": list(range(9000))}


async def test_arguments_come_from_the_query_string_or_the_body(served, web):
    _, body = await ask(web, "GET", f"{ECHO}?region=0,-1,2.5,.5&text=area.geojson&seen=1,4,2&timeout=3")
    assert body["result"]["value"] == {"region": [0, -1, 2.5, 0.5], "text": "area.geojson"}
    assert (served.gateway.requests[-1].seen, served.gateway.requests[-1].timeout_s) == (api.Seen(1, 4, 2), 3)
    _, body = await ask(web, "POST", ECHO, data='\ufeff{"text": "é",\r\n"region": "sea"}\r\n'.encode())
    assert body["result"]["value"] == {"text": "é", "region": "sea"}


@pytest.mark.parametrize(
    ("method", "path", "data", "expected", "words"),
    [
        ("GET", f"{WINDOW}?field=nope", None, 400, "no such"),
        ("GET", f"{ECHO}?timeout=nan", None, 400, "timeout"),
        ("GET", f"{ECHO}?text=1&text=2", None, 400, "repeated"),
        ("GET", "/api/history?after=1&after=2", None, 400, "repeated"),
        ("GET", "/api/objects/water/gather?field=level&region=a&region=b", None, 400, "repeated"),
        ("GET", "/api/history?limt=3", None, 400, "limit"),
        ("POST", f"{ECHO}?text=a", b'{"text": "b"}', 400, "both"),
        ("POST", ECHO, b"[1]", 400, "JSON object"),
        ("POST", ECHO, b'{"text": NaN}', 400, "JSON object"),
        ("POST", ECHO, b'{"text": 1%s}' % (b"0" * 40), 400, "cannot be sent"),
        ("POST", ECHO, "{}".encode("utf-16"), 400, "UTF-8"),
        ("POST", ECHO, b'{"text": ' + b"[" * 100_000, 400, "JSON object"),
        ("POST", ECHO, b" " * (9 << 20), 413, "size"),
        ("POST", f"{ADD}?seq=2", None, 400, "go together"),
        ("PUT", "/api/budget", None, 400, "empty"),
        ("GET", ADD, None, 405, "use POST"),
        ("GET", "/api/nothing", None, 404, "/api/objects"),
    ],
    ids=lambda value: str(value)[:30],
)
@pytest.mark.filterwarnings("ignore:Sending a large body")
async def test_a_bad_request_is_told_why(web, method, path, data, expected, words):
    status, body = await ask(web, method, path, data=data)
    assert (status, body["code"]) == (expected, "bad_request") and words in body["message"]


async def test_an_incomplete_answer_is_an_error_unless_allowed(served, web):
    served.world.missing = [api.Gap("node1", [2, 3], "silent")]
    status, body = await ask(web, "GET", WINDOW)
    assert (status, body["code"]) == (503, "incomplete") and "node1 (ranks 2-3: silent)" in body["message"]
    assert await ask(web, "GET", f"{WINDOW}?allow_partial") == (200, body["reply"])
    assert body["reply"]["result"]["mask"] == [[False] * 4, [True] * 4] and not body["reply"]["complete"]


async def test_several_views_come_in_order_or_as_one_error(served, web):
    questions = [{"object": "water", "view": "echo", "args": {"text": "hi"}}, {"object": "water", "view": "window"}]
    status, body = await ask(web, "POST", "/api/query_all?last_kept=1", json=questions)
    assert (status, body["replies"][0]["result"]["value"]) == (200, {"text": "hi"})
    assert body["replies"][1]["result"]["value"][1] == [4, 5, 6, 7] and served.gateway.requests[-1].last_kept
    for wrong in ([], questions * 33, [questions[0] | {"region": "town"}], [*questions, {"object": "x", "view": "y"}]):
        assert (await ask(web, "POST", "/api/query_all", json=wrong))[0] == 400
    served.world.missing = [api.Gap("node1", [2, 3], "silent")]
    status, body = await ask(web, "POST", "/api/query_all", json=questions)
    assert (status, body["code"], len(body["reply"]["replies"])) == (503, "incomplete", 2)


async def test_overload_says_when_to_retry(served, web):
    served.gateway.intercept = lambda request, respond: not respond(api.Failure.of(0, Overloaded("busy", 1.5)))
    async with web.get(ECHO) as response:
        assert (response.status, response.headers["Retry-After"]) == (429, "2")
        assert (await response.json())["retry_after_s"] == 1.5


async def test_a_numbered_command_can_be_repeated_and_is_its_users_own(served, web):
    first = await ask(web, "POST", f"{ADD}?client=me&seq=1", json=ONE)
    assert first[1]["index"] == 1 and await ask(web, "POST", f"{ADD}?client=me&seq=1", json=ONE) == first
    status, body = await ask(web, "POST", f"{ADD}?client=me&seq=1", json=ONE | {"value": 2})
    assert (status, body["final"]) == (400, True)
    other = {"Authorization": f"Bearer {tokens.issue(served.folder, 'bo', True)}"}
    _, body = await ask(web, "POST", f"{ADD}?client=me&seq=1&wait=1", json=ONE, headers=other)
    assert (body["index"], body["outcome"]["status"]) == (2, "applied")
    _, body = await ask(web, "GET", "/api/history")
    assert [record["command"]["user"] for record in body["records"]] == ["ada", "bo"]


async def repeat_over_websocket(served, web, args):
    """The answer to client "me"'s first command, sent again with these arguments."""
    async with web.ws_connect("/api/ws") as socket:
        await socket.send_json({"type": "Login", "id": 0, "token": served.token})
        await socket.receive_json()
        again = {"client": "me", "born": 0, "seq": 1, "object": "water", "command": "add", "args": args}
        await socket.send_json({"type": "Submit", "id": 1, **again})
        return await socket.receive_json()


async def test_a_command_is_the_same_in_any_order_of_its_keys(served, web):
    ring = [[[0, 0], [1, 0], [1, 1], [0, 0]]]
    args = ONE | {"region": {"type": "Polygon", "coordinates": ring}}
    turned = {"region": {"coordinates": ring, "type": "Polygon"}} | dict(reversed(ONE.items()))
    first = await ask(web, "POST", f"{ADD}?client=me&seq=1", json=args)
    assert first[0] == 200 and await ask(web, "POST", f"{ADD}?client=me&seq=1", json=turned) == first
    assert (await repeat_over_websocket(served, web, turned)).items() >= {"type": "Ack", "id": 1, "index": 1}.items()
    status, body = await ask(web, "POST", f"{ADD}?client=me&seq=1", json=args | {"value": 2})
    assert status == 400 and body["final"] and "never reuse" in body["message"] and served.gateway.log.head == 1


async def test_a_numbered_command_in_doubt_says_how_to_repeat_it(served, web):
    gateway = served.gateway
    gateway.intercept = lambda request, respond: not gateway.serve(gateway.callers[-1], request, lambda lost: None)
    status, body = await ask(web, "POST", f"{ADD}?timeout=0.01&client=me&seq=1", json=ONE)
    assert (status, body["final"]) == (503, False)
    gateway.intercept = lambda request, respond: isinstance(request, api.Await)
    again = {name: body[name] for name in ("client", "seq", "born")} | {"wait": 1, "timeout": 1}
    status, body = await ask(web, "POST", ADD, json=ONE, params=again)
    assert (status, body["index"], body["outcome"], gateway.log.head) == (202, 1, None, 1)


async def test_tokens_decide_who_may_watch_and_steer(served, web):
    for header in ("", "Bearer wrong", f"Basic {served.token}"):
        for path in ("/api/status", "/metrics", f"/api/status?token={served.token}", "/%61pi/status"):
            assert (await ask(web, "GET", path, headers={"Authorization": header}))[0] == 401
    watcher = {"Authorization": f"Bearer {tokens.issue(served.folder, 'cy', False)}"}
    assert (await ask(web, "GET", "/api/session", headers=watcher))[1]["user"] == "cy"
    assert (await ask(web, "POST", ADD, json=ONE, headers=watcher | new_key()))[0] == 403
    assert (await ask(web, "PUT", "/api/budget", json={"budget": 0.5}, headers=watcher))[0] == 403
    assert await ask(web, "PUT", "/api/budget", json={"budget": 0.02}) == (200, {"budget": 0.02})
    tokens.revoke(served.folder, "cy")
    assert (await ask(web, "GET", ECHO, headers=watcher))[0] == 401
    assert served.gateway.log.head == 0


@pytest.mark.parametrize("origin", ["http://127.0.0.1:1", "null"])
async def test_a_page_from_another_origin_is_refused(served, web, origin):
    for method, path in (("POST", ADD), ("OPTIONS", ADD), ("GET", "/api/ws")):
        async with web.request(method, path, json=ONE, headers={"Origin": origin}) as response:
            assert response.status == 403 and "Access-Control-Allow-Origin" not in response.headers
    assert (await ask(web, "POST", ADD, json=ONE, headers={"Origin": served.url} | new_key()))[1]["index"] == 1


async def test_only_the_consoles_files_are_served_and_with_a_strict_policy(served, web, tmp_path, monkeypatch):
    monkeypatch.setattr(routes, "STATIC", tmp_path / "static")
    routes.STATIC.mkdir()
    (routes.STATIC / "index.html").write_text("<p>hello")
    (tmp_path / "private.txt").write_text("private")
    async with web.get("/", headers={"Authorization": ""}) as response:
        assert (await response.text(), response.content_type) == ("<p>hello", "text/html")
        assert "default-src 'self'" in response.headers["Content-Security-Policy"]
    assert (await ask(web, "GET", "/..%2Fprivate.txt"))[0] == 404


async def test_metrics_are_in_prometheus_format(served, web):
    await ask(web, "GET", ECHO)
    async with web.get("/metrics") as response:
        families = text_string_to_metric_families(await response.text())
    samples = {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}
    assert samples["livesteer_overhead_ratio",] == 0.0125
    assert samples["livesteer_nodes", "silent"] == samples["livesteer_holding_up", "node1"] == 1
    assert samples["livesteer_gateway_events_total", "Query"] == 1


async def test_a_malformed_request_puts_no_token_in_the_log(served, caplog):
    caplog.set_level("DEBUG")
    reader, writer = await asyncio.open_connection(*served.front.address.split(":"))
    writer.write(f"GET /api/status HTTP/1.1\r\nAuthorization: Bearer {served.token}\r\r\n\r\n".encode())
    assert b"400" in await reader.readline()
    writer.close()
    assert served.token[3:20] not in caplog.text


@pytest.mark.parametrize("path", ["views/{1}", "commands/{1}"])
async def test_names_may_hold_braces(served, web, path):
    await ask(web, "POST", f"/api/objects/T{{1}}/{path}", headers=new_key())
    assert [request.object for request in served.gateway.requests] == ["T{1}"]
