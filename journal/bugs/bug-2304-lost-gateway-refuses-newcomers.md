# Bug 2304: once a gateway is lost, a hung or dead run refuses HTTP users who have seen nothing

State: open

A model found it, testing the fix of bug 955. A run had died at step 234, and a user's probe got its last kept step, 111. One of three gateways was then killed. From then on every user got 503 unless they gave `last_kept`, even one who had never asked. Release 0.3.0 answered.

**Cause.** A lost gateway may have shown anybody any step that the nodes have reached. So that step becomes every user's floor, and a run that has stopped keeps nothing so new.

| Weighed, and not built | Why not |
|---|---|
| Drop the floor while the run is stuck | A machine that holds a gateway and ranks takes both with it. Its users would then get an older step in silence, which is worse than a refusal |
| Have each gateway tell the others of a user before it first serves them | It spares only those who never used the lost gateway, and a restarted gateway would have to be told again |
| Tell the others before each reply | It is exact, and bug 955 gives its price |

**Test.** `test_a_dead_run_shows_its_last_kept_step_to_a_user_who_has_seen_nothing`, in `tests/races/test_new_connections.py`, is expected to fail with a lost gateway.
