# What the solver has shown is forgotten in one place

## The problem

A rank keeps two things between the solver's calls: the answers of fields' functions, and the fact that `on_access` has run. Three places cleared the second, and only the solver's own code cleared the first. Testers found four losses and wrong answers in the gaps: bugs [1701](bugs/bug-1701-write-after-a-regrid-lands-on-another-patch.md), [1702](bugs/bug-1702-last-step-keeps-the-old-layout.md), [1703](bugs/bug-1703-write-lands-in-the-array-from-before-a-set.md) and [1704](bugs/bug-1704-where-sees-a-field-from-before-a-write.md).

## The rule

`Bindings.forget` ends the answers, and notes how much may be stale. `Bindings.update_objects` calls the hook if its caller needs more than is fresh.

| What has happened | What is stale | What then calls `on_access` |
|---|---|---|
| The solver's loop, a handler or a reaction has run, or a parameter has been stored | Tables | Any command that uses an object, and showing |
| Cells have been written or put back | Values | A `where`, a check, a handler, a command with a reaction, and showing |

The hook never runs between a command and its reaction. The BMI adaptor's hook copies the model's scalars into parameters, and would undo the `set`.

## The options

- **Run it again only after handlers and reactions.** That is all that layouts need, and breaks no solver. But a hook that fills a displayed field, or places points by a parameter, would stay wrong for the whole of a pause.
- **Run it before every command after any change.** One flag would do. But a batch of 256 plain writes would call a hook that exists because it is costly 256 times.
- **Two levels** were chosen. A batch of plain writes calls it twice.

## What it broke, and how that was mended

- A hook that mirrors the solver's variables into parameters would undo a `set` whose effect the solver has yet to see. So the hook's assignment to such a parameter is ignored until the solver has had control, or the command's reaction has run.
- A hook that sets the same layout each time made a failed group impossible to take back, since the table was a new object. My first cure let any equal table stand. It compared ids alone, and two tests that move points failed. With all columns compared, seven more failed, whose handler sets the same rows itself so that its edit must stay. Now only a table that `on_access` has set may count as the same.
- For the same reason a failed command lost its digest of which rank had which patches, and a resume that dealt them otherwise would have been refused. The digest is now taken before the hook runs.
- A hook that refills a *writable* field from another copy would undo a write in the same `end_step`, which used to reach the solver. I first left that to the contract of own memory. But the write was then lost only if somebody was looking, a replay kept it, and the checking mode found nothing. To watch every write until the hook's next call cost memory without a bound, and one watcher's repair made the next think that the hook was harmless. So `commands/written.py` watches the hook's first call after a field's first write. Only a field that it overwrites is copied around its later calls. That first left out [handlers' edits](bugs/bug-1631-hook-undoes-a-handlers-edit.md).

## Cost

These are single ranks with warm caches, on a machine that others kept busy. Each figure is the best of three alternating runs, and includes [the flags](one-set-of-flags.md).

| | Before | After |
|---|---|---|
| An idle `end_step` | 5.7 µs | 6.2 µs |
| A small write, in a batch of 50, among 500 patches | 69 µs | 76 µs |
| The same, with a hook that always sets the layout | 70 µs | 79 µs |
| A write with a `where` | 161 µs | 172 µs |
| The same, with that hook | 161 µs | 202 µs |

## The test of the whole kind

`tests/simulator/closed_form.py` generates solvers whose values are known in closed form. Its 24 seeds take about 15 s. `test_closed_form.py` also undoes six rules in turn, and requires some seed to show each.
