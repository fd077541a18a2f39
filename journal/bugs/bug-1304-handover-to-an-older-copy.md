# Bug 1304: a serving gateway was handed over to an older copy of its data

State: fixed

Found by a model, testing as an operator. A token that was revoked between the copy and `spare --replace` steered again. After a command in that while, the successor refused all commands. Release cdf9a99a has it too.

**Cause.** Nothing checked that the successor had the gateway's data.

**Fix.** No copy of a serving gateway's data stays whole, so comparing them would only narrow the gap. `spare --replace` leaves a new file in its data folder, and refuses if the gateway doesn't find it.
A model, testing that, got past it with a frozen gateway, and with plain `replace` in the copy. Both are refused now. A copy of a gateway that has ended since can't be told from a whole one, as in [bug 802](bug-802-one-disk-and-live-backups.md).

**Test.** `test_a_serving_lone_gateway_is_handed_over_only_with_its_own_data_and_tells_its_folder`, in `tests/launch/test_replacing.py`.

**Cost.** With no shared disk, the gateway is down while its data is copied.
