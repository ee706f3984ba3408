# A re-injected signal-with-start did not end the start delay (q-5)

**Found by:** An independent tester (a model). A run that had begun on the losing branch waited its 7 days again, with the signal unhandled.

**Cause:** Re-injection delivered it to an open run as a plain signal.

**Fix:** Re-injection and `deliver-signal` end the delay or backoff of a run that was already open, as the original request does.

**Test:** `ReinjectionTest.onlyASignalWithStartEndsTheStartDelay`.

**Cost:** None.
