# Conflicts, a history that can be searched, and owners

## The problem

Forty people send commands to one run. In a trial with several tokens, two of them added 300 and 100 to an inflow of 900 that both had read, and it ended at 1,000. One put back a saved bed and erased another's wall.
A `set` ended a colleague's surge, and anybody could forget anybody's map. To learn who had changed an estuary, one had to read the whole history.

A week at four commands a second is 2.5 million commands. At that size `based_on` was to slow an ack by a tenth at most, and a filtered page was to take under 100 ms, with every store.

## Where a conflict is decided

The log's round already decides each request against the newest state, and stores refusals, so that a repeat gets its first answer. A conflict is one more such refusal, with the indices of the entries in its way.
That is why it holds with three gateways and through crashes, with no new protocol. A gateway's own check would race with the other gateways. A check on the ranks would cost them time, and leave the command in the history.
In the simulator, forty clients each add 1 twice while each gateway in turn is killed. With `based_on` the log holds the values 1 to 80 in order. Without it, the log begins 1, 1, 1.

A command's footprint is worked out from its logged body alone (`model/footprint.py`), so logs of formats 1 to 5 need no migration. Among a solver's arguments only a region is logged as a list of four or six numbers, or as GeoJSON.
Only a line and an array's extremes need more, which is the size of a coarsest cell, and their entries carry that as `margin`.

## The index

A write is a box in six dimensions: object, field, user, x, y and z. A name is the unit interval at its CRC-32, a parameter's is mirrored below zero, and "all fields" is an interval that covers both.
Conflicts and all four filters are then one search, for boxes that share volume with a probe. A row holds its low ends and its negated high ends, so the test is one `<` for each column.

| Option | Why not, or what it gave |
|---|---|
| Keep the index in the log's snapshot | A snapshot is written after every 4 MB of log, and the index has 100 MB. Not built |
| float32 boxes, with an exact test of each candidate | Strips that only touch, at edges such as thirds, would all be candidates, and those are the writes that must never conflict. Not built |
| A tree of boxes | Half of the searches have no region, and a plain scan of 2.5 million rows takes 23 ms. Not built |
| Tables of 4,096 rows, where a column with few values is a byte for each row | 40 bytes for a write. **Chosen** |
| Fetch the matching entries from the store | The store has no index, so a scattered entry takes a bisection, and on etcd a pack. Even 100 of the newest 4,000 entries took 80 to 145 ms |
| Each gateway keeps an archive: the tables, and the bodies and outcomes in compressed pages of 32 | Any page in 6 to 37 ms, the same with both stores. A restart loads it in 0.4 to 0.6 s, where reading the log takes 129 s (SQLite) or 198 s (etcd). It takes 421 MB of disk. **Chosen** |

The archive names a record of the log by its tag, which covers all earlier records. So a log that was restored or rolled back never meets another history's archive.
It holds outcomes as they were first saved, and forks are applied as it is read.

Through a real gateway on that log, the Python client got filtered pages in 6 to 39 ms, and HTTP in 40 to 44. On a gateway with no archive yet, the first page of a rare user's commands took 76 s.
That is the price of an upgrade or a restore of a week's log. Its profile is flat: checksums, decoding and footprints each take a fifth or less.

## What each change gained

The figures are from `tests/log/measure_search.py`, on a shared machine. They time the log alone, with no gateway's checks and no network, so a given cost is a larger share here than a client sees.

| Change | Before | After |
|---|---|---|
| Read the entries that the archive lacks in rising order, since the store is read ahead and never back | The newest page of one user: 80 ms | 35 ms |
| Archive pages as soon as 64 entries are settled, and not a block at a time | The same on etcd: 64 ms, and 147 at worst | 8 ms |
| Test the newest rows as tuples in Python, and decode a body once for the round and its record | 64 acks at once: 3.5 ms, and 6.7 with `based_on` | 3.4 and 4.5 |
| A long search pauses for 2 ms after every 12 tables while the log has requests, where it only yielded after every 48 | Others' acks rose from 0.87 to 4.4 ms | From 0.90 to 0.97. The search itself went from 11 to 87 ms |

A wrong guess: yielding to the loop once a millisecond seemed polite enough. But an ack takes about five turns of the loop, and each of them then waited for a slice.

