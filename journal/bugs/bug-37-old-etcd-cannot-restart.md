# Bug 37: etcd 3.4.0 to 3.4.13 was accepted, and couldn't restart the log

State: fixed

A model that tested the operator's tools found it, with conda-forge's 3.4.3, 3.4.7 and 3.4.9. The log worked once, and at the next start etcd panicked without end.

Those releases panic on `--force-new-cluster` if a learner was ever added ([etcd issue 12285](https://github.com/etcd-io/etcd/issues/12285)).
The cure was merged into 3.4 after 3.4.13.

They are now refused before a log is made. `test_an_etcd_that_is_not_safe_is_refused` in `tests/log/test_members.py` failed for 3.4.13 without the fix.
The oldest that has been run is 3.4.16. 3.5 and 3.6 have not been run at all.
