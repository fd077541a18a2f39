# Bug 362: nameless commands that were never answered applied twice

State: fixed

[Every command now has a name](../command-names.md), and the guess is deleted. The rest of this page is from before that.

Found by a model, testing the fix of [bug 110](bug-110-nameless-http-command-applies-twice.md). Three equal `add` commands were in flight when a gateway was killed. Each was sent again, and five applied.

**Cause.** The gateway kept one unanswered request for each distinct command, and forgot it after ten minutes.

**Fix.** It keeps each, up to 4,096, for as long as it takes. A repeat settles the oldest.

**What is left.** A repeat that comes while the first still waits, on a connection that a tunnel has dropped without closing. The gateway sees two open connections with equal requests, just as when
two are meant, and its answer to the first is written without error. The finder's two tests show this: one sends equal commands side by side and wants all logged, and the other wants one, and only a pause of a second
tells them apart. A rule on that pause would refuse commands that were meant. `client` and `seq` make it safe, and the manual now names the case.

**Cost.** After a request that got no answer, the next equal one is refused once with 409, however much later it comes.

**Tests.** The first of `tests/found/test_nameless_commands_sent_again.py`, and `test_a_request_that_got_no_answer_is_remembered_however_long_ago` in `tests/front/test_plain_clients.py`. Both failed before. The former's second test is expected to fail.