Through the blocking client, beside Saltmarsh with a short log, the median ack was 2.77, 2.91 and 3.09 ms in three runs of 1,500 commands, and 2.78, 2.97 and 3.13 with `based_on`.
**A miss:** in a burst of 64 commands, `based_on` adds 17 µs to each, which is 22 to 32% of what the log alone takes. Each command is tested against all the earlier ones of its round.

That miss was looked at again. The round's own rows were kept in a `Footprints`, which also fills a table that nobody read. A plain list, and no search of the index when the basis is the log's head, took the referee's CPU time for one command
from 15.1 to 13.1 µs, or from 14.0 to 10.4 at the head. It is 3.9 with no `based_on`. A tenth of the log alone would be 6 µs more than that, so the miss stands there, and the rest is spread over half a dozen small calls.
A client doesn't see it. Before that change, bursts of 64 `add`s through the asyncio client and a real gateway were acked in 70.1, 91.2 and 97.5 ms, and with `based_on` in 70.0, 95.1 and 94.1 (medians of 60 alternating pairs, on eight quiet cores).
The log alone took 3.9 ms of that, and 16 to 40% more with `based_on`.

## Owners, and what is in force

`log/acting.py` keeps the entries that may begin or end a schedule or a forcing, with their outcomes, in the log's state. Nothing there is marked as in force. That is worked out when it is asked, so a skip or a resume needs no repair.
The log can't know when a series is over, since no outcome says so. A submission therefore carries the model time that its gateway has heard, and a `follow` counts as over once that has passed its last point.
An outcome from the ranks would be exact, but would have added a kind of action to replays and resumes.

Four places used to say which monitors are in force. What became of them:

- `Book` now lists all four kinds from the log's entries and outcomes. `active()` reads it, as do `orders()` and tracks when no rank is left. The code that merged the stored list with the log's tail is gone.
- `RunState.monitors_sent` is gone. A new monitor is checked against the ranks' list, the log's later entries, and the commands in this gateway's queue. So it also sees what other gateways have logged.
  The queue must count: without it, a client that sends many records at once would have them acked and then rejected, where it should get `Overloaded`.
- The ranks' `Monitors` stays, since the ranks must work with no gateway.
- `RunPosition` still stores the ranks' list, but only for what the log lacks: that a monitor was stopped for its cost, and the monitors of a checkpoint that is newer than a restored log. It can't be derived from the log.
  The ranks decide a stop at a boundary, with no gateway, so they would have to report it as an outcome. And a restored log would still lack the checkpoint's monitors, their firings and the attempts that led to it.

One thing broke on the way. A read of a track waits until the commands about its name have applied. With the log as the source, that included a `forget` which a resumed run would reach only hundreds of steps later. So it doesn't wait during a catch-up.

## What a test by several users found

Twelve clients added 1 to one parameter with `based_on`, through three gateways that were killed five times. The log held 1 to 798 in order, beside 9,536 conflicts.

A conflict first raised the index in the client's `seen`, which means "known to be applied". But the entry in the way is only logged. While the run was dead, the client's monitors and `orders()` waited for it, and after an end that left it `not_applied`, so did all its queries.
The gateway could have lowered that index for an ended run, but then a gateway that had missed a resume would have hidden a client's own command. So `Seen.awaited` holds it apart, only views wait for it, and an ended run drops it.
Subscriptions were overlooked, so a loop that read from one retried on an update that lacked the cause: in one of the first two seeds, with four such loops. Queries, the gateway's subscribers and the client's waiting updates now all ask `Seen.index_due`.

A console's test had failed once with a later `set` logged and the earlier `follow` missing. The guess was a sleeping tab. In fact a gateway that had just restarted, and had heard of no objects yet, refused the series for good with "there is no object".
The tab showed that error and gave up its place. Stopping the agent across the restart shows it every time. `RunState.spec` now raises `Unavailable` until the gateway has heard.

## How far a write reaches

