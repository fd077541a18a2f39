# One call on Row: do real links agree with Far?

## The question, written before the run

On 64 one-core machines, four commands a second added 10 to 17% to a step of f1502234. Far, which is one machine with 20 ms added to each collective, says that the cause is the collectives that commands add.
With `end_step`, Saltmarsh adds none. But Far is a model: it has no tunnels on the nodes' cores, no maximum over 64 uneven hosts, and no lost time of their own.

So does removing the collectives remove that cost on real links, and what then limits the standard load there? Row is the smallest cluster on which the fault was seen.
