"""The rules for commands and outcomes, on every store."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from livesteer.log import Forgotten, Refusal, Refused, export, history, read_script, state
from livesteer.log.rules import Draft
from livesteer.model.entries import BACKLOG_MAX, ENTRY_BYTES_MAX, Outcome, genesis
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.wire.api import PIPELINE_MAX
from tests.log.helpers import NO, Sender, all_entries, check_log, command, fill
from tests.log.members import until


async def test_commands_submitted_together_share_a_record_and_keep_their_order(log):
    heads = []
    log.on_change = lambda: heads.append(log.head)
    assert await asyncio.gather(*[log.submit(command("a", seq)) for seq in range(1, 101)]) == list(range(1, 101))
    assert (log.position, heads) == (1, [100])
    assert await log.hash_at(0) == genesis(log.run_id)
    assert await log.hash_at(7) == (await log.entries(6, 1, 0))[0].hash


async def test_a_repeat_gets_the_first_answer_whatever_its_gateway_now_thinks(log, reopen):
    other = await reopen()
    assert await asyncio.gather(log.submit(command("a", 1)), log.submit(command("a", 1))) == [1, 1]
    assert await other.submit(command("a", 1, refusal=NO)) == 1
    with pytest.raises(Refused):
        await log.submit(command("a", 2, refusal=Refusal("overloaded", "busy", 0.25)))
    with pytest.raises(Refused) as refused:  # a copy that sat in a frozen gateway, which found nothing wrong with it
        await other.submit(command("a", 2))
    assert (refused.value.code, refused.value.message, refused.value.retry_after_s) == ("overloaded", "busy", 0.25)
    assert await other.submit(command("a", 3)) == 2


async def test_a_reused_number_never_gets_the_old_ack(log):
    await log.submit(command("a", 1))
    with pytest.raises(Refused, match="another command"):
        await log.submit(replace(command("a", 1), digest=b"other"))
    assert log.head == 1


async def test_a_gap_is_not_logged(log, reopen):
    lagging = await reopen()
    with pytest.raises(Unavailable, match="before command 1"):
        await log.submit(command("a", 2))
    assert log.position == 0
    await log.submit(command("a", 1))
    assert await lagging.submit(command("a", 2)) == 2  # it catches up before it speaks of a gap


async def test_a_full_backlog_refuses_until_steps_are_saved(log):
    await fill(log, BACKLOG_MAX)
    with pytest.raises(Refused) as refused:
        await log.submit(command("a", 1))
    assert refused.value.code == "overloaded" and refused.value.retry_after_s
    await log.save_outcomes(1, [Outcome(1, 5)])
    with pytest.raises(Refused):
        await log.submit(command("a", 1))
    assert await log.submit(command("a", 2)) == BACKLOG_MAX + 1


async def test_the_largest_entries_fit_and_larger_ones_are_refused(log):
    large = [replace(command("a", seq), body=os.urandom(ENTRY_BYTES_MAX)) for seq in range(1, 9)]
    assert await asyncio.gather(*map(log.submit, large)) == list(range(1, 9))
    assert [len(await log.entries(0, 9, size)) for size in (1, 2 * ENTRY_BYTES_MAX)] == [1, 2]
    with pytest.raises(Refused, match="bytes"):
        await log.submit(command("a", 9, pad=ENTRY_BYTES_MAX))


async def test_sealing_takes_its_place_in_line(log):
    before = log.submit(command("a", 1))
    assert await log.seal(1) == await before == 1
    with pytest.raises(Refused, match="ended"):
        await log.submit(command("a", 2))
    assert await log.submit(command("a", 1)) == 1


async def test_outcomes_are_saved_as_a_prefix_and_never_change(log):
    await fill(log, 4)
    assert await log.save_outcomes(1, [Outcome(2, 11)]) == 0
    assert await log.save_outcomes(1, [Outcome(2, 11, pieces=3), Outcome(1, 10), Outcome(4, 12)]) == 2
    assert await log.save_outcomes(1, [Outcome(2, 99), Outcome(3, None, "not_applied")]) == 2
    assert await log.save_outcomes(1, [Outcome(index, 12) for index in (3, 4, 5)]) == 4
    assert await log.outcomes(0, 3) == [Outcome(1, 10), Outcome(2, 11, pieces=3), Outcome(3, 12)]


async def test_many_large_outcomes_are_saved(log):
    await fill(log, 200)
    failures = [Outcome(index, 1, "failed", 0, tuple(range(4096)), "\ud800" * 9000) for index in range(1, 201)]
    assert await log.save_outcomes(1, failures) == 200


async def test_an_old_attempt_can_neither_save_nor_seal(log, reopen):
    lagging = await reopen()
    await fill(log, 1)
    assert await log.begin_attempt("n", None) == 2
    for late in (lagging.save_outcomes(1, [Outcome(1, 5)]), lagging.seal(1)):
        with pytest.raises(BadRequest, match="attempt 1"):
            await late
    assert (lagging.saved, lagging.sealed) == (0, False)


async def test_a_forgotten_client_is_never_taken_for_a_new_one(log, reopen, monkeypatch):
    monkeypatch.setattr(state, "CLIENTS_MAX", 3)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 1)
    for name in "adcb":
        await log.submit(command(name, 1, born=log.position))
    for gateway in (log, await reopen()):
        with pytest.raises(Forgotten):
            await gateway.submit(command("a", 1, born=0))
        assert await gateway.submit(command("d", 1, born=1)) == 2
    assert await gateway.submit(command("e", 1, born=gateway.position)) == 5
    with pytest.raises(Forgotten):  # the snapshot kept the table's order, so the least recent client went
        await gateway.submit(command("d", 1, born=1))


async def test_a_new_name_needs_no_position_however_many_were_forgotten(log, reopen, monkeypatch):
    monkeypatch.setattr(state, "CLIENTS_MAX", 3)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 1)
    assert [await log.submit(command(f"key{n}", 1)) for n in range(20)] == list(range(1, 21))
    gateway = await reopen()
    assert await gateway.submit(command("key20", 1)) == 21
    for n in range(18):
        with pytest.raises(Forgotten):
            await gateway.submit(command(f"key{n}", 1))


def test_a_snapshot_that_lists_no_forgotten_names_may_have_forgotten_any():
    earlier = state.State(b"", b"", position=9, horizon=5)
    draft = Draft(state.State.restore(earlier.snapshot()))
    with pytest.raises(Forgotten):
        draft.submit(command("a", 1, born=4))
    assert draft.submit(command("a", 1, born=5)) == 1


async def test_a_client_from_beyond_the_end_shows_that_records_were_lost(log):
    with pytest.raises(Unavailable, match="lost records"):
        await log.submit(command("a", 1, born=7))


async def test_receipts_cover_exactly_a_full_pipeline(log):
    await fill(log, PIPELINE_MAX + 1)
    assert await log.submit(command("filler", 2)) == 2
    with pytest.raises(Forgotten):
        await log.submit(command("filler", 1))


async def test_a_long_log_reopens_from_a_snapshot_and_reads_from_the_store(
    reopen, frequent_snapshots, monkeypatch, tmp_path
):
    monkeypatch.setattr(history, "CACHED_MAX", 8)
    monkeypatch.setattr(history, "SCAN_RECORDS", 4)
    log, lagging = await reopen(), await reopen()
    with pytest.raises(Refused):
        await log.submit(command("refused", 1, refusal=NO))
    await log.set_budget(0.02)
    sender = Sender("a", [log], window=2)
    for step in range(130):
        await sender.send()
        await log.save_outcomes(1, [Outcome(index, step) for index in sender.acks[-2:]])
    await until(log.store.load_snapshot)
    assert state.State.restore(await log.store.load_snapshot()).position > 80
    again = await reopen()
    assert (again.head, again.saved, again.budget, again.position) == (260, 260, 0.02, log.position)
    with pytest.raises(Refused, match=NO.message):
        await again.submit(command("refused", 1))
    for gateway in (again, lagging):
        await check_log(gateway, [sender])
    entries = await all_entries(log)
    for after in (200, 0, 77, 1, 255, 130):
        assert await again.entries(after, 9, 1000) == entries[after : after + 9]
        assert await again.outcomes(after, 3) == [Outcome(i, (i - 1) // 2) for i in range(after + 1, after + 4)]
    await export(again, tmp_path / "copy")
    script = read_script(tmp_path / "copy")
    assert (script.run_id, script.entries, script.steps) == (log.run_id, entries, [i // 2 for i in range(260)])


async def test_three_gateways_append_at_once(reopen, frequent_snapshots):
    logs = [await reopen() for _ in range(3)]
    senders = [Sender(f"client{number}", logs) for number in range(9)]

    async def run(sender):
        for _ in range(40):
            await sender.send()

    await asyncio.gather(*map(run, senders))
    assert sum(log.conflicts for log in logs)
    for log in logs:
        await check_log(log, senders)


@pytest.mark.parametrize("place", ["memory", "etcd"], indirect=True)
async def test_an_idle_gateway_hears_of_records(log, reopen):
    other, changed = await reopen(), asyncio.Event()
    other.on_change = changed.set
    await log.submit(command("a", 1))
    await asyncio.wait_for(changed.wait(), 60)
    assert other.head == 1


async def test_closing_answers_all_that_wait(log):
    waiting = log.submit(command("a", 1))
    await log.close()
    for future in (waiting, log.submit(command("a", 2))):
        with pytest.raises(Unavailable, match="closed"):
            await future
