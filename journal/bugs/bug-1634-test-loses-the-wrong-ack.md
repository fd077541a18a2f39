# Bug 1634: a console test lost a subscription's ack in place of the command's

State: fixed

CI failed once in `test_a_command_whose_ack_was_lost_applies_once_after_the_gateway_returns`. The page said `#1 logged` while the gateway was down, where the test expected `Still trying`.

**Cause.** The test dropped the first `Ack` on the socket. A subscription that has no news is answered with an `Ack` too, and in four of six recorded runs that one came first. The test then killed the gateway in a race with the command, and failed if the command's ack got through. The product was right.

**Fix.** The test drops the first ack that has a proof, which only a command's has. So every run now loses the ack that the test names. The three other tests that lose acks drop all of them, and wait for the history instead.

**Test.** That test.

**Cost.** None.
