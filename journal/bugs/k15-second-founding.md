# K15: empty founders founded a second site

- **Found by** a model's review of the founding protocol (`journal/membership.md`).
- **Symptom.** If all nodes in one configuration lost their disks while the site lived on other nodes, they founded it again.
- **Cause.** They asked only each other, and the live site did not contact its silent members.
- **Fix.** The metadata leader announces itself to silent members. An empty node waits 2 s before it founds, and first asks every node of its site
  that has contacted it. A site also has a random founding ID, and a node halts when it meets a metadata leader with another one.
- **Tests.** `ReturningNodeTest`: `emptyFoundersJoinTheSiteThatLivesOnOtherNodes` and `nodesOfASecondFoundingHaltWhenTheyReachTheSite`.
- **What remains.** Empty founders that are also cut off from every live node have the files, disks and messages of a first start, so they found a
  site, and halt only when the cut ends. Only a mandatory `init` command could exclude that, and it would break every documented first start.
  `isolatedEmptyFoundersFoundNoSecondSite` shows it, and is expected to fail.
- **Why no fix is possible.** A node's behavior depends on its configuration, its disk and the messages that it receives. All three are the same as in the first start
  of these founders, for as long as the cut lasts. A first start founds the site after a finite time, so this one does if the cut is longer. A flag for the first
  start would be in the same service definition at the second.
- **Waiting or refusing** was considered again by another model. Any wait that these founders can end alone has the same flaw. The only exact rule is that no site is founded
  until an operator sends a command to its running nodes. That is possible, but ends the unattended first start and the unattended rebuild of a wiped site, so it was not built.
- **With several sites,** such founders serve nothing; see `former-nodes-register-as-their-site.md` and `former-nodes-replace-an-isolated-site.md`.
- **Cost.** The first start of a site takes up to 2 s longer, except for `anabranch dev`.
