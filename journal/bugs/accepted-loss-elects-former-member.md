# `--accept-data-loss` let a wiped former member elect an outdated one

- **Found by** a model, from the code, during the fix of r-2. Shown in the simulator. No release has the option.
- **Symptom.** A group had moved to other nodes while one member was paused. A wiped former member ran with the option, in contact with the current members.
  When the former members were later cut off and the paused one resumed, they elected it. They did so also after a restart without the option.
- **Cause.** The node discarded the removal notices of a group of which it had no replica. And the option cleared `created_empty` on disk.
- **Fix.** A process with the option keeps the newest notice of each group, and passes it to every replica that it creates. The option no longer changes the disk.
  An outdated log can list the node only if it is a current voter, which a leader admits, or a former one, which receives notices.
- **Tests.** `MemberChangeTest`: `acceptedDataLossDoesNotCoverAGroupThatHasSentARemovalNotice` and `acceptedDataLossEndsWithItsProcess`. All three cases failed before.
- **Rejected.** Ending the option's effect when the node is ready: a placement can have moved away from a node that a leaderless group still needs.
  Ending it at any notice: a restarted voter can send notices from an applied state that precedes the receiver's return, and the group would wait for ever.
- **Not covered.** A process with the option that has never reached a current member. That is the case for which the operator passes it.
- **Cost.** A node that restarts before the election needs the option again.
