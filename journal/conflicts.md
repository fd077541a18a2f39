# Conflicts, a history that can be searched, and owners

## The problem

Forty people send commands to one run. In a trial with several tokens, two of them added 300 and 100 to an inflow of 900 that both had read, and it ended at 1,000. One put back a saved bed and erased another's wall.
A `set` ended a colleague's surge, and anybody could forget anybody's map. To learn who had changed an estuary, one had to read the whole history.

A week at four commands a second is 2.5 million commands. At that size `based_on` was to slow an ack by a tenth at most, and a filtered page was to take under 100 ms, with every store.
