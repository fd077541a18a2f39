# Several people at the console

## The problem

The log could refuse a command that overwrote unseen work, but the console never asked it to. It had no way to end another user's forcing, to leave a note or to draw a line.
Its history was about two entries high, had no search, and stopped at the newest 100 commands.

## What a form is based on

Only the chosen option was built. The others were weighed on paper.

| The basis | Result |
|---|---|
| The newest reply at the press of Send | It protects nothing. The form asks for the values every second, and typed text hides the one that matters. So a change that came during the typing would count as seen |
| The reply when the form was opened | A form stays open for hours while its user watches the values, so nearly every first command would conflict |
| **The reply when the user first enters an input or starts a drawing** | Chosen. It also covers the moment between reading a value and the first key |

After a conflict the basis moves to the last entry that was shown, and not to the present. So a second Send meets whatever came while the user was reading.
It moves only for the place that was refused. At first it moved for the whole form, so a user who answered a conflict by choosing another region overwrote an earlier write there, which no conflict had shown.
The note counts as an input too, since a form that is still filled in from the last command needs no other.
A conflict with a forcing leaves the basis alone, since the log names only the forcing then, and an earlier write may be hidden behind it. If the forcing began after the basis, **Override** meets it again as a later write. That cost two more presses, so the page now goes on by itself if the second conflict names nothing else.

The console's commands overlook their own user's writes. Otherwise the second of two tabs that waited through an outage would be refused, as would a second command on a held map. Since [bug 976](bugs/bug-976-tabs-at-two-gateways-reorder.md) they don't overlook those of that user's consoles at other addresses or in other browsers.

## The history

Schedules and forcings can end with no change in the status, so the page must keep asking while there are any. A first version read the whole page of 100 entries at each status, for as long as a forcing ran.
It now asks only for the short lists, and reads the page when they change. `ListActive` would give the same indices, but with every monitor beside them, and without the commands.

## Contours

The gateway already traces contours with contourpy, for GeoJSON. Drawing those would post about a megabyte for each frame of each tab, and they come back in longitudes and latitudes. So the page traces its own, by marching squares.
While contours are drawn the map asks for exact samples, since the rounding that colours don't show would move a line at 5 cm beside a sea of 10 m.

## Smaller faults

One report asked that choosing another form during a drawing should keep the earlier region. But a form that silently falls back to an old region, or to none, [once reset a whole domain](console-intent.md).
So the input still says `unfinished box`, and Esc now brings the earlier region back in the new form too.

The tests are in `tests/console/test_together.py`.

## A second trial

A second model, which wrote none of the code, played several users against each other at fa26178b. The two earlier fixes held, and so did 533 increments by eight users on three regridding nodes, 495 random pairs of writes, and 22 cases in a browser.
It found four more ways to overwrite with no word. All four were then fixed: [conflicts.md](conflicts.md#how-far-a-write-reaches) has the first three.

| Case | Seen | Cause, and a likely fix |
|---|---|---|
| Bob scatters `[[40]]` with `resample="max"` over x from 6001 to 6005. Ann sets x from 6006 on, based on an earlier reply, and the levee is gone | 4 of 4 | Only a line's box is widened by a cell, in `gateway/bodies.py`. These two methods need the same margin |
| Bob schedules a wall, Ann gathers, the wall goes up, and Ann puts her gather back | 4 of 4 | A schedule counts where it is logged. A write should also conflict with another user's schedule that still waited at its basis |
| An alarm's action puts a gather back over a wall that was logged before the alarm | 1 of 1 | An alarm accepts `based_on` and ignores it. It should test it as a schedule does, or refuse it |
| The console's `follow` replaces another user's value while the map is held | 1 of 1 | That form is based on the status. Changing the form, or sliding to a recorded map after choosing a field, also takes or keeps a newer basis than the user saw |

For the last, every form but a parameters' `set` is now based on the map, and a basis only ever gets older while a form is being filled in.
A region's text keeps the basis with which it was entered, until a command with it is acked. Keeping one basis across all forms was simpler, but a region that was drawn for a view in the morning would then have made the evening's first levee conflict.
The console gives an alarm no basis, since the alarm would then hold its action's place for as long as it is armed, and its user never asked for that.
