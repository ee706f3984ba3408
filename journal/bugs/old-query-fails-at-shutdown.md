# A Python query failed when its node stopped

- **Found by:** a model, from the code. It is what the fix of clients-4 left.
- **Cause:** A node that stops fails its open calls with `UNAVAILABLE`, which Core retries only within 10 s of a call's start. A query has no
  empty response that would make the SDK ask again.
- **Fix:** After the handover, the node finishes the waits of Core clients that are over 6 s old. It fails the other waits at once.
- **Test:** `ShutdownWaitTest`
- **Cost:** Such a query can delay the exit until `membership.shutdown-timeout`, and still fails then.
