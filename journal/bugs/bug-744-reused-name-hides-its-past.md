# Bug 744: a reused name hid the earlier order's data, or showed it as the new one's

State: fixed

A model found it, testing release cdf9a99a.

**How.** A series had 8,194 steps before its name was used again, and 46 after. With `last_kept`, an old maximum was served for a new minimum.

**Cause.** The gateway's book and its copies of tracks went by name. The ranks dropped a forgotten track as soon as its name was taken, or eight more were forgotten, whether it had been copied or not.

**Fix.** All go by the order's index. `orders(forgotten=True)` lists the earlier ones, and `order=` reads one. The ranks keep a track whose name is taken, and a `forget` waits if it would push out one that has no copy. Refusing reused names would have broken the documented way to arm an alarm again.

**Test.** `test_a_reused_name_hides_nothing` and the two after it, in `tests/past/test_keeping.py`.

**Cost.** New notes in the store; format 4's are still read. A gateway counts only the `forget` commands that it has sent or seen applied, so over eight at once through different gateways can still push a track out.
