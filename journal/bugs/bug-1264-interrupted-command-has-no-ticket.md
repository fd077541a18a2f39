# Bug 1264: an interrupted command had no ticket, and applied all the same

State: fixed

A model found it, testing the clients. Release cdf9a99a has it too.

**How.** With a frozen gateway, Ctrl-C or `asyncio.wait_for` ended the call. The error had no `ticket`, so by the manual the command would never apply. It was sent again, and applied twice.

**Cause.** Only the library's own errors were given tickets.

**Fix.** Whatever interrupts a blocking command or its `wait` gets the ticket, and a note. In asyncio, the command's future has the ticket.

**The other half.** `wait_for` makes its `TimeoutError` after the library's last chance to run, so that can't have a ticket. But the harm is the retry, and the client sees that. It remembers each command that was cancelled after it was sent, and answers the next equal one with `Unavailable` and the first one's ticket, once. Two equal `add`s may both be meant, so this is an error and never a silent repeat, and a caller who has used the ticket is not stopped. Raising for *any* next command was proposed, and would have refused unrelated ones.

| Not chosen | Why |
|---|---|
| Withdraw a cancelled command | Its first copy is ahead on the same connection, so the gateway logs that first |
| Answer a cancellation with `Unavailable` | It was tried on a bare future, whose `cancel` set an error with a ticket. `wait_for` then gave that ticket. But a task that retries on the error outlived 20 cancellations of 20, and a future can't tell a timeout's cancellation from any other |
| Take the next equal command for a repeat | Two equal `add`s may both be meant |

**Test.** `tests/client/test_interruptions.py` failed before. Its expected failure demanded a ticket on asyncio's own error, which no fix could give, and is now a test that the retry is not logged.

**Cost.** One callback for each command.

The manual had said that any error with no ticket means that the command never applies. It now says so only of a `SteeringError`.
