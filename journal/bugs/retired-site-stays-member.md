# A retired site could not leave a namespace

**Found by:** An independent tester (a model), operator's tools. West of a pair was retired and replaced with `--sites east,north`.
When east failed, north never became writable. West got the data again when it started empty.

**Cause:** `NamespaceSites.requestSites` compared the list with the running sites only. The retired one still counted in the
quorums, so north alone was one of three.

**Fix:** A retired site that the list omits leaves in an ordinary site change, which waits until all remaining sites have what was
confirmed. The same change can add a site, since that command was accepted before. A list that names the retired site keeps it.

**Test:** `RetiredMemberTest`.

**Cost:** A list that omits a retired site by accident removes it, and it must be added again after its replacement.
