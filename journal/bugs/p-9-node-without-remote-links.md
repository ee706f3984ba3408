# p-9: a node that reaches no other site keeps its partitions

- **Found by:** an independent tester (a model).
- **Showed as:** one of three nodes of the active site lost its links to the other sites. It stayed ready, and its partitions confirmed no multi-site write.
- **Cause:** only a partition's leader ships its log, and every probe that moves a leader looked inside the site.
- **Fix:** `RemoteSiteProbe` pings a global voter of another site. A node that has had no answer for 2.5 s, while its peers have, is evicted like one with a slow network.
- **Test:** `RemoteLinkCutTest`. Its three cuts fail without the fix: a partition leader, the site's metadata leader, and a standby's node. A fourth case isolates a whole site, which evicts nobody.
- **Cost:** two pings a second per node, and up to two per remote voter while none answers.
- **Remaining:** the limit on evictions applies, so a site of three nodes tolerates one such node. For a node that still reaches one other site, see `node-cut-from-one-site.md`.
