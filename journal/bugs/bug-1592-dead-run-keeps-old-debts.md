# Bug 1592: commands that had applied could shut a dead run to all others

State: fixed

**How.** In `resumes-lone --seed 1`, on a machine with a load average of over 100, no command was logged for 60 s while the ranks were dead. A burst of 61 commands had applied two seconds before the death, and none was waiting.
A stuck trial keeps no record of its refusals, so we can't prove that this bug was the cause. The simulator shows the same symptom: eleven connections use up their token's credit, all their commands apply, and a rank dies. A minute later, an idle connection's `set` was still refused as overloaded.

**Cause.** A dead run earns nothing, so that it acks only as much as a resume can afford ([bug 294](bug-294-dead-run-acks-unpriced.md)). That also froze the debts for commands that had already run.

**Fix.** At the death, a gateway forgives what is owed for prompt commands, except for as much as those still to apply were charged. Debts for expensive commands stay, and hold back only their user's expensive commands.

**Test.** `test_commands_that_have_applied_do_not_use_up_a_dead_runs_allowance`, in `tests/races/test_expensive_commands.py`. The trial is unchanged.
