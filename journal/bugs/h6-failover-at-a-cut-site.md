# H6: a failover fails at a site that is cut from the metadata leader

- **Found by:** the audit; see `../audit.md`.
- **Showed as:** the command failed after 40 s, although the site had its lease through the third site.
- **Cause:** a command went only to the global leader directly.
- **Fix:** a failover first reads the directory, directly or else through another site's metadata leader, and is sent on the route
  that answered. It never takes two routes at once, because the delayed copy could follow a later command.
- **Second attempt:** an independent tester (a model) noted that a leader slower than the 2 s of that read could get no failover at all. If no
  route answers, the command now goes directly, as before. `StaleDirectoryTest.commandReachesALeaderThatIsSlowerThanAProbe` tests that with a stub router.
- **Test:** `DirectoryCommandTest.forcedFailoverIsRelayedAroundACutLinkToTheGlobalLeader`.
- **Cost:** one more round trip before every failover, and 2 s before a relayed one.
