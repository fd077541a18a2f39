# Bug 905: contours left out narrow channels

State: fixed

A model found it, testing release cdf9a99a. On a field with `valid`, a flooded street one sample wide was in no polygon, and one of two samples had half its width.

**Cause.** The tracer joins samples' centres, and drops every square that touches a missing one. Only the picture's outer edge was padded.

**Fix.** A row or column is put in on each pixel edge where a sample lacks a neighbour, be that masked or outside. So a sample fills its pixel there. A picture with nothing missing is traced as before.
Filling the gaps and clipping afterwards would have mixed the values on the two sides of a thin dike.

**Test.** `test_a_sample_beside_a_missing_one_fills_its_pixel`, in `tests/export/test_contours.py`. An older test had asked for the half pixel that was lost.

**Cost.** A ragged coast doubles the rows and columns, so tracing it takes up to four times the memory, and gives up to twice the vertices. The limit still counts crossings between samples.
