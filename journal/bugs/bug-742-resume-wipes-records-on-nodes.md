# Bug 742: with three gateways, a waiting resume wiped steps that the nodes still held

State: fixed

A model found it, testing release cdf9a99a.

**How.** All gateways were down as the run died. The first to hear one node let the next attempt begin, and the record lacked the whole outage.

**Cause.** The gateway fetched the last turns only if it already heard every rank, and for 5 s at most.

**Fix.** Before a new attempt it waits until all stations have had time to link, asks the nodes afresh, and goes on for as long as turns come. A question to all nodes then shows that no answer is still on its way.

**Test.** `test_a_resume_takes_the_last_steps_whichever_part_is_late[station]`, in `tests/past/test_keeping.py`.

**Cost.** In the simulator, `attach` for a run with records took 0.5 s in three seeds and 1.5 s in one, where it took 0.02 s. If a gateway has just started and a station stays away, it takes up to 21 s.
