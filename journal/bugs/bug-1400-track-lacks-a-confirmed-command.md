# Bug 1400: a track could lack its reader's confirmed command

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** After `add(...).wait()`, `tracked()` gave a step before the add in 22 to 29 of 60 reads, if somebody had just read the track. That took four nodes, two stations and steps of 20 ms, and no fault.

**Cause.** `Tracks.fetch` reused a held sheet that was as new as the newest step of which the gateway had heard. While ranks answer for themselves, that news is up to half a second behind the news of a command.

**Fix.** A held sheet of an open track must also have the confirmed commands. `recorded`, `series` and `orders` were tried for the same mistake in the simulator, and the first two and `alarms` on real processes. They didn't have it.

**Test.** `test_a_reading_has_its_readers_confirmed_commands_though_the_gateway_holds_a_recent_sheet`, in `tests/tracks/test_overtaken_reads.py`.

**Cost.** The first reading after a command fetches the track again.
