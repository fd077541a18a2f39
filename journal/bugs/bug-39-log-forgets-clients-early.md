# Bug 39: the log forgot a client after 20 to 150 others, not 16,384

State: fixed

Three models found it, testing commands, the clients, and a record of clients' requests. Once 20 to 150 clients had each had 256 commands
refused, a repeat got `forgotten`. So did every new HTTP client that gave no `born`.

The table of clients also stopped at 8 MiB, and dropped whole clients to stay under that.

Raising the cap would not do: 16,384 clients with 256 long refusals each is 9 GB, and the table is in every snapshot. But the answers are in
the records anyway. So at the cap the least recent clients now shed only their answers, and keep their last number and position. A repeat of a
shed answer is searched for backwards from there, outside the rounds, so it delays no other command. The stored format is the same.

`tests/log/test_repeats.py` failed without the fix, and passes on all three stores.

Cost: such a repeat reads the log back as far as its command.
