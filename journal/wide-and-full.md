# The brief's run, on 128 and on 1,000 machines

## The first question, written before borrowing machines

Crowd shows the answers and messages of 1,000 nodes, but no timing. Apart and Small serve the standard load. What only 128 machines can say:

1. A step waits for its slowest node. Do 128 nodes' bursts of work add up, so that the step grows by more than any one node's sensor reads?
2. A reply needs every node to have had its batch at the same boundary. How often does one of 128 miss it, and what does that do to the p99?
3. Does a 20 GB gather finish, and how long does service stop when a gateway, station or agent fails?

Wide is the smallest cluster with the brief's 4,096 ranks and 2 million patches at four ranks a core.
