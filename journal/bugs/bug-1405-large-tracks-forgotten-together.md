# Bug 1405: large tracks that are forgotten together can lose their final maps

State: open

A model found it while fixing [bug 1404](bug-1404-final-maps-lost-in-a-resume.md), of which it is the rest. Release cdf9a99a has it too.

**How.** Tracks of over 16 million samples in all are forgotten within a moment, through two gateways, or by a what-if that repeats those `forget`s. The ranks let the first go before any gateway has copied it, and reading it says that there is no such track. It was seen only in the simulator, with a lower limit.

**Cause.** The ranks don't know what the gateways have copied, and never wait for them.

**Tried.** Falling back on the earlier attempt's copy mends a plain resume. In a what-if that copy is of another past, so it would be a wrong answer. Raising the count from 8 to 32 mends small tracks. Raising the samples likewise was weighed and not built: every later checkpoint would carry up to 2 GB of forgotten tracks.

**Test.** The two cases with `held=8` in `tests/tracks/test_overtaken_reads.py` are strict expected failures.
