# Bug 1711: under a cadence, an alarm's action came up to 44 steps late, and a near schedule could be too late

State: fixed

A model found it at steps of 10 ms, beside other clients' load. Actions came 8 to 44 steps after their alarms, where the manual allows about ten.

**Cause.** A firing waited through the rests for one ballot to find it, and through more for the next to apply it. It could then wait for the budget to allow a meeting.

**Fix.** The agent notes in the mailbox the last entry that may be urgent. At a rest, a rank that sees that takes the entries in, and if one is a firing, a cancel, or a schedule within two cadences, it says so in one word of the reduction. The rests then end. An entry can end only as many rests as the cadence has steps, so one that is stuck can't take the cadence away. A firing doesn't wait for a meeting either, unless a backlog is ahead of it. The finder's five actions then took 10, 10, 4, 5 and 4 steps.

To take entries in at every rest needed no word in the mailbox, but taking them in is much of what a cadence saves. To count every schedule as urgent would have let a timetable of far ones end all rests.

**Test.** The first two tests of `tests/simulator/test_urgent_entries.py` failed before.

**Cost.** An urgent entry costs about two more ballots. A rest's reduction has one more word. With [the flags](../one-set-of-flags.md), a rest takes 5.3 µs where it took 4.1, with warm caches.
