# A retired site's voter counts for commits but not for elections (open)

- **Found by** an independent tester (a model), in the review of the fix of j-1.
- **Symptom.** A retired site returned and acknowledged a new namespace with one other site. That one started on a disk copy, elected a leader with the third, and the namespace was gone.
- **Cause.** `Ballot.isGrantedByRemainingVoters` omits a retired site's voters, and the leader still counts their acknowledgements.
- **Not fixed.** The finder suggests excluding them at the retirement. The fix of j-1 stays, because without it a documented upgrade ended every lease with no fault.
- **Test.** `GlobalElectionScopeTest.namespaceThatARetiredVoterAcknowledgedSurvivesOneDiskCopy`, an expected failure.
