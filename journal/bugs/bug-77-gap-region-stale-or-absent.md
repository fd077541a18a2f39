# Bug 77: a gap's region was stale or absent

State: fixed

The stale region was a known limit. A model repeated it, testing queries, and found that the region was `None` if the node's station failed with it.

**Cause.** The region was that of the last frame heard from the node, however old. And the gateway knows covers only by station, so it gave none to a station with several nodes.

**Fix.** A region now always holds all that the node has at the reply's step. It is the node's cover if that frame was reported, or if a ballot has shown that no rank's tables have
changed since one that was. A lost station's cover stands for each of its nodes. Otherwise it is the whole domain.

**Tests.** The last two of `tests/races/test_one_step.py`. Both scripts pass.

**Cost.** One more word in each reduction. Regions are often larger, and are the whole domain when the ranks answer: a layout can change after the ballot and before `publish`, so nothing can vouch for it.
