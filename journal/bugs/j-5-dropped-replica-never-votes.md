# j-5: a dropped replica answered no vote request

- **Found by** an independent tester (a model). Another had the lead on the higher term.
- **Symptom.** A node on a disk copy from while it was drained blocked every election that needed all voters. A dropped replica with a higher term than its
  leader could not be added again before the next election.
- **Cause.** A dropped replica ignored every message but a current append, so that it could not elect an outdated member.
- **Fix.** It answers as a replica that was created empty, which cannot elect one either. It keeps that mark until a leader admits it again.
- **Tests.** `MemberChangeTest`: `electsLeaderWithMemberOnCopyFromWhileItWasRemoved` and `addsDroppedReplicaThatHasAHigherTerm`.
- **Cost.** The leader that adds a replica with a higher term steps down once.
