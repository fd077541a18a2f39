# Telling the truth about a command

## The problem

`BadRequest`, `Unauthorized` and `Overloaded` promise that a command never applies. A gateway's "overloaded" speaks only for the
copy that it was sent, and another copy may be in a frozen gateway, or already in the log. And a refused number can't simply be
skipped or reused: the log takes n only after n - 1.

## The choice

The client counts each command's live copies: those sent, less those turned away before the log. It raises one of the three
errors only for a logged refusal, or when the count is zero. Then the number stays empty for ever, which also dooms every copy of
its pipelined successors, so they are numbered again under a new client name. Anything else at the deadline is `Unavailable`,
with the ticket.

The alternative was to log a void for each such number. That needs a write to the log just when the gateway says that it has no
room, or when the token may not write at all. Voiding remains for `ticket.withdraw()`, and for a refusal with other copies live.

A command in doubt is sent on rather than voided. The user asked for it, its successors may depend on it, and `withdraw` is there
for those who have changed their minds. A command that is still unsent at its deadline is dropped, and has no ticket.

A seeded test mixes cut and frozen links, refusals, late commits and short deadlines, and compares every answer with the real
log. It passes 120 seeds (`LIVESTEER_CLIENT_SEEDS=120`). With the count replaced by "believe the last refusal", 8 of 60 seeds
failed, as did the three cases of the test written for that race.

## How many in flight

The first version kept 256 commands in flight whatever happened. A gateway lets one client queue only about as many as have
lately been applied. So a burst of mesh commands, which the ranks apply within the budget, was resent whole after every ack.

3,000 commands called at once, a 4 s timeout, one SQLite gateway, 4 ranks, steps of about 6 ms, three runs each on a busy machine:

| On Overloaded, the window | Parameter sets a second | Sends for 1,040 to 1,430 acked `add`s | The other `add`s ended in |
|---|---|---|---|
| Stays at 256 | 4,950 to 8,780 | 11,300 to 16,400 | Nearly all `Unavailable` |
| Halves | 2,350 to 6,510 | 4,700 to 6,300 | `Overloaded`, but for 1 |
| Drops to 1 (chosen) | 2,820 to 5,320 | 3,260 to 3,690 | `Overloaded`, but for 0 or 1 |

Each ack adds one to the window. The fixed window is quicker for cheap commands, and is in commit ff2e675. It lost because it
loads the gateway most when that is refusing work, and leaves commands in doubt: in an 8 s run, at least 313 of them, since a
successor that is told "its predecessor is missing" can't be sure that it wasn't logged.

A wrong guess: that the lost speed came from retrying on the 50 ms tick. An exact timer with a least window of 16 gave 2,300 and
3,140 sets a second, and left 16 and 32 commands with `Unavailable`. It was taken out.
