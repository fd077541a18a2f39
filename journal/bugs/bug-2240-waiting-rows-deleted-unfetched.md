# Bug 2240: Agents deleted waiting rows that no gateway had fetched

State: fixed

A model found it while it tested the fix of [bug 1950](bug-1950-long-outage-loses-rows.md), which caused it. A run ended in an outage, with 700 MiB of rows on the node's disk. The gateway came back and stalled for 6 s, and 664 of 1,445 rows were then deleted.

**Cause.** A gateway took the last turns to be collected once none had come for a while. It then told the agents that it lacked nothing. A slow disk did the same, since a recall from there is answered later than the question that was meant to follow it.

**Fix.** Once its ranks have closed, an agent says where their turns end, as it does for an earlier attempt. The records count as unsaved until the gateway has come that far. After 5 s with no progress the status gives a reason, so that nothing waits for ever.

**Options.** Agents could ignore that word for what is on their disk. The rows would be safe, but the status would call them saved, and the roles would leave.

**Test.** `test_rows_stay_on_a_slow_disk_and_count_as_unsaved_until_a_gateway_has_them` failed before.

**Cost.** One more message from each node at a run's end.
