# Former nodes that reached the other sites registered as their site

- **Found by** a model, in a second attempt at `former-members-on-disk-copies.md` and `k15-second-founding.md`. Their proofs assume that no other site is reachable. Shown in the simulator only.
- **Symptom.** Other nodes had replaced east's founders. The founders returned on copies or empty disks, cut off only from those nodes. They registered as a restored east and got its
  lease. The live site lost its namespaces. With empty disks, a namespace of east alone was activated without its history.
- **Cause.** The global leader registered any new incarnation of a site, also while the previous one was renewing its lease.
- **Fix.** An incarnation that has never had the lease registers only when a majority of voters knows of no lease of its site. Until then it serves and confirms nothing, and logs why.
  One that has had the lease can still register again, so that a site that was isolated meanwhile displaces such nodes as before.
- **Test.** `DuplicateSiteTest`. Both cases failed before.
- **Remaining.** Such nodes still elect leaders among themselves. They serve if the deployment
  has one site. For live nodes without a lease, see `former-nodes-replace-an-isolated-site.md`.
- **Cost.** A site that starts with empty or restored disks within 5 s of its stop registers when its former lease has ended.
