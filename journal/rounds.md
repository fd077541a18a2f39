# Waits between rounds in a large tree

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

On 1,000 machines the p99 was 102 to 121 ms, and layouts had the longest tails. A station holds questions for up to
50 ms when an agent asks for a rest, and a gateway spaces its rounds by 10 ms. `python -m experiments.rounds` is a model
of just those waits, for 1,024 nodes and the standard load. It has no CPU time in it, and **nothing here was measured on
real machines**. It gives 121 ms for the design as it was, because a large layout takes two rounds, and each waits for
the last of many agents to end a rest.

| With 50 ms rests, a second round | p50, ms | p99, ms | Messages a second to an agent: mean; most |
|---|---|---|---|
| Waits, as before | 52 | 121 | 17.9; 19.9 |
| Cuts the rest short only while that can be repaid in full | 59 | 135 | 18.3; 20.0 |
| Always cuts it short, and later rests are a quarter longer until it is repaid (chosen) | 55 | 88 | 19.0; 24.1 |
| Always cuts it short | 47 | 77 | 21.0; 27.5 |

Strict repayment lost because the agents at hot places are always in debt, and a wide query waits for them. The choice
costs 6% more messages, so it is not quite free.

The gateway's spacing stays. With no rests, spacing by the nodes really asked would save 3 to 4 ms for 10% more
messages, and no spacing 5 ms for 13% more.
