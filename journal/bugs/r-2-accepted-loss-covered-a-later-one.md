# r-2: `--accept-data-loss` emptied the partitions of a later incident

- **Found by** an independent tester (a model), who attacked the recreation of lost partitions. No release has the bug.
- **Symptom.** A node kept running with the option. Another later started without its volume, and its partitions were created again, empty. Acknowledged starts were lost.
- **Cause.** Every heartbeat of the process carried the consent.
- **Fix.** The consent ends once every member has reported and every partition has a replica.
- **A sibling.** `LostPartitionTest` then showed two nodes that both created a partition. Each had restarted within the liveness timeout, and the
  controller chose the second before it had heard of the first one's consent. A new consent now restarts that node's 5 s of required uptime.
- **Test.** `LostPartitionTest.acceptedLossDoesNotCoverALaterIncident`.
- **Cost.** None.
- **Another sibling** is in `accepted-loss-elects-former-member.md`.
