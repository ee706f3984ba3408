# A large branch switch exhausted the heap

- **Found by** an independent tester (a model), branches.
- **Symptom.** The old site died when 480 MB of one workflow rolled back, again after each restart. It also died of 100 workflows of 8 MB.
- **Cause.** A switch read all lost inputs and results and staged them in one commit, 64 or more such reads ran at once, and each
  rebuild pinned an entry that held all results.
- **Fix.** A prefetch reads 64 KiB at most. `LosingTailReader` reads a tail over 1 MiB in pages, one workflow at a time per node, and
  commits its pending inputs and lost runs before the switch. Those rows count for nothing until the switch. Rebuilds of large entries
  reserve memory. A workflow keeps at most 50 MiB of results for salvage, and beyond that none: a part of a tail could omit a compensation.
- **Rejected.** Paging after the switch needs a durable cursor that release 0.2.0 would ignore. Loading results on demand would make decisions asynchronous.
- **Test.** `StoredWorkScenarioTest.switchCommitsTheInputsOfALongTailInPages`, also with a restart between the pages, and
  `switchKeepsAllResultsOfATailOrNone`. A directory that release 0.2.0 had crashed on restarted with the fix, and stayed up.
- **Cost.** Steps of a tail with over 50 MiB of results run again. They are reported as before.
