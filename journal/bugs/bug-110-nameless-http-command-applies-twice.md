# Bug 110: A repeated HTTP command with no name applied twice

State: fixed

[Every command now has a name](../command-names.md), and the guess is deleted. The rest of this page is from before that.

Found by a model, testing the clients. `curl --max-time 2 --retry 3` added 1 twice during a slow step. Each request with no `client` is given a new name, so the log can't know it again.

## Fixed

A gateway can know that it never answered: the client hung up, got a 503, or the gateway died. It remembers those requests. When the same one comes again, it first voids the earlier.
If that was never logged, the new one takes its place. If it was, the new one is refused once, with 409 and the index. Answering with the earlier ack was rejected, since a second command that was meant
would then be acknowledged and lost.

The first fix kept this in memory, and counted a restart among the cases beyond help. It isn't one. Each nameless command now has an empty file on the gateway's disk, from before it is sent until its answer is written.

**Tests.** Three in `tests/front/test_plain_clients.py`, and `tests/front/test_repeats_after_a_restart.py`, which kills a real gateway. All failed before.

**Cost.** A file is made and removed for each nameless command. It isn't synced, so it outlasts the process but perhaps not the machine. While the disk is hung or full, [such commands are refused](bug-430-repeat-behind-a-voided-note.md).

## Why the rest stays

**An answer that is lost after it was written.** Take two users of `add 1`. One gets the answer and sends the command again on purpose; the other's answer is dropped by a proxy, and curl sends it again.
The gateway has read and written the same bytes in both cases, and TCP acknowledged them in both. One must apply twice and the other once, so any rule is wrong for one of them. HTTP says the same: a POST isn't safe to repeat.

**Another gateway.** A repeat comes because the first gateway is silent or gone, and only that one knows whether it answered. The log could tell the second that an equal command was logged lately, but not
that it went unanswered. Refusing on that alone would refuse every second `add 1` behind a load balancer. Logging each answer would double the log's syncs, and leave the first case as it is.

**A request that is still waiting** can't be told from a parallel one either: see [bug 362](bug-362-equal-nameless-commands.md).

An `Idempotency-Key` header was weighed, and not built. curl sends none unasked, and whoever can add one can give `client` and `seq`.

Refusing all nameless commands would break every example in the released manual. `client` and `seq` make both cases safe. A test of the first is expected to fail.
