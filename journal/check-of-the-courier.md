# A check of the courier, the new budget and the console

This is a model's testing, and its verdicts are model-labelled. It had written none of the product, and had four cores of a shared machine.

**On sealed links no value was wrong, no acked command was lost, repeated or reordered, and no step waited for steering.**
The silent mistakes were elsewhere: three kinds of forcing file were misread, and the console misled in five ways. All eight are fixed.

## The promises

`python -m experiments.promises` takes about 195 s, and runs both lanes at once. It shares only the network namespaces with `faults`.

| Promise | How it is checked |
|---|---|
| All of a reply or update is from the step that it names | Every one against a model of the step and the log; its index against the ranks' traces |
| What is unreachable is named | Masked samples belong to the named ranks. A partial sum or maximum is exactly that of the others |
| An acked command is logged once, and applies once, everywhere, at one step | Acks against the log; each rank's own index and sum of cells at every step |
| That step is the one told, and later than any that its sender saw | Outcomes against the final log and the last attempt |
| A refused command never applies, and one client's are in order | The log. Clients send up to four at once |
| A client sees its confirmed commands, and no step goes backwards | What it had been told before each request |
| `skipped` counts missed updates, and a subscription ends with the last step | Each Python subscription |
| A record is right, keeps what it has shown, and names its gaps, which need an agent to be down | Every row of every reading |
| A track has every step, through moves and resumes | A maximum and a duration, exactly |
| An alarm fires at the first step that could be tested, and its action is logged once | One is due in each of the later faults |
| The simulation never waits | No step takes over 1 s unless a rank is the victim. Faults last 1.2 to 2.8 s |
| Overload delays or refuses | Bursts of 750 large sums a second, of which some must be refused |
| At most 5% | **Only in part.** The slowest rank's CPU time in `apply` and `publish` was 1.2 to 1.8%. The solver sleeps, and agents aren't counted |
| Gathers, groups, schedules, withdrawals, WebSockets, `last_kept`, SQLite, full disks, recovery times | Not checked here |

Three gateways with etcd, two stations, three agents and five or six ranks are on eleven hosts. Each role is killed, frozen, cut off, starved of CPU and throttled to 4 Mbit/s.
A log member is throttled only with its gateway, and is also wiped. All roles are frozen together, and killed together. Each trial resumes twice.
Clients ask for windows of 2 MB, one blocks its loop with 8 MB on the way, and one reads HTTPS updates slowly. The budget is the default, at 60 ms steps.

| Product | Seed | Faults | Commands | Replies and updates | Boundaries sent by couriers | Broken |
|---|---|---|---|---|---|---|
| Before bf3a3b3f | 1 | 65 | 837 | 31,859 | 2,767 | No promise; gateways' tracebacks |
| bf3a3b3f | 2 | 89 | 1,306 | 47,885 | 3,414 | The same |
| 11bd016b | 3, one run that switches lanes | 41 | 601 | 23,540 | 1,453 | None |
| 15db042d | 1 | 75 | 998 | 70,776 | 2,746 | None |
| 15db042d | 4, with no reduction | 73 | 955 | 70,192 | 1,235 | None |
| de627e7e | 6 | 74 | 926 | 69,655 | 2,914 | None |
| b0cefcf8 | 1 | 61 | 878 | 58,073 | 3,052 | None |

Only the last four had the overload, the wipe, and a vouched handler with a reaction, which is the path of Saltmarsh's refine.
The first had one resume, and its HTTP reader got nothing, since it didn't use TLS. So a trial now fails if it lacks any kind of evidence.

**The checker is itself checked in every trial.** It must name 27 violations that are planted in copies of the record, and did.
With `--lie`, a real rank shows the step before at every 50th. That gave 153 wrong replies and 206 wrong readings of rows.

**The tracebacks** were uvloop's "Fatal error on SSL protocol". A gateway gives up its dial to a slow log member as the handshake ends, and uvloop then writes to the closed socket. Nothing is lost, so roles no longer log it.
The first cure asked the transport whether it was closing, which it denies.

An alarm makes every step a turn, which the courier leaves to Python. So alarms are in force only for the later faults.

## The console

It was driven in Chromium, on a plain `livesteer demo`, on triangles that move, and on a stretched and staggered grid.
Saved maps, profiles, gauges, tracks and sums agreed with the Python client's. So did recorded maps on both sides of a resume, read with a watching token from a copied address.
Seven odd names worked, and two were refused with the cause. A command sent as the gateway was killed applied, and its alarm fired at that step.

| Rank | What was seen | Cause and cure |
|---|---|---|
| 1 | A file headed `inflow,time` and then `m3/s,s` set the inflow to 3,000, which was a time | The row of units was taken for the headings. The two are now joined |
| 2 | `time_h`, `Hours`, `Flow cfs` and a row with `h` were read as seconds and m3/s | Only brackets were searched for a unit |
| 3 | `0,33,5` under `time,inflow` gave 33 | More numbers than headings are now refused |
| 4 | After a name was defined anew, a live plot's CSV had metres and millimetres under "mm" | The plot begins again. A recorded map or track says that it is by an earlier definition |
| 5 | After a command in a pause, a live plot's caption said 3.753, and its dot and CSV 1.753 | A step's first sample was kept. Now its last is |
| 6 | After a resume the slider went on to step 1752, and the map stayed at 1552 | The map was cached by the step wanted, and not by the one found |
| 7 | Where all in sight was wet, the shallowest shade was the colour of land: "under 284 m" | That colour now needs a scale that reaches 0, or the user's own limit |
| 8 | A track's PNG left out that it had missed steps. This was read in the code, and has no test | It has the page's words |
| 9 | A copied address lost its profiles | They had no source to write |

The first three were in `livesteer follow` too.

## Left open

- A track took half the budget on top of upkeep, so status rested at 6.4% on triangles that change at every step. Orders now get what upkeep leaves, but keep a floor. That run reads 5.4%, of which upkeep and frames are 4.1.
- After a resume from step 0, a few readings of a track got `BadRequest`, and did not wait. Its command had probably not been applied again yet; the message was not kept.
- A forcing file with a line such as `Station,4021` above its headings is refused, and the message names that line.
- On triangles and stretched grids, a map's last row and column of samples can lie just outside the domain.
- A profile or discharge that is drawn on a recorded map is of the present. It names its step, and the manual now says so.
