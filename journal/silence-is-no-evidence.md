# What lets a tool end a simulation

## The problem

`tend` [killed a working simulation](bugs/bug-786-tend-kills-a-working-run.md), and `replace` [let a second job take one over](bugs/bug-787-replace-drops-a-live-node.md). Both took no status for bad news.
But the default layout has the only gateway on the first node, so a real loss of that node leaves no status either.

## Options

They were weighed on paper.

| Option | Verdict |
|---|---|
| Only probe a free port, whose queue can't fill | Not alone. A firewall may drop it, and `tend`'s own host may be the one that is cut off |
| Never act with no status | No. Losing the first node would need a person |
| Ask the stations | No. It needs a new message, and the station may be on the same host |
| Move the silent node's steering roles first, and ask the new gateway | Chosen. A wrong move costs a spare, and no step |

The same spare then gets the node's ranks, so its supervisor starts whatever roles its host is given later.

## Left

A lone node that both `tend` and a gateway can't reach may still be stepping. Nothing can show that it isn't, so giving `tend` spares counts as the operator's word.
