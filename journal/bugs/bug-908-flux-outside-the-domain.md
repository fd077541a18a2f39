# Bug 908: `flux` along a line outside the domain was 0

State: fixed

A model found it, testing release cdf9a99a. A line in degrees, on a mesh in metres, gave a discharge of 0 in a whole reply.

**Cause.** Samples outside the domain are missing, and nothing asked whether any was left.

**Fix.** A line with no piece in the domain is refused, as a probe's point is. One that reaches beyond it is still served, unless it passes a globe's seam: from 80° W to 20° E, on a mesh from 0 to 360, four fifths were left out.

**Test.** `test_a_line_that_misses_the_domain_is_refused` and `test_a_line_is_not_cut_short_at_a_globes_seam`, in `tests/views/test_flux.py`.

**Cost.** That refusal.
