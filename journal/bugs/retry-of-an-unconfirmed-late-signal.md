# With multi-site durability, the retry of a late signal gets its first OK

- **Found by:** a tester (a model), in 1 of 773 signals under load.
- **Showed as:** a signal got `UNAVAILABLE`, was stranded, and became late. Its retry got OK, although no run had it.
- **Cause:** the retry of a late signal repeated the OK that its first attempt can have had. With multi-site durability, a stranded attempt has had none.
- **Fix:** in such a namespace the retry gets `FAILED_PRECONDITION`, which says that no run has the signal and that it is stored as late. If a run is open, the retry delivers it, as before.
- **Options:** the first attempt answered `NOT_FOUND`, and violated `DefiniteRefusalInvariant`: no site gives that answer for a signal that it stores. The rule is right. A sender that gets `NOT_FOUND`
  has no reason to look for a stored copy, which an operator can still deliver. The state is a third one, so it gets its own answer, and the invariant is unchanged. `UNAVAILABLE` would be repeated for ever.
- **Test:** `StrandedLateSignalTest.retryOfALateSignalThatWasNeverConfirmedIsRefused`. As an expected failure it had asked for `NOT_FOUND`. It now checks the code, the message, the listing and the later delivery.
- **Cost:** none.
- **Why the simulator missed it:** `MultiSiteInvariant` took the record that makes a signal late for the acknowledged write. It no longer does.
