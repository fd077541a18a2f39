# Bug 102: A connection gathered from the next run, and an old handle queried the new object

State: fixed

Found by a model, testing the clients. After `init --force` in the same folder, an old connection gathered the new run's
field. After an object was declared again, its old handle saved the new values in the old coordinate system.

A gather named no run, and a query named only its object's name.

Gathers now carry the run's id. Python's queries, subscriptions and gathers carry the hash of the declaration that the
client knows, and the gateway refuses a mismatch.

The first fix sent the incarnation, as commands do. That was wrong: an object that is deleted and declared again alike
has always gone on being answered, and solvers that remesh rely on it. A race test said so, and was mistakenly changed
to ask by name. The fault test's clients then failed too. The race test is as it was again.

Two tests in `tests/client/test_what_is_true.py` failed before and pass now, as do both cases that showed it. The cost:
once an object is declared in another way, a program must look it up again, and its subscriptions end with that message.
