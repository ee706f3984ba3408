# A reset of a long run never succeeds while the run receives signals

- **Found by:** a tester (a model), as control-5: 30,000 events and 100 signals per second.
- **Showed as:** `UNAVAILABLE`, "changed while its history was read", for 60 s.
- **Cause:** a reset is refused if an input arrives during its read, and each retry read everything again.
- **Fix:** the retry holds the workflow's other updates while it reads, and decides before them. The first attempt holds nothing.
- **Options:** reading only the new events shortens the race, but does not end it.
- **Test:** `MovingTargetTest.resetSucceedsWhileSignalsArriveDuringEachRead`.
- **Cost:** that workflow's requests wait for one read, about 0.5 s at 30,000 events. The hold ends after 5 s, so a read that waits longer for memory can still be refused.
- **Why the simulator missed it:** its reads take almost no virtual time.
