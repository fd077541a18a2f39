# Bug 1031: a subscription that was held back said nothing

State: fixed

A model found it, testing release cdf9a99a: maps stood still for 25 and 35 s with no error. Those two causes were mended, but a user's own debt could still stop one for minutes.

**Cause.** The gateway dropped every `Overloaded` of a subscription's queries, and tried again.

**Fix.** Once an update can't be had within the subscription's timeout, for want of budget or memory, its subscribers get that error, not marked `final`. The console then asks by itself, as after any failure.
The Python client logs it once for each wait, and waits on. Raising would have ended the loops of released programs, which were told that subscriptions only skip steps. A first update has always had a timeout, and now raises `Overloaded` there.

**Cost.** A first update is given up after three quarters of its timeout.

**Tests.** `tests/races/test_held_subscriptions.py`. The console's side was read, and not run.
