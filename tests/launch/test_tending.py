"""What `livesteer tend` does between finding hosts lost and replacing them."""

from __future__ import annotations

import asyncio
from types import SimpleNamespace

from livesteer.launch import tending
from livesteer.launch.folder import write_cluster
from livesteer.launch.losses import ROUND_S, Answer
from tests.launch.test_losses import laid_out


async def test_a_host_that_returns_while_another_waits_for_a_quorum_keeps_its_place(tmp_path, monkeypatch):
    silent, replaced = set(), []

    async def ask(_, host, port):
        return Answer.NONE if host in silent else Answer.ACCEPTED

    async def replace_host(folder, old, new, with_node):
        await asyncio.sleep(2 * ROUND_S)
        silent.discard("g2")
        replaced.append(old)

    monkeypatch.setattr(tending.Prober, "ask", ask)
    monkeypatch.setattr(tending.topology, "replace_host", replace_host)
    write_cluster(tmp_path, laid_out())
    tender = tending.Tender(tmp_path, SimpleNamespace(status=None), ROUND_S, print)
    await tender._mend(is_idle=False)
    silent.update(["g1", "g2"])
    await tender._mend(is_idle=False)
    assert replaced == ["g1"]
