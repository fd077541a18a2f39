# Bug 1091: an HTTP command that was being repeated applied in the folder's next run

State: fixed

Found by a model, testing release cdf9a99a. A request whose answer was lost was sent again after a new run had begun in that folder, and applied there.

**Cause.** The next run has the same port and tokens, and an empty log. Python clients compare the run's id at each login, but an HTTP request had no way to name its run.

**Fix.** The header `Livesteer-Run` names it, on any route, and another run refuses the request before it reads it. The manual's recipe sends it.

| Not chosen | Why |
|---|---|
| The next run inherits the last one's names | A request that never reached the first run would still apply in the second. And a script that gives its commands the same names in each run would be refused |
| A run in `born` | It has 17 bits to spare, so two runs could share them. Queries have no `born` |
| Requiring the header | Every released script would stop, though most never outlive their run |

**Test.** `test_a_repeat_that_names_its_run_does_not_apply_in_the_next`, in `tests/front/test_names.py`.

**Cost.** One look-up in each HTTP request's headers.

**A second fix.** A request that names no run has the same bytes whether it is meant for the last run or for this one. But only a token that was valid in the last run can have sent it there.
So a new run marks the folder's tokens as having had an earlier run, and an HTTP command with such a token needs the header. The owner's token is new for each run, and so never does.
Comparing the token's time with the run's was not chosen, since two hosts' clocks may differ, and a run's id has only its local time.

A script that keeps one token across runs must now send the header, and the refusal says so. The check is one flag for each command.
`test_a_repeat_that_names_no_run_does_not_apply_in_the_next` was expected to fail. It had sent each run's own token, which no repeat can do, and now sends one researcher's token to both runs.
