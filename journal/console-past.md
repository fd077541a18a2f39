# The run's past in the console

## The problem

A model that tried the console as a researcher would found no earlier map, 256 steps of a gauge, no peaks, no alarms, no pause, and
an address that lost the view. Records, tracks, alarms, forcing and pauses then arrived everywhere but in the page.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the run's commands are sent | Buttons fill in the one form, whose sender already gives exactly-once across reloads and tabs. Only Pause, Advance and Proceed send at once | A dialog for each would need its own outage handling, and a one-click Forget would end a day's track by a slip |
| Who reads a forcing file | The gateway, with the shell's parser. It answers with a `follow`'s arguments and uploads, which the page submits as usual | A second parser in JavaScript would differ on decimal commas and units. A socket's command holds about 8,000 points |
| What contours are traced from | The picture that the page sends back | The route for windows can't do a track, a recorded map or a held one, and would be of a later step |
| A long record | Thinned in the page to each stretch's extremes; the CSV is read afresh | Dropping the oldest, as live plots do, loses the past, and striding loses peaks |
| A gap that fills later | Each round asks about one gap, and starts again if it has rows | Reading all again on a timer costs the whole past each time |
| Where the view is kept | The address's fragment | A query string makes a new link reload the page, which loses live plots, and a server limits its length |
| A held map that is zoomed out | One more query at Hold, with the whole domain from the same step | Fetching that with every zoomed frame would ask all nodes, where a zoomed window asks few |
| Who is connected | A count at each gateway, asked for by the others at most once a second, and only when a status wants it | Heartbeats would make every run pay. Whole lists grow with the watchers, so each gateway names its first 100 in one order, which makes the merged first 100 exact |

Only the chosen designs were built.

## Measured

Each is one run of the demo, with its ranks, roles and Chromium on three cores of a busy machine.

| What | Result |
|---|---|
| Opening the page, until the map and a gauge's past show | 0.5 s |
| From moving the slider to the new caption, 9 moves | 32 to 67 ms |
| A forcing file of 100,000 points, from Send to applied | 1.2 s. Another client's status took 1.8 ms at the median meanwhile, and 32 ms at most |
| The gateway's CPU over 10 s, without and with one console | 1.9% and 5.4% of a core |
| Counting a connection; naming the first 100 of 10,000 users | 0.7 µs; 1.1 ms after a user has come or gone, and otherwise 0.02 ms |

Records and alarms are polled by each page, where the live map is pushed and shared. Hundreds of consoles on one gateway were not tried.

## Wrong guesses

- **That the demo could carry tracks as it was.** On 2 ranks its steps took 6 ms. Two gauges, a map and two tracks were admitted, and after 8 s the
  status read 8.3%, of which orders took 4.2%. Later it read 6.3%, and the peak had missed 1,580 of 5,003 steps. Paced at 40 ms on 4 ranks it reads 3.6 to 5.0%,
  with no step missed. So a demo with a past is paced, and one that is given Saltmarsh's options or a duration is left as it was.
- **That opening on depth would show the flood.** The sea is 10 m deep and the flood 1 m, so in viridis it could hardly be told from dry land.
  Depth now has blues whose lowest shade is the colour of land, and the key says below what that is.
