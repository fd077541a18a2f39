# Bug 2004: the console left several things to be misread

State: partly fixed

A model found these, using release 0.3.0 in Chromium. The tests are in `tests/console/test_hints.py`, `test_outages.py` and `test_named_gauges.py`.

| What went wrong | Cause, and fix |
|---|---|
| A thinned track's CSV had each value half a sample from its place | A square with an even side has no middle sample. The page moves the squares to the samples that it gets |
| An answer's CSV lacked its field and `where`, and a probe's rows had no name or place | Only the file's name had them. They are now columns |
| A withdrawal at signing out that came too late read as a success | Only the button's withdrawal was looked for. Both now say so, with the command |
| Enter did nothing while an earlier command waited | Browsers pass over it while the button is disabled. The form says that it was not sent |
| A conflict with over 16 writes said that Send would go on top | The log names the oldest 16. The page says that there may be more |
| A conflict after a reload listed no entries | The resumed command's error went to nobody |
| Overriding a forcing that began during the typing took two more presses | The forcing is also a later write. The page sends again if that conflict names only what the user has overridden |
| An overridden forcing's row said nothing | The log doesn't record it. The page finds the first write of the parameter before the series' end, among the rows on that page |
| A search found nothing for `Rex` or `depth`, and refused another object's region | It gives a hint, offers the users that it has listed, and takes any object's regions |
| The slider waited with a live map that had been refused | Another question now ends that wait |
| After a resume the map of a user who had steered stood still | It must show their command, so it still waits. It now says for which, and that a reload shows the run catching up |
| A plot that was begun on a track's map was live, with no note | Only profiles had the note |
| Contours vanished at a record of their own field | They now stay with the field |
| A forgotten alarm's row lost its firing | The gateway lists only alarms in force. A page that saw the firing keeps it |

These have no test: labels on the map move clear of each other, a mean's `plain` is shown as "unweighted sum", and a plot's note leaves out the advice to ask with `last_kept`.

**A wrong step.** With names in a probe's rows, I made a masked value null, and the page's table showed that as 0. It was caught on reading, and has a test.

**Left.** A page that is opened after an alarm was forgotten doesn't show its firing. A reloaded tab whose forcing another tab has settled still refers to the history, since only that tab had the series with which to ask the log.
An area's unit is `m²` in an answer and `m2` elsewhere. A row of the history has its time of day only in its tooltip. The form of an overridden forcing's user says nothing.

**Cost.** None that was measured.
