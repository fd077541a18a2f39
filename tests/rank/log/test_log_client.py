"""How long rank 0 bears a gateway's silence."""

import time
from types import SimpleNamespace

import pytest

from livesteer import Unavailable
from livesteer.rank.log import log_client
from livesteer.wire import tree


def silences_borne(monkeypatch, tmp_path, failures):
    """What each try allows, if the first ones fail in these ways. A TimeoutError takes all of that time."""
    allowed, left, clock = [], list(failures), SimpleNamespace(now=time.monotonic())

    def fail_in_turn(request, silence_s, working_s):
        allowed.append(silence_s)
        if left:
            clock.now += silence_s if left[0] is TimeoutError else 0.03
            raise left.pop(0)("not now")

    monkeypatch.setattr(log_client, "monotonic", lambda: clock.now)
    monkeypatch.setattr(log_client, "sleep", lambda _: None)
    client = log_client.LogClient(SimpleNamespace(gateways=["one"]), tmp_path)
    monkeypatch.setattr(client, "_try", fail_in_turn)
    client._call(tree.Fetch(0))
    return allowed


@pytest.mark.parametrize("refusal", [Unavailable, ConnectionRefusedError])
def test_prompt_refusals_do_not_lengthen_the_wait_for_a_gateway_that_then_falls_silent(monkeypatch, tmp_path, refusal):
    assert silences_borne(monkeypatch, tmp_path, [refusal] * 10) == [2.0] * 11


def test_a_gateway_that_was_silent_gets_longer_at_the_next_try(monkeypatch, tmp_path):
    allowed = silences_borne(monkeypatch, tmp_path, [TimeoutError, Unavailable, TimeoutError])
    assert allowed == pytest.approx([2.0, 3.0, 3.0, 4.5])
