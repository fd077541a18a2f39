# Bug 864: Discharge measured another flux, and a line lost its corners in another form

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** With the `flux` form open, **Discharge** measured the flux of `level`, and called it a discharge. A bent line became straight in `record flux`, and its fields went back to `level`.

**Cause.** **Discharge** filled in the form only if it had to open it. Forms shared only their points, region, `ids` and `field`, and only what had been typed.

**Fix.** **Discharge** always fills in the form, and only that flux is called a discharge. A line's three inputs are shared whole or not at all.
The forms that ask a view, record it and set an alarm on it share all of its inputs.

**Test.** `tests/console/test_forms.py`.

**Cost.** None.
