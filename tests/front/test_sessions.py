"""Tickets and session keys: what they open, and what ends them."""

from __future__ import annotations

import asyncio
import os
import subprocess

import aiohttp
import pytest

from livesteer import Unavailable
from livesteer.cli.console import console_link
from livesteer.front import seals, sessions, tokens
from livesteer.launch.folder import issue_owner_token
from tests.front.fake import serving
from tests.system.support import LIVESTEER


async def new_ticket(url: str, token: str) -> str:
    link = await asyncio.to_thread(console_link, url, token)
    assert link.startswith(f"{url}/#ticket=") and token not in link
    return link.partition("=")[2]


async def log_in(url: str, secret: str, is_page: bool = False) -> dict:
    """It always names its origin, as some programs' libraries do."""
    async with aiohttp.ClientSession() as web, web.ws_connect(f"{url}/api/ws", origin=url) as socket:
        await socket.send_json({"type": "Login", "id": 1, "token": secret} | ({"is_page": True} if is_page else {}))
        return await socket.receive_json()


async def test_a_ticket_works_once_and_has_its_tokens_rights(served):
    ticket = await new_ticket(served.url, tokens.issue(served.folder, "ben", False))
    answers = await asyncio.gather(*(log_in(served.url, ticket) for _ in range(4)))
    (session,) = [it for it in answers if it["type"] == "Session"]
    assert (session["user"], session["can_steer"]) == ("ben", False)
    assert sum("has been used" in it.get("message", "") for it in answers) == 3
    assert await log_in(served.url, session["key"]) == session


async def test_a_ticket_expires(served, monkeypatch):
    early, late = [await new_ticket(served.url, served.token) for _ in range(2)]
    clock = served.front.connections.clock
    for ticket, age_s, kind in ((early, sessions.TICKET_S - 100, "Session"), (late, sessions.TICKET_S, "Failure")):
        monkeypatch.setattr(served.front.connections.sessions, "_clock", lambda age_s=age_s: clock() + age_s)
        assert (await log_in(served.url, ticket))["type"] == kind


async def test_a_ticket_is_known_only_to_its_gateway(tmp_path):
    async with serving(tmp_path, 2) as served:
        ticket = await new_ticket(served.urls[0], served.token)
        assert [(await log_in(url, ticket))["type"] for url in served.urls[::-1]] == ["Failure", "Session"]


async def test_one_users_many_tickets_displace_only_their_own(served, monkeypatch):
    monkeypatch.setattr(sessions, "TICKETS_MAX", 2)
    made = [await new_ticket(served.url, tokens.issue(served.folder, "ben", False))]
    made += [await new_ticket(served.url, served.token) for _ in range(3)]
    assert [(await log_in(served.url, it)).get("user") for it in made] == ["ben", None, "ada", "ada"]


async def test_revoking_a_token_ends_its_tickets_and_keys(served):
    ticket = await new_ticket(served.url, served.token)
    key = (await log_in(served.url, served.token))["key"]
    tokens.revoke(served.folder, "ada")
    for secret in (ticket, key):
        assert "revoked" in (await log_in(served.url, secret))["message"]
    with pytest.raises(Unavailable, match="revoked"):
        await new_ticket(served.url, served.token)


async def test_a_key_cannot_be_changed_into_anothers(served):
    key = (await log_in(served.url, tokens.issue(served.folder, "ben", False)))["key"]
    steerer = sessions.KEY_PREFIX + tokens.digest_of(served.token)
    for forged in (steerer, f"{steerer}.{key.partition('.')[2]}", f"{steerer}.é", key[:-1]):
        assert (await log_in(served.url, forged))["code"] == "unauthorized"


@pytest.mark.parametrize(("mode", "is_printed"), [(0o600, True), (0o640, False), (0o604, False)])
@pytest.mark.parametrize("words", [("console",), ("token", "add", "ben")])
def test_no_secret_is_printed_into_a_file_that_others_can_read(start_cluster, tmp_path, words, mode, is_printed):
    cluster = start_cluster(nodes=1, ranks=1)
    output = tmp_path / "slurm-1.out"
    with output.open("w") as file:
        output.chmod(mode)
        done = subprocess.run([*LIVESTEER, *words, "--dir", cluster.folder], stdout=file, stderr=file, check=False)
    assert (done.returncode == 0) == is_printed
    assert ("others can read" in output.read_text()) != is_printed
    assert ("ls_" in output.read_text() or "lst_" in output.read_text()) == is_printed


async def sign_out(url: str, *ended: dict) -> int:
    receipts = [it["receipt"] for it in ended]
    async with aiohttp.ClientSession() as web, web.post(f"{url}/sign-out", json=receipts) as answer:
        return answer.status


async def test_one_tokens_many_sign_outs_keep_nobody_else_from_signing_out(served):
    url, watcher = served.url, tokens.issue(served.folder, "ben", False)
    for _ in range(10):
        ended = [await log_in(url, watcher) for _ in range(100)]
        assert await sign_out(url, *ended) == 204
    extra, other = await log_in(url, watcher), await log_in(url, served.token)
    assert await sign_out(url, extra, other) == 400  # They share a browser.
    assert "signed out" in (await log_in(url, other["key"]))["message"]
    assert await sign_out(url, *ended, await log_in(url, served.token)) == 204
    tokens.revoke(served.folder, "ben")  # This is the refusal's advice.
    served.front.connections.keyring.refresh(30)
    assert await sign_out(url, extra) == 204
    assert len(served.front.connections.keyring.banned) == 1002


async def test_a_folders_next_run_keeps_its_revoked_tokens_and_not_its_ended_sessions(served):
    session = (await log_in(served.url, served.token))["receipt"].partition(".")[0]
    tokens.revoke_digests(served.folder, [session, digest := tokens.digest_of(served.token)])
    issue_owner_token(served.folder, resumed=True)
    assert set(tokens.revoked_digests(served.folder)) == {session, digest}
    issue_owner_token(served.folder, resumed=False)
    assert digest in (revoked := tokens.revoked_digests(served.folder)) and session not in revoked


async def test_a_persons_sign_out_ends_all_their_consoles_and_no_program_or_later_console(served):
    url, token = served.url, served.token
    for _ in range(2):
        first, second, program = [await log_in(url, token, is_page) for is_page in (True, True, False)]
        assert await sign_out(url, first) == 204
        assert "signed out" in (await log_in(url, second["key"]))["message"]
        later = await log_in(url, token, is_page=True)
        assert await sign_out(url, second) == 204  # This receipt comes late.
        kinds = [(await log_in(url, it["key"]))["type"] for it in (first, second, program, later)]
        assert kinds == ["Failure", "Failure", "Session", "Session"]


@pytest.mark.parametrize("rest", ["", ".", "é.é", "00.00", "04" + "1" * 128 + ".00", "a.b.c"])
async def test_a_malformed_seal_is_refused(served, rest):
    assert (await log_in(served.url, sessions.SEAL_PREFIX + rest))["code"] == "unauthorized"


def test_each_gateway_has_its_own_key_for_seals():
    places = [(authority, ("127.0.0.1", port)) for authority in (b"a", b"b") for port in (7400, 7401)]
    assert len({seals.offer(*it)["key"] for it in places * 2}) == 4


def test_a_link_that_is_printed_under_ssh_is_to_https(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1)
    for more, scheme in (({}, b"http://"), ({"SSH_CONNECTION": "192.0.2.1 50000 192.0.2.2 22"}, b"https://")):
        link = subprocess.check_output([*LIVESTEER, "console", "--dir", cluster.folder], env=os.environ | more)
        assert link.startswith(scheme)
