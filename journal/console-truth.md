# What the console says when it lacks something

A model that used the console as a researcher would found five wrong or misleading results. Most were a limit or a failure that the page kept to itself.

| Found | Now | Weighed |
|---|---|---|
| A plot kept 4,000 samples, about 20 s of the demo, and a fifth plot closed the first | 500,000 samples and eight plots. The plot and its CSV count what was dropped, and a ninth plot is refused | Thinning old samples, which would hide peaks |
| A resume emptied the plots, and deleting an object closed them. These came up while fixing the first | The CSV keeps earlier attempts, and the plot stays | Drawing the attempts together, though one step can then have two values |
| "2 of 2 ranks reachable" after both had died | The dead are counted, and the first is named | Taking them out of `ranks_reachable`, which also says whether the last kept step can be read |
| "running" for over 10 s with the gateway frozen | "not answering", after 2.3 s in one trial | A shorter timeout for the socket, which would drop large replies on slow links |
| "The run has stopped" beside "running" | A new attempt clears it | |
| A slice's CSV lacked its offset; colour limits of 2 and 1 gave 2 to 5.5; a withdrawal named neither command nor cause | Each is stated | |

**Which rank died first.** The agent looks at its ranks only when no step finishes, and by then one death has usually caused the rest. So it now waits on a
pidfd for each rank, which costs nothing until one ends. Across nodes the order is as good as their clocks. If any dead rank has no time, none is called the first.

**Painting** a plot of 500,000 samples took 84 to 107 ms in Chromium on a busy core. So a plot is painted again only after twenty times its last painting's cost.
