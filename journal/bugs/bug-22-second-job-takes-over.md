# Bug 22: a second job took over a running one while an agent was down

State: fixed

Found by a model, testing commands. It needed steps of 0.3 s or more.

**Cause.** With some ranks unheard, the gateway wanted a new step in each of five quarter seconds.

**Fix.** It watches the ranks that it can hear until they finish a step, which refuses the newcomer, or until they are found dead, stopped
or stuck, which lets it in.

**Test.** `test_a_second_job_is_refused_while_the_first_runs_with_an_agent_down`, in `tests/races/test_attempts.py`. It failed before the
fix and passes with it, and so does the finder's script on real processes.

**Cost.** Taking over from a job that has lost a node, and whose other ranks still live, waits until that job counts as stalled: three
steps' time. After 45 s the newcomer is refused, and told to end the old job.
