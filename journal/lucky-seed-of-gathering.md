# A test of the cadence passed by its seed

`test_commands_gather_only_between_the_steps_of_a_cadence` allowed a command five steps from its ack, at a cadence of three. It began to fail after a change to the agents' disks, which touches no command and only shifts the simulator's random delays.

| Build | Commands that took 3, 4, 5 and 6 steps, over 16 seeds at steps of 5 ms | Seeds with no 6 |
|---|---|---|
| Release 0.3.0 | 120, 180, 148, 32 | 2, of which one was the test's |
| With the change | 121, 174, 157, 28 | 3 |

So the system is unchanged, and the limit was wrong. An acked command can reach the nodes just after the ranks have cast that step's ballot.

The test now counts the same five steps from the first ballot that the command can catch, allows it one step to get there, and runs three seeds. It passed on all 16. A first try counted from the step at which the agents had the command, and still gave a 6 in two seeds, since the ranks may by then have voted.

That allowed six steps in all. So the old limit is back in the three cases that meet it, and is [an expected failure](bugs/bug-2321-six-steps-at-a-cadence-of-three.md) in the fourth.
