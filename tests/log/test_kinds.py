"""Format 4 grows by kinds of entry, and a reader refuses one that it doesn't know."""

from __future__ import annotations

import pytest

from livesteer.log.records import Damaged
from livesteer.log.rules import Draft, Submission
from livesteer.log.state import State
from livesteer.model import entries


def test_a_record_or_snapshot_with_an_unknown_kind_is_refused_and_earlier_ones_are_read(monkeypatch):
    writer, stored = State.empty("run"), []
    with monkeypatch.context() as later_release:
        later_release.setattr(entries, "KINDS", entries.KINDS | {"weather"})
        for seq, kind in enumerate((entries.SCHEDULE, "weather"), 1):
            draft = Draft(writer)
            draft.submit(Submission("ann", 0, seq, b"", b"body", kinds=frozenset([kind])))
            stored.append(draft.record(0))
            writer.apply(stored[-1])
    reader = State.empty("run")
    reader.apply(stored[0])
    with pytest.raises(Damaged, match=r"record 2 .* of the kind 'weather', from a later release"):
        reader.apply(stored[1])
    assert reader.head == 1
    with pytest.raises(Damaged, match="of the kind 'weather'"):
        State.restore(writer.snapshot())
