# Two graceful failovers within seconds failed Python's waits

- **Found by:** an independent tester (a model), as a lead. With failovers 5 s apart, 5 of 40 Python workflows behind HAProxy got "transport error".
- **Cause:** Core retries a call for 10 s, and each retry starts the server's wait of 5 s anew. A second cut can come after those 10 s.
- **Fix:** The wait lasts 4 s. Two later runs had no failed call in 320 workflows each, but their failovers ended 7 s apart, so they do not prove the fix.
- **Test:** `LongPollDurationTest` has the duration.
- **Remains:** Three cuts within one wait's retries can still fail it.
- **Cost:** A waiting Core client makes a quarter more calls.
