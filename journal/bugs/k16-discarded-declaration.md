# K16: `VersionRaiser` had no test

- **Found by:** the review in `../restarts.md`. No defect was found.
- **Cause:** its first script reverted the only copy of a namespace, which destroyed a confirmed entry.
- **Test:** `LastSiteTest.namespaceOfOneSiteResumesAboveTheVersionOfADiscardedDeclaration` loses only the site's metadata, by restoring a
  backup whose manifest does not mention the declaration. It covers a namespace of one site, as `VersionRaiser` does.
