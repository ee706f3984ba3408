# K15: empty founders founded a second site

- **Found by** a model's review of the founding protocol (`journal/membership.md`).
- **Symptom.** If all nodes in one configuration lost their disks while the site lived on other nodes, they founded it again.
- **Cause.** They asked only each other, and the live site did not contact its silent members.
- **Fix.** The metadata leader announces itself to silent members. An empty node waits 2 s before it founds, and first asks every node of its site
  that has contacted it. A site also has a random founding ID, and a node halts when it meets a metadata leader with another one.
- **Tests.** `ReturningNodeTest`: `emptyFoundersJoinTheSiteThatLivesOnOtherNodes` and `nodesOfASecondFoundingHaltWhenTheyReachTheSite`.
- **What remains.** Empty founders that are also cut off from every live node have the files, disks and messages of a first start, so they found a
  site, and halt only when the cut ends. Only a mandatory `init` command could exclude that, and it would break every documented first start.
- **Cost.** The first start of a site takes up to 2 s longer, except for `anabranch dev`.
