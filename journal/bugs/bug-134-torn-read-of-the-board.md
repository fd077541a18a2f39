# Bug 134: a torn read of the board raised in an agent's thread

State: fixed

Seen by two models, testing clients and checking a record, as a `ZeroDivisionError` in a thread that moves arrays. Neither could
repeat it. In the thread that fetches a scatter's array it would have blocked all commands.

**Cause.** `struct.pack_into` clears a record before it fills it, and the agent read the ranks' state with no check, so it could see a ballot with no income.

**Fix.** The state is followed by its CRC-32, and a reader keeps the last that it saw whole. A sequence number would not do: until
the agent has given ranks their places they all write, and one that dies halfway would leave it odd for good. The fetching thread now
outlives any error. Receipts were written in the same way, so a row's number is now written last, and a reader reads until two copies agree.

**Tests.** `test_the_ranks_state_is_never_read_half_written` in `tests/frames/test_board.py` reproduces it at once, with a process
that writes flat out. `tests/bulk/test_fetcher.py` raises the error in the fetching thread. The cost is a checksum of 144 bytes at each read and write.
