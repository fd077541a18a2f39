"""The routes that the page leaves work to refuse what they can't use."""

from __future__ import annotations

import base64
import json
import urllib.error
import urllib.request

from livesteer.front import tokens
from tests.console.support import SALTMARSH

PICTURE = {"object": "water", "data": bytes(32), "columns": 2, "extent": [0, 0, 9, 9], "unit": "m", "levels": [1]}
PICTURE |= {"lines": False, "field": "depth", "step": 1, "time": None, "complete": True}
FILE = {"object": "breach", "parameter": "inflow", "name": "a.csv", "data": b"0,1\n5,2\n"}
REFUSED = [
    ("contours", PICTURE | {"columns": 3}, "whole rows"),
    ("contours", PICTURE | {"extent": [0, 0, 0, 9]}, "extent"),
    ("contours", PICTURE | {"levels": []}, "levels"),
    ("contours", PICTURE | {"data": b""}, "data"),
    ("contours", PICTURE | {"object": "sky"}, "sky"),
    ("series", FILE | {"data": b""}, "no row of numbers"),
    ("series", FILE | {"data": "0,1".encode("utf-16")}, "not UTF-8"),
    ("series", FILE | {"data": b"5,1\n0,2\n"}, "must increase"),
    ("series", FILE | {"data": b"0,1e9\n"}, "at most 5000"),
    ("series", FILE | {"data": bytes(5 << 20)}, "data"),
    ("series", FILE | {"parameter": "rain"}, "no parameter"),
]


def test_bad_pictures_and_files_are_refused_with_their_cause(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)

    def post(route, body, token=cluster.token):
        data = json.dumps(body | {"data": base64.b64encode(body["data"]).decode()}).encode()
        address, headers = f"{cluster.urls[0]}/api/console/{route}", {"Authorization": f"Bearer {token}"}
        try:
            response = urllib.request.urlopen(urllib.request.Request(address, data, headers))
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    for route, body, cause in REFUSED:
        status, text = post(route, body)
        assert status == 400 and cause in text, text
    watcher = tokens.issue(cluster.folder, "ana", False)
    assert [post("contours", PICTURE, watcher)[0], post("series", FILE, watcher)[0]] == [200, 403]
    assert json.loads(post("series", FILE)[1])["args"]["values"] == [1, 2]
    with cluster.connect() as run:
        assert run.history() == []
