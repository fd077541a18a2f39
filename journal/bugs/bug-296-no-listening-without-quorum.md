# Bug 296: a gateway that started while etcd had no quorum never listened

State: fixed

Found by a model, testing deployments. Queries and status stopped too, though they need no log.

**Cause.** A gateway read the whole log before it opened any port.

**Fix.** After 2 s, or 8 s in a run with no marks yet, it starts with an unread log. Requests that need the log get `Unavailable`, and status says why.
When etcd answers, the marks are checked and the log is read whole before any of it is used. Until then the gateway can't know which commands are confirmed,
so it shows no step that lacks one which the ranks have applied.

The stand-in for a damaged log would not do, since its refusals are final: a resume or a closing must try again.

**Test.** `test_queries_go_on_while_the_log_has_no_quorum`, in `tests/gateway/test_log_trouble.py`, was expected to fail, and passes. It now also
brings the members back, and checks that the next command follows the old one.

**Cost.** If marks show a rollback only then, commands get `Unavailable` with that cause, and a resume gives up after its minute, not at once.
