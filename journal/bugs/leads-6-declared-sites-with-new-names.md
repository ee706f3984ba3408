# After `declare-lost`, sites with new node names never joined (leads-6)

**Found by:** Two independent testers (models), leads and operator's tools.

**Cause:** A declaration keeps the global group's voters, so that its log cannot fork. Replacing a voter needs a leader, and an election
needs the old names. The same held without a declaration whenever half of the voters returned under other names.

**Fix:** While the group has no leader, each voter asks the other sites' metadata leaders for their members. A site keeps even removed members in that list, so a
voter that it lacks belongs to an earlier founding. That is the same loss as an empty disk under the old name. All other voters can then elect a leader, whose
first entry removes those voters if they leave no majority. The rebuilt sites join like added ones.

**Rejected:** Trusting the configuration, or any node's list of members. Both can be outdated while the old voters run.

**Test:** `DeclaredSiteRebuildTest`.

**Cost:** Until the new voters have joined, one every 10 s, the remaining sites alone hold the majority.
