# What the health check measures

`needs_person` was raised within a second by a lost station, which costs users nothing, and never by a log whose sync hung. No metric gave a wait.

**Narrowing `needs_person` lost.** A log member that stays away does need a person, though every user is served, and released scripts go by that exit status.
So there are two signals: `unserved` is for paging, and `needs_person` for tickets.

| Rule for `unserved` | Verdict |
|---|---|
| A trial query and command at each check | A command would fill the log, and a query would wake every node |
| A p99 above a bound | The wait is mostly for the step, which may take 25 ms or 16 s |
| The share of all requests that fail | One user who floods is refused so that the others are served. Timeouts that are too short are a user's own |
| **Known causes, and refusals counted by user** | Chosen |

A node counts as lost only once queries give it up, so an agent's restart doesn't fail the check. Refusals count when most users have had over a tenth refused, in two spans of 5 s.
Those thresholds were not tuned.

The histograms are plain lists, which become Prometheus's families only at a scrape. That library's own histogram takes a lock for each value, and would have to be imported at each restart.
They time a request inside the gateway, so they miss the network and a client's failover.

## Two wrong answers that a test found

**A gateway that restarted out of reach of every node passed the check,** while each query timed out. Its state was `waiting`, as before a run's start.
The log can't tell those apart, since a first attempt logs nothing. Agents are timed even with no ranks, so a waiting gateway now fails while it hears none, unless the log is sealed.

**One user's flood failed the check if the others were idle,** since one of one is most. That is usual for commands. A lone user now counts only if all requests were refused.
The price is that a run whose people share one token passes while some of their requests are served.
