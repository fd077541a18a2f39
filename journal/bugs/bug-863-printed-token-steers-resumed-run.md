# Bug 863: an owner's token that an earlier release had printed steered the resumed run

State: fixed

**Found by.** A model, reading the records of release cdf9a99a.

**How it showed.** Up to 8e48277, `run` and `demo` printed the owner's token, often into a batch job's output. It still worked after an upgrade and `--resume`.

**Cause.** Every earlier token was adopted, and revoking this one was left to the reader of the changelog.

**Fix.** In a local run's folder, a start or `token adopt` revokes the owner's tokens of those releases.
A token that cdf9a99a has already adopted is stored just as that release's own are, so there `token revoke owner` is still needed.

**Test.** `test_an_owners_token_that_was_printed_does_not_steer_the_resumed_run`, in `tests/front/test_earlier_tokens.py`.

**Cost.** A copy of such a run's old `connection.json` stops working.
