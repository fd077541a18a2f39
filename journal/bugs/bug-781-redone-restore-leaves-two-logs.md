# Bug 781: a restore that was done again left two logs that acked

State: fixed

Found by a model, testing release cdf9a99a. The operator put the first cluster.json back, as `init` advises, while the first restore's roles ran.

**Cause.** `init` dialled only the gateways of that file. It also passed over any that kept its address.

**Fix.** It dials those too, and those of every later restore. A gateway also ends once its folder's cluster.json is another's.

**Test.** `test_a_later_restores_gateway_must_be_accounted_for_too`, in `tests/launch/test_moving.py`.

**Cost.** A gateway can't be left running over `init --resume`.
