# Sending only what the user meant

## The problem

Used as a person would use it, the console sent wrong commands. A tide of `0,5` applied 5 and an inflow of `2k` applied 2. An
unclosed polygon reset the whole domain, as did choosing another command after drawing. A double click applied twice, and a command
sent during an outage was lost. The tests had filled inputs whole and clicked once, so they saw none of it. They now type key by key.

## Causes and cures

| Cause | Cure | Considered and rejected |
|---|---|---|
| The browser's number input drops keys that it dislikes, and the page never sees them | Text inputs, and one strict reader | Reading a comma as a decimal point: `1,500` could be either. For the same reason lists such as `0,5, 1,5` are refused |
| A drawing lived outside the form, so meanwhile the region was blank, which means everywhere | The input itself says `unfinished polygon`, which can't be read as a region. Only Esc restores the old text | Closing the polygon on Send, which guesses. Forbidding a blank region, which is documented; a line now warns of it |
| The form was rebuilt for each command, and whenever any declaration of its object changed | Regions, points, ids and the field outlive it. A field that the new command can't take leaves the choice blank, and a deleted object stays chosen | |
| Send was disabled only until the ack, which comes sooner than a second click | A pause of 0.6 s; no repeated click or key counts; and the same command is refused while its first copy waits | A pause alone, which a held key outlasts |
| The log's position was fetched before the loop that repeats | It is fetched inside, and the unsent command is kept in the tab's storage | Giving up after a time, which leaves the fate unknown. **Withdraw** settles it in the log |

A first attempt showed any command with no pieces as having touched nothing. That was wrong for handlers that don't count, and a
test of one failed. The ranks' own outcome, `missed`, is used instead.
