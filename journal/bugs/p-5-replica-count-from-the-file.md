# A node took the replica count from its own file (p-5)

- **Found by** an independent tester (a model).
- **Symptom.** A node with the default `replicas` joined a site that was founded with `replicas: 1`. After damage to its last batch it started, and served its only replica without
  acknowledged writes. With the opposite mismatch, a node refused a repair that its peers could make.
- **Cause.** Each start read from the file whether the log needs an end position, although the site's value applies.
- **Fix.** A start reads the count from the stored site state. A node that has none keeps the end position from the moment it learns the site's count, before it has a replica.
- **Test.** `ReplicaCountMismatchTest`. The repair case failed before. The two others fail if the node ignores the site's count.
