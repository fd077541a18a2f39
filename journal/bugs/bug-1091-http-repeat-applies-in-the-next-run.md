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
So each start notes in the folder's tokens the first run in which they were valid, and in any other run an HTTP command with such a token needs the header. The owner's token is new at each start, and so never does.
Comparing the token's time with the run's was not chosen, since two hosts' clocks may differ, and a run's id has only its local time.

A script that keeps one token across runs must now send the header, and the refusal says so. The check is one comparison for each command.
`test_a_repeat_that_names_no_run_does_not_apply_in_the_next` was expected to fail. It had sent each run's own token, which no repeat can do, and now sends one researcher's token to both runs.

**What a tester found.** That fix first marked tokens with a flag, at each new run. A folder can also go back to an earlier run, with `--resume --run`, and there the flag erred both ways.
A token of the later run was taken with no header, so its repeat could apply in the earlier one. A token of the earlier run was refused in its own run, as it also was after a new start that had failed.
Noting the run's id ends both, and `test_a_token_needs_no_header_in_its_first_run_and_needs_one_in_every_other` failed before.
One needless refusal is left: a token that is made between two runs counts as the last one's, since nothing says that its gateway had ended. The header cures it, and the manual's recipe has always sent that.

**Review of the changed test,** by a model that had not written it. It is stricter. The old form sent each run's own token, so any rule that passed it would have refused the owner's ordinary requests. The new one keeps the load and `logged == [1, 0]`, and adds the statuses.
