# After `declare-lost`, sites with new node names never join (leads-6, open)

**Found by:** Two independent testers (models), leads and operator's tools.

**Cause:** A declaration keeps the global group's voters, so that its log cannot fork. Replacing a voter needs a leader, and an election
needs the old names.

**Not fixed:** The last site would have to rewrite the voters without a quorum. No such change of Raft was attempted.
The manual now says that the rebuilt nodes need their old names, which can be replaced afterwards.

**Test:** `DeclaredSiteRebuildTest.siteJoinsUnderNewNodeNames` is expected to fail. Its sibling shows the way that works.
