# Frames hold the fields that are read

## The problem

A frame copied every field. A C solver with 1,600 boxes and 20 components, of which clients read one, could not afford that at each step, so its median wait went from 2 ms to a whole step.
With 3,500 boxes even one field was too dear: a frame took 9.3 ms, of which the bytes need about one. A mesh also had one ghost width, so a code whose velocities have ghosts and whose state has none bound each box by strides.

## Why the first attempt was removed, and what differs

[The first version](frames-thrift.md) had each agent mark the fields that it missed. It [went](frames-memory.md) for two reasons. The fields that it left out were the ones wanted when a run hung.
And a query of a missing field waited for a later frame, once for each field, since the ranks could not yet answer for themselves.

| Question | Options | Choice |
|---|---|---|
| Who knows what is read? | The solver, by an option. Each agent, from its misses. The gateway, from its plans | The gateway. A solver can't know, and with a thousand nodes and moving regions some agent misses at most steps, which would set the p99 |
| What happens to the first question? | It waits for a frame. The ranks answer it | The ranks answer. Each frame's summary names what it lacks, so the gateway sends it there at once |
| What if nodes differ? | A vote on the set. Nothing | Nothing. An agent refuses a batch that reads a field which its frame lacks, just as if the frame had been overwritten, so the summary only saves a trip |
| What does a dead run show? | A new kind of frame. The existing rule | A frame that leaves fields out counts as one that is read in place. So it is never the safe one, and the rare whole copy stays |

A lease is one word in the rank's control block, found by a hash of the field's name. So nothing is listed, expired or resized, and a collision only keeps a field that nobody wanted.

Each copied field is timed, and the lesser of its last two times predicts the next. That replaced an estimate of 3 GB/s, which was three times too slow here and so kept runs out of the frame lane that would have fitted.
The ranks change their set just before they vote on the lane, so a set that is too dear is never paid for.

## What each change gains

`python -m bench.boxes` has one rank with 3,481 boxes of 16 by 16, steps of 250 ms, a regrid at each step and 400 checked queries a second. The agent has a core of its own. These are single runs on a busy machine.

| Change | A frame, ms | One field: served; p99 | 20 fields: served; p99 |
|---|---|---|---|
| Before | Not kept | 40%, at the boundary | 30%, at the boundary |
| Only the fields that are read, and a native loop to copy listed patches | 6 to 9.4 | 27%, at the boundary | 100%; 3 ms |
| Views of a binder's patches made natively, and copied with no buffer exported | 2.9 | 100%; 4 ms | Not run |
| All that landed | Not traced | 100%; 7 ms, with 2.0% charged | 100%; 8 ms, with 2.3% charged |

The second row's frames lay on either side of the limit, which is why its two runs differ. In the last row the difference between 4 and 7 ms is probably the machine's load.
Three fields with two ghosts each took 11.5 ms a frame, which doesn't fit in such a step. The ranks then served 31%, since one rank's answers to this load take over 5% by themselves.

## Memory

With one of 20 fields read, the rank's file settles at 188 MB, against 338 before. A field takes 8.4 MB, as buffers are rounded up, so that is one copy of each and two more of the one that is read.
**The aim was two copies of a field that is read and one of the rest, and it is missed in two ways.**

- A field that is read has three: the whole copy, the newest frame, and the one being written. Writing over the newest would leave ranks with no common frame whenever they publish at different times.
- While a whole copy is replaced, there are two of everything, so the peak is still 339 MB. Writing over the old one would lose the unread fields if a rank died in that boundary, and that is when they are wanted.
  So the old copy stays until the new one is proved, unless the job is short of memory.

Giving the old pages back makes each whole copy allocate, which takes about four times as long as filling them. The same share of the budget therefore buys a quarter as many, and the step by which a dead run is inspected is older.

## Wrong guesses

- **That a field's time could be taken from any frame.** At a boundary that also answers, the binding has been asked already, so the field seemed free. The simulator showed a lane that came back to frames which took 7%.
- **That copying only interiors would be quicker.** It reads the same cache lines. For 488 patches of 36 by 36 it took 0.59 to 0.86 ms, against 0.56 for the whole stack.

## Not done

A solver's own view counts as reading all of its object's fields, and a gather asks for a whole copy. Both cost what they did before.
