# Bug 419: `run --resume` refused a demo on etcd, and would have named a stale log

State: fixed

A model, testing the operator's tools, read the second half in the code. Trying it showed the first: "the run has 3 gateways, and resumes only with as many".

**Cause.** `run` has no `--gateways`, and an option that a command lacks counted as given, so the run's own value was dropped. So was its cell size. And only `demo` exported a log in etcd before naming it.

**Fix.** Such an option is not given, and both commands name the log through one function, which exports it.

**Test.** `test_the_log_that_run_names_after_a_demo_on_etcd_is_up_to_date`, in `tests/log/test_operating_copies.py`. It fails without either half.
