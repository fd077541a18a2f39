"""What becomes of a rank's receipts when there are very many."""

from livesteer.frames import receipts
from livesteer.model.entries import BACKLOG_MAX
from livesteer.rank.log.fates import Fates
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt


def rejected(errors: list[str]) -> list[str]:
    """What is saved for each, if all are rejected at one step."""
    rings = receipts.ReceiptRings(memoryview(bytearray(receipts.BYTES)))
    rings.write([Receipt(ENTRIES, n, n, 0, 7, None, "rejected", True, 0, (0,), it) for n, it in enumerate(errors, 1)])
    return [rings.read(ENTRIES, number).outcome(whole=True).error for number in range(1, len(errors) + 1)]


def test_a_whole_backlog_of_rejections_keeps_its_reasons():
    errors = [f"ValueError: there is no gauge {it}" for it in range(BACKLOG_MAX)]
    assert rejected(errors) == errors


def test_a_reason_that_had_no_room_is_never_replaced_by_a_false_one():
    errors = [f"{it:0240}" for it in range(BACKLOG_MAX)]
    found = rejected(errors)
    assert found[-1000:] == errors[-1000:]
    assert all(it == error or "reason was lost" in it for it, error in zip(found, errors, strict=True))


def test_revisions_that_overrun_their_ring_are_all_kept_for_closing_and_checkpoints():
    fates, count = Fates(None, []), 2 * receipts.KEPT[ACTIONS]
    for number in range(1, count + 1):
        fates.note(Receipt(ACTIONS, number, number, 0, 7, None, "rejected", True, revises=True))
    assert [it.index for it in fates.outcomes() if it.revised] == [*range(1, count + 1)]
