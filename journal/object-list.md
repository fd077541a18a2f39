# Who keeps the list of objects

## The problem

The list was the union of what the children that could be heard had declared, with no tie to a step. Two wrong answers
came from that. An object that lived on a silent node "didn't exist". And an object that was deleted and declared
again within a step was asked for under its old incarnation: 12% of queries were told that no rank had it, and 67 of
17,883 got an empty reply that claimed to be whole, because a summary of another step had ruled every node out.

## Options

1. **Keep silent children's lists.** That cures the first fault, but brings a deleted object back for as long as any
   node is silent.
2. **Send the list in each frame.** In the boundary lane frames are seconds apart. Forcing one at each change would
   copy the whole state for a solver that remakes an object at every step.
3. **Let the ranks keep it.** They already compare declarations in a collective, so each has seen them all.

We chose the third. A rank lists what the last comparison showed, less what has been deleted, plus its own declarations
since. The count of comparisons is the list's revision, and a delete calls for a comparison too. Whoever hears the
newest revision from any rank has the whole list. Ranks write it to a small file when it changes, apart from frames.

Listing only compared objects would have been simpler. But a command can create an object, and its client may ask for
it as soon as the command is confirmed, which is a ballot before the comparison.

## Queries name a declaration, not an incarnation

A plan is made from the declaration: the domain, the levels, the fields. So a question carries the name and a digest of
those. An object that is remade in the same way keeps its digest, and is simply answered. One that is remade in another
way is never given a plan that was made for the old. Commands still name an incarnation, since a write meant for one
object must not reach its successor.

Every rank that has the object leaves a record, even an empty one. So "no rank has it" needs a whole answer with no
record, and is given only after three tries, since the list and the answering step may each be the one that is behind.
