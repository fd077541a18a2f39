# Bug 156: reactions, handlers' waits and effects were not charged

State: fixed

Found by a model, testing the budget. A reaction or a worker thread added 75 to 84%, and an effect on one rank 13 to 22%, while
status said 1 to 2%.

**Cause.** Reactions were subtracted on purpose, handlers were timed by their thread's CPU clock, effects by the least of the
ranks' times, and `applied` counted as no effect.

**Fix.** Commands cost at least the longest that they held any rank, with reactions and with what any effect adds before
`publish`. Steps that take less than usual there are set against those that take more, or the solver's own variation would add up.
Ranks that drift may only be waiting for the slowest, so for them waits don't count.

**Test.** `tests/races/test_expensive_commands.py` holds six ways of costing to the budget. The tester's cases added 5.1 ± 0.7%, 6.9 ±
0.8% and 5.8 ± 2.6% outside the solver's own work, while status said about 4%. Each spell was 5 or 6 s and began with full
savings, which alone are 1 to 2 points.

**Cost.** Refinements now wait for the budget. What a command causes after `publish`, such as more patches, is still free: that is
the simulation that was asked for. A derived field is still timed by its thread's CPU clock.
