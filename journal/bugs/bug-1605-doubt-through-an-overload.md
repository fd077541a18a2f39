# Bug 1605: a command stayed in doubt for as long as gateways had no room

State: fixed

A model found it by freezing the ranks under a flood, and killing a gateway. The longest doubts were 42 and 53 s.

**Cause.** A copy that died with a gateway may be in the log, so the client can't refuse the command itself. It withdrew such a command after other refusals, but never after `Overloaded`. The gateway's own rule needs eight successors, which a window of one never sends.

**Fix.** Once an overloaded gateway can't take it by its deadline, the client withdraws it, which needs no room. A command with no lost copy was already refused at that moment, so this deletes a special case.

**What failed, and what is left.** The finder's patch waited 10 s beyond the deadline first, which needs a constant and gains nothing.

**Test.** `test_a_command_whose_copy_died_with_a_gateway_is_settled_though_the_others_have_no_room_for_it` in `tests/races/test_doubts.py`.

**Cost.** None.
