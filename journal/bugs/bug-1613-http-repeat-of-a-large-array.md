# Bug 1613: the repeat of an applied HTTP write was called "not logged"

State: fixed

Two models found it. One repeated a write of over 128 KiB after its object had gone. The other repeated one after an upgrade from 0.2.0. The first also saw that a malformed array got a refusal that was never final, and blocked its client's next number.

**Cause.** The front made an upload of the array only if it knew the object, and the log's digest covered that upload. The front also raised for a malformed array before the log heard of it. A forcing's long series had that second fault too.

**Fix.** `front/large_arrays.py` takes the digest of the command as it was sent, and passes a malformed array's fault on for the log to refuse. Format 6's digests are still recognised.

**Test.** `tests/front/test_large_arrays.py`.

**Cost.** A large array is encoded once more, in a thread.
