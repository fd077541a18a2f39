# Bug 422: a subscriber that had the last step never saw closing's commands

State: fixed

A model, testing the core, read it in the code. The subscription's last update differed from the run's final state.

**Cause.** At the end, only a later step made an update. WebSocket subscriptions always repeated the last.

**Fix.** More applied commands make one too. So the last step comes twice in that case, the second time with a higher `index`.

**Test.** `test_a_subscriber_gets_the_last_step_again_only_if_closing_changed_it`, in `tests/rank/publishing/test_after_the_end.py`.
