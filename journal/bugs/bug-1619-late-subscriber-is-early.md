# Bug 1619: a second subscriber's first interval was too short

State: fixed

A model subscribed twice with `interval_s=4`. The second subscriber's second update came after 0.5 s.

**Cause.** Equal subscriptions share their turns, and a newcomer's first update is out of turn.

**Fix.** A newcomer passes over the turns that fall within its first interval.

**Test.** `test_a_subscriber_who_joins_others_waits_its_own_interval` in `tests/races/test_subscriptions.py`.

**Cost.** Its first interval can be up to twice as long.
