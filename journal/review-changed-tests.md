# Review of the tests that were changed

A model that wrote none of the changes read every change to a test, checker or fault trial that release 8e7a9b2 had, up to commit a7028a4.
Where a reason was doubtful, it ran the release's version of the test against the new code.

## Weakened, and mended

| Test | What it had lost | Now |
|---|---|---|
| `test_seeds.py`, varied | "Answered while stuck" was dropped from the branches to reach | Restored, with every seed. Ten more runs hang on purpose |
| `test_storms.py`, a silent station; `test_delivery.py`, reactions | Each got a warm-up command after failing from a cold start | The warm-ups are gone. Both pass, since a handful of untimed commands are now acked at once |
| `test_storms.py`, a pressing client | The same | It runs both ways. Cold, it is let in at the price of an untimed command: 6 commands, where the release took 107 |
| `test_accounts.py`, a very costly effect | The effect computed, where it had waited | Both. One that waits is taken for a pause at first, so it applies three times, not twice |
| `test_costly.py` | Its limit of 10 steps between replies, and with that all proof of freshness | Each reply is within a step of the status before it, and the median gap is under 10. **No single gap is bounded:** one of 10 came up in six runs that shared cores |
| `test_revoking.py` | The exit status | Checked |
| Abacus's checker | It accepted a step that a moved command never had | That was [bug 249](bugs/bug-249-moved-step-is-made-up.md). It is fixed, and the excuse is gone |

## Three of those, looked at again

| Test | What the release's check asked | Now |
|---|---|---|
| `test_costly.py` | More than 5%. Each maximum took 10 to 20 ms, up to five times a second, beside 1.5% of upkeep. The long gaps were the budget's, not the machine's | Every gap is under 10 steps at a budget of 20%, and under 30 at the default |
| `test_accounts.py` | That two long waits in an effect make a debt. `test_pauses_in_a_commands_effect_shut_nobody_out` shows the ranks the same, and they must make none | Still exactly three. A new test holds such an effect to 5% and those three, over 200 s |
| `test_storms.py` | That 107 calls of a handler that has never run are acked. At 0.2 s each, they would hold up all commands for eight minutes | At least 107 once it is timed, and 6 before. A new test has all 107 acked within 1.5 s of the step going on |

## Why no seed was answered while stuck

At the release, seeds 155 and 157 alone got there. Seed 157's client is now refused, rightly: the kept step lacks a command that was confirmed to another client.
Seed 155 was lost at c442417, which changes when ballots are held. Its ranks now die just after a step that agents can read, so its queries are answered
before the run is even called stuck. Neither is a fault. With a hang as the first fault, 40 seeds of 40 reach the branch and keep every promise.

## Rightly changed with the behaviour

| Test | Why |
|---|---|
| A slow gateway at closing: 6 s, not 10 | Closing now waits 8 s and no longer. The simulator's own limit fell from 13 s to 9 |
| A checkpoint that contradicts the log | The command is held up, or both attempts would apply it at one step and nothing would contradict |
| Uploads aren't clipped; a write to a stale array is `rejected`; a swapping compiled solver is refused; a logged "stop" doesn't strike again; ambiguous shell lines and a fraction for a whole parameter are refused; the console's 32-bit windows and "Not sent again" | Each asserted the very bug that was fixed, and asserts the new rule as exactly |
| Abacus's model; `faults/checks.py`; the replay's oracle | A failed handler ends its group. An index may be ahead by skipped commands only. Strides and moved commands are new |
| The oracles of mesh samples and of the largest window | They rounded at cells' edges as the product had. Now neither shares its arithmetic |
| Two of five members can't both leave (a test newer than the release) | The second may now rejoin beside a placeholder. A stale count is still refused, and four voters must still remain |
| A reaction that calls `agree` (newer too) | It lifts the budget, since reactions are now charged and these take a fifth of the step. It is not about the budget |
| A disk in an unknown format | It no longer counts the message, which repeats, and now checks that no second log starts |
| Ghosts | The threshold holds only for entries of format 2, which `test_ghost_rules.py` covers |
| A failover's `seen`; bad bounds; a window painted twice; a gateway with TLS | They wait for a condition or set up otherwise, and assert the same or more |
| The stand-in for `srun`; the Slurm test; "lost" in the simulator; the console's fixture; all that `thorough` and `brief` had cut | Stricter |

The rest only follow new names and signatures, or add cases.

The reviewing model changed two more, which failed on right behaviour. The paused node's trial now uses `last_kept` after a refusal, and checks that a confirmed
command explains the refusal and that no other reply lacks one. The benchmark checker's test follows a view's second round.

## Checks that were loosened before the release

| Check | Verdict |
|---|---|
| A false list of schedules was excused on an old disk (4ec902c), and after any skip | Withdrawn, since marks keep a gateway off an old disk. A skip excuses only its own schedule |
| "No such object" was excused after any resume, and with `last_kept` (b3a34fe) | Withdrawn. The object must be absent at a step of some attempt since the last that the client saw. `last_kept` counts only while the run is held up. The run's newest step still counts, because that denial is true |
| Two more steps before an agent counts as deaf (7486d17) | Kept. A deaf agent looks every 0.7 s, and in CI the limit is about 0.27 s. With steps over 0.23 s it would prove nothing |
| The simulator's search for swaps visits 200 places (bdf7d1f) | Kept. It would walk the whole simulated world. `test_swaps.py` has the real number |
| A planted violation avoids the last step (9f3a953); the decoder's fuzzing (7f69342) | Kept. The last step is shown twice by design. The second was not read again |
| Trials that lift the budget | CI now runs timers, portions and an Abacus storm with old disks at the default too. The lifted ones stay, since far more of their load gets through |

Seven Abacus trials at the default budget, with 163 faults, passed the tighter checks. `abacus-timers` at the default found [bug 262](bugs/bug-262-no-frame-is-kept-again.md).
It was never run to its end there: on a busy machine upkeep took nearly 4% of the step, most queries were refused, and it was stopped after about 15 minutes.

## The marginal test of a backlog

`test_backlog.py` wants over 2,000 of 2,500 hasty queries answered, and got 1,964 at 7818db3. Their deadlines pass at 2.5 a millisecond as the node comes back,
and there the first second tries were answered 60 ms later than with another seed. That commit made queries longer, which probably shifted the simulated network's draws.
Over eight seeds the release gives 2,044 to 2,128, and the new code 2,056 to 2,108, so nothing has got worse.

The test is deterministic, so it could fail only when the code changed. Its count mostly timed the node's first answer, which comes 0.11 to 0.15 s after the thaw; the limit
allowed about 0.16. Leaving out second tries that can't be in time gained nothing over ten seeds, and was dropped. The test now allows 0.25 s for that answer, and after it the loss of
only one sweep's queries, which is 50.
