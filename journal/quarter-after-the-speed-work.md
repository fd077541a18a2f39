# What steering costs on 240 machines

## The questions

One machine can't answer these, since its wakes and packets are cheap and its hosts don't stall by turns.

1. Do a typical machine's ranks and agent take half of the CPU time that they took at a398f9ad, with the whole standard load served?
2. Does an agent with no client take a third?
3. Do live roles still drop links, and does service return after a fault?

A dozen machines come first, to try the scripts and to profile an agent on a real machine of one core.
