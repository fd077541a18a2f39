# Bug 1300: damaged records were read as sound

State: fixed

Found by a model, following a lead from bug 1126. One flipped bit in a gateway's store gave a false value in a series. Backups and other gateways copied it. Release cdf9a99a has it too.

**Cause.** SQLite checks no contents, and the store added no check.

**Fix.** Each row has a CRC-32. A stretch has three, so that reading only its steps stays cheap. A read of a damaged stretch or note fails, and names the file. A damaged turn counts as not held, so it is fetched again or listed as a gap.
`backup` takes the sound segments and notes of a damaged file, and fails unless other gateways make up for it. A restore from a damaged backup needs `--accept-loss`. Rows that format 4 wrote have no CRC, and are read as before.

**Test.** `test_a_flipped_bit_never_gives_a_false_value_and_a_copy_takes_what_is_sound`, in `tests/past/test_store.py`, and the last but one in `tests/launch/test_restored_past.py`.

**Cost.** 4 to 12 bytes a row, and one pass over the data on the gateway's disk thread.
