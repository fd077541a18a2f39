"""The helpers that tests/console/test_tabs.py shares with other tests."""

from __future__ import annotations

import json


class Line:
    """A tab's way to the gateway. While it is cut, the requests named in `lost` are turned away."""

    def __init__(self, within, lost=("Login", "Submit")):
        self.is_cut, self.lost, self.turned_away = False, lost, []
        within.route_web_socket("**/api/ws", self._connect)

    def _connect(self, socket):
        def relay(text):
            request = json.loads(text)
            if not self.is_cut or request["type"] not in self.lost or not has_begun:
                has_begun.append(True)
                return server.send(text)
            self.turned_away.append(request)
            socket.send(json.dumps({"type": "Failure", "id": request["id"], "code": "unavailable", "message": "it is"}))

        server, has_begun = socket.connect_to_server(), []
        socket.on_message(relay)