[A second trial](console-together.md#a-second-trial) lost a levee that was written with `resample="max"`, which reaches every cell that its region touches. Only a line had a margin.
`tests/commands/test_footprints.py` now makes random commands as a gateway does, runs them on real ranks, and checks that the place of every value that changed lies in the footprint. Two writes to one value then always overlap.
The margin had to grow in two more ways than the trial had shown. A 3-D box needs it along z. And a gateway doesn't know how large an unstructured mesh's cells are, so there such a write counts as everywhere. Entries that were logged before this keep their narrow boxes.

## What acts later

The first design said that a schedule or a forcing counts where it is logged, and never again, and that an alarm writes nothing. The same trial lost work in three ways by that, so we left that design on purpose: no silent overwrite matters more.
The rule now is that **to other users, whatever acts later counts until its last write.** One's own schedules and forcings still count only where they are logged. Otherwise a `set` with a basis could never end its user's own forcing.

An index can't say whether a reply shows a schedule's action, since an action has no entry. So a command now carries its basis's step and model time too, which raised the protocol to 9.

| For a write whose basis lacks an earlier schedule's action | Why not, or what it gave |
|---|---|
| Conflict with every schedule that waited at the basis | It needs only the log. But one schedule for next week would refuse every careful write to its place until then, and a loop that looks again would never end. Not built |
| Conflict only if the log or the gateway knows that it has acted | The action can run between the log's decision and the write. In the simulator, with writes sent 8 ms later in each round, the 24th round lost the schedule's value |
| Also conflict if it is due within some seconds | No time is sure, since the budget can delay a command. Not built |
| The second, and the log names the first waiting schedules in the entry (`precedes`), so the ranks reject it if one of those has acted | Exact. Only such an entry costs the ranks anything: it can't share a vote. **Chosen** |

| For a schedule or an alarm that has a basis, and a later write to its place | Why not, or what it gave |
|---|---|
| Refuse `based_on` there | A scheduled put-back has a clear meaning. Not built |
| Drop the action | A levee's repair would quietly disarm somebody's alarm, and its user may have left. Not built |
| Refuse the later write, unless it has `override` | The one who would lose work is told, at once, and a forcing already works so. **Chosen** |

The log's state keeps each such entry's boxes (`Deferred` in `log/acting.py`), for as long as it keeps its moves: at least the newest 4,096 schedules, and 32 writes of a parameter. A snapshot from before this change lacks those of its waiting schedules, so they count only where they were logged.

A bare index has no step. To take the step of its entry would be safe, but once another user's schedule had acted, no fresh look could clear the conflict until somebody logged a command. So it took the newest step that its sender had `seen`. That [lost writes](bugs/bug-1750-bare-index-overwrites-a-schedule.md), and it now takes its entry's.

### What is not known

A new tester found two silent overwrites in the first version of this rule, and both read an unknown as safe. A basis with a step and no model time, as the shell and HTTP give it, was taken to be of the present time, so a forcing that had run out since was overlooked.
And a cancel with no outcome was taken to apply, though the action can run first. In the simulator the 24th round then lost the schedule's value. The rule now is that **what is not known counts as "may have written", and a newer reply must settle it.**

| For a basis with no model time | Why not, or what it gave |
|---|---|
| Take it as older than everything | One forcing that had ever run out would refuse every such write to its parameter, however often its user looked. Not built |
| Make the shell and HTTP give the time | Users would copy a float by hand, and a bare index would still have none. Not built |
| The gateway lists the times of the steps that it has heard, and gives the latest that is not after the basis | That is never too late. At most 4,096 are kept, and the step that is used is early by at most a 16th of the basis's age, beyond the gaps between reports. **Chosen** |

| For a write behind a cancel that has no outcome | Why not, or what it gave |
|---|---|
| Name the schedule in `precedes` | The ranks know only that it no longer waits, so a cancel that worked would reject the write too. They would have to keep and checkpoint which ones were cancelled. Not built |
| A conflict that names the cancel last, unless the basis shows that cancel | The next query waits for the cancel, so one look settles it. It also refuses writes behind a cancel that will work, until that has an outcome. **Chosen** |

The first try named the cancel only while the action's own outcome was unknown too. The next look then came from a kept step three steps before the action, and conflicted again. With no cancel that can still happen, since a query waits for entries and not for actions.
To raise the step in the client's `seen` would cure it, but a bare index would then pass on a retry with no look at all.

A `set`, a `follow` or a `forget` with no outcome is still taken to apply. Otherwise a user who ends a forcing with `override` would be refused for the very next `set`. [The ranks have the last word](bugs/bug-1752-forcing-ended-behind-a-rejected-command.md) on forcings.

### The cost

The referee scans the deferred entries for each command. With 0, 40 and 1,000 schedules of another user waiting on the same field, it took 4, 11 and 69 µs of CPU time for a plain write, and 5, 29 and 446 µs for one with a basis
(the best of seven times 200 calls, on a busy machine). Generators in the test of two boxes had made the last figure 2,392. So with hundreds of waiting schedules, `based_on` slows an ack by more than the tenth that was aimed at.
