# storage-1: empty replicas elected a former member

- **Found by** an independent tester (a model), storage.
- **Symptom.** A paused node returned after its two peers had been replaced and had rejoined empty. It led second groups, and acknowledged writes that the site never had.
- **Cause.** A message creates an empty replica, which voted, and a unanimous election needed no voter that could know of a change of members.
- **Fix.** Such a replica is marked as created empty until a leader admits it. A unanimous election needs enough other voters that one has stored any change.
  `server --accept-data-loss` removes the mark, for a real loss of most disks. The rule is in `Ballot`, so it holds for both metadata groups too.
- **Tests.** `MemberChangeTest.keepsEmptyFormerMembersFromElectingOutdatedOne` and `ReturningNodeTest.emptyFoundersElectNoOutdatedOne`, each with a pause and with a cut.
- **Rejected.** Asking the site metadata leader: the three nodes can be cut off from it, and can themselves be an outdated metadata group.
- **What remains.** Former members on old copies; see `former-members-on-disk-copies.md`.
- **Cost.** A group that has lost most of its disks waits for an operator.
