"""`init` puts a lone machine's station on 127.0.0.1, which is the host that a user calls localhost."""

from __future__ import annotations

import pytest

from tests.support.deployment import deployment, until


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
def test_the_gateway_starts_beside_the_station(tmp_path, host):
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", host)
        site.role("station")
        until(lambda: "serving agents" in site.output("station"), "the station")
        gateway = site.role("gateway")
        until(lambda: "serving clients" in site.output("gateway") or gateway.poll() is not None, "the gateway")
        assert gateway.poll() is None, site.output("gateway")
