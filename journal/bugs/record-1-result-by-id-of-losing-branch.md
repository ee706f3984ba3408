# record-1: a result by ID from a losing branch completes another activity (open)

- **Found by** an independent tester (a model), record of requests.
- **Symptom.** Each branch gave its next activity the same ID. The result for order A, reported by ID, completed the winner's activity for order B.
- **Cause.** A report by ID names a run and an activity ID, and no branch.
- **Not fixed.** The two reports differ only in their results, so the server can only refuse both. Before the tail has arrived, that would apply to every activity that a run from before the failover has scheduled since, for as long as the old site is down. No code was tried. Task tokens are safe, and so are activity IDs made of business data.
- **Test.** `OpenBugsTest.resultByIdOfALosingBranchCompletesNoOtherActivity`, an expected failure.
