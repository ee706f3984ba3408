# `DuplicateSiteTest` passed only if two groups happened to use different terms

- **Found by** the test suite, after changes to page repair had shifted the simulator's traces.
- **Symptom.** `ElectionSafetyInvariant` reported two leaders of one term, in different cases at different commits.
- **Cause.** These cases start former nodes on copies of their disks, beside the current nodes. That makes two groups, which cannot know each other's terms. The invariant counted them as one.
- **Fix.** The cases with two groups name the nodes on copies, and in the site's own groups the invariant requires one leader per term among them, and one among the others. The cases' own assertions, that the copies serve nothing and the current nodes keep their data, are unchanged.
- **Cost.** None. The cases in which such a second group does harm are expected failures in `MemberChangeTest`.
