# A run within the history limit could not be reset

- **Cause:** A reset copied at most 16 MiB, and a run can have 50 MiB. The same limit made a stranded signal late. Reapplied updates also exceeded the state's 48 MiB.
- **Fix:** Only the transition's 64 MiB limits a reset. The state can have 60 MiB, so both still fit in a frame of 128 MiB.
- **Rejected on paper:** Copying in several transitions, or sharing the prefix. It would only serve runs beyond the history limit, which their next workflow task terminates.
- **Test:** `LargeResetTest`
