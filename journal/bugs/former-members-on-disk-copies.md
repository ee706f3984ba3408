# Former members on disk copies formed a second group

- **Found by** a model's review of the fix of storage-1. An independent tester (a model) added the lead on wiped founders.
- **Symptom.** All three voters of a group had been replaced, one while it was paused. The other two returned on old copies, elected a leader with it, and
  acknowledged writes that the site never had. The only former voter of a group did so alone. So did an outdated voter with two nodes that had founded the
  group again on empty disks, as a wiped site does with the global group.
- **Cause.** Nothing told former voters of their removal before they had voted. The site's metadata leader did so only later, and can be among them.
- **Fix.** The members list their former voters, and each that follows no leader sends them a committed entry twice a second (`RemovalNotices`). The receiver
  votes for no log without it. A restarted voter counts in an election without proof only after 2 s.
- **Tests.** `MemberChangeTest`: `keepsFormerMembersOnDiskCopiesFromElectingOutdatedOne`, `keepsFormerOnlyVoterOnDiskCopyFromElectingItself` and
  `keepsWipedFoundersFromElectingOutdatedOne`. `ReturningNodeTest.foundersOnDiskCopiesJoinTheSiteThatLivesOnOtherNodes`.
  `MajorityReplacement` does the same in every fifth seed of the random simulator.
- **Cost.** A group of which a majority has restarted elects its leader 2 s after the start, also with one node. Each leader sends two messages a second to each former voter.
- **Rejected.** Keeping `created_empty` on the founders of a wiped site. The rebuild of two lost sites would then need `--accept-data-loss`, although their data is gone in any case.

## What remains, and why no fix is possible

Former members that reach no current member still form a second group (`isolatedFormerMembersOnDiskCopiesFormNoSecondGroup`, expected to fail).
Take a site of A, B and C at time 0, and two executions:

1. All three stop, and start again on their own disks.
2. All three disks are copied. D, E and F join and replace them. A, B and C start on the copies, cut off from D, E and F.

In both, A, B and C have the same disks and files, and receive the same messages for as long as the cut lasts. Their clocks show only that time has passed, as it
does in a long power cut. They must resume unattended in the first execution, after some finite time, so they resume in the second if the cut is longer. A paused
third node changes nothing: it corresponds to a first execution in which it was paused and the other two restarted. Only state outside the nodes and their disks
could separate the two, and a deployment of one site has none.

One copy is enough if the second node has an empty disk and the third kept its own (`isolatedFormerMembersOnACopyAndAnEmptyDiskFormNoSecondGroup`, expected to fail).
The first execution is then a power cut in which one node loses its disk, which must resume unattended too. Fewer faults cannot do it: two of A, B and C have stored the first
change of members, and one that remembers it refuses its vote or wins the election. So two of the three must lose data, which is outside the assumptions.

With several sites that state exists; see `former-nodes-replace-an-isolated-site.md`. Former nodes that reach no other site serve nothing, like any site that restarts while isolated,
and those that do are refused. The argument applies there only if the site had no lease from the move until their return, because the other sites then know nothing of it.

Another model checked this argument for a fix that waits or refuses. With one site, the copies precede every change of members, so no rule about such changes reaches them. Only an
operator's consent after each restart of all nodes would.

A third model checked it again. The proof has two premises: a site resumes unattended after all its nodes were down for any time, and the nodes of a site can be replaced. Each of these attempts gives up one, or misses a copy:

| Attempt | Why it fails |
| --- | --- |
| Delay the replacement of a majority by T, and let disks older than T wait for an operator | It is safe with right clocks. But a small T stops the site after every longer power cut, and a large T leaves a site without redundancy for that long |
| Detect a copy by inode numbers, birth times or the machine's ID | A snapshot of the volume or of the virtual machine keeps them all |
| Erase the former nodes' disks before the removal completes | The copies are elsewhere, and a dead node could never be replaced |
| Record the members in the archive's store | That is state outside the nodes, so it would work. Most deployments have no archive, and a restart would depend on the store |
