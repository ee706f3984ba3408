# A wait by workflow ID gets the result of the run before a stranded start (open)

- **Found by** a tester (a model), from the code. Shown in the simulator.
- **Symptom.** A second run's start is acknowledged and then stranded. At the new site, a wait without a run ID returns the first run's result at once. A wait that names the second run gets `UNAVAILABLE`.
- **Cause.** The wait resolves the last run that the site has.
- **Why it stays open.** The new site has the same data, and gets the same request, whether or not a later start is stranded. The only safe answer is `UNAVAILABLE` for every closed workflow, until the old site returns or is retired.
  That fix is possible, and was not built: no client could then read a result by workflow ID during an outage. It would also miss Go clients, which take the run ID from a description and then name it.
- **What to do.** Wait on the handle that the start returned, which names its run.
- **Test.** `EarlierResultTest` has both situations. One is an expected failure.
- **Why the simulator and `check` missed it.** No rule compares such a result with the acknowledged starts.
