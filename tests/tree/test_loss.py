"""Which links count as lossy, by the kernel's figures."""

import socket
from random import Random
from types import SimpleNamespace

import pytest

from livesteer.tree.delays import _SPAN_S, _TCP_INFO, Lasting, Loss, Stamper


def link_over(stream):
    return SimpleNamespace(transport=SimpleNamespace(get_extra_info=lambda _: stream), sent_bytes=0, heard_at=0.0)


def slow_spans(spans, segment_bytes=200):
    """Each span has its segments that were resent, sent, and resent needlessly."""
    counts = [0, 0, 0]
    link = link_over(SimpleNamespace(getsockopt=lambda *_: _TCP_INFO.pack(*counts)))
    loss, figure, slow = Loss(link), Lasting(), []
    for number, span in enumerate(spans):
        counts[:] = map(sum, zip(counts, span, strict=True))
        link.sent_bytes += span[1] * segment_bytes
        figure.add(now := number * 1.01 * _SPAN_S, loss.delay_s(now))
        slow.append(figure.value > 0)
    return slow


def lossy(random, share, segments, spans):
    return [(sum(random.random() < share for _ in range(segments)), segments, 0) for _ in range(spans)]


@pytest.mark.parametrize("seed", range(10))
def test_a_lossy_link_is_slow_until_it_has_carried_enough_without_loss(seed):
    slow = slow_spans(lossy(Random(seed), 0.1, 100, 7) + [(0, 5, 0)] * 100)
    assert all(slow[6:20]) and not slow[-1]


@pytest.mark.parametrize("segments", [5, 50, 200, 2000])
def test_an_outage_rare_losses_needless_resends_and_a_full_link_are_not(segments):
    calm = [(0, segments, 0)] * 10
    assert not any(slow_spans([*calm, (segments, segments, 0), *calm]))
    assert not any(slow_spans(lossy(Random(1), 0.003, segments, 100)))
    assert not any(slow_spans([(segments // 5, segments, segments // 5)] * 50))
    assert not any(slow_spans([(segments // 5, segments, 0)] * 50, segment_bytes=1 << 20))


def test_a_childs_next_link_starts_as_lossy_as_its_last():
    old, new = (link_over(SimpleNamespace(getsockopt=lambda *_, n=n: _TCP_INFO.pack(n, 5 * n, 0))) for n in (40, 0))
    loss = Loss(old)
    assert loss.delay_s(0.0)
    (stamper := Stamper(new, float)).go_on_from(loss)
    assert stamper.trip.value == stamper.loss.delay_s(1.0) > 0


def test_the_kernels_figures_are_read():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stream:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.send(b"one")
        loss = Loss(link_over(stream))
        assert loss.delay_s(1.0) == 0 and loss._before == (0, 1, 0)
