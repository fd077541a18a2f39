# Bug 877: a shared subscription stood still for another user's debt

State: fixed

**Found by.** A model, testing release cdf9a99a.

**How it showed.** Two users watched one dear view, and the first asked a dear question. The second had no update, and no error, for 35 s.

**Cause.** A topic was charged to its earliest subscriber alone, and waited in that one's line.

**Fix.** It is asked for at the pace of the most eager subscriber who can afford it, and charged to that one. Once a second, a topic that is stuck in one user's line moves to another who has room.
Splitting each cost among the subscribers was weighed, but a slow one would then pay for a quick one's steps. So was moving on after any wait, but under overload a topic would keep losing its place.
A subscription that its own user can't afford still skips steps with no message. The status names that user.

**Test.** `tests/races/test_shared_topics.py`. On real processes the second user had 4 updates in those 35 s, as many as with a view of their own.

**Cost.** One more question to the scheduler for each evaluation of a topic.
