# Another client's description let an outdated schedule be written back

- **Found by:** an independent tester (a model), in the review of [the fix of m-2](m-2-last-site-describes-no-schedule.md), which caused it
- **Symptom:** An update that began at an isolated site undid an acknowledged pause, because a dashboard described the schedule at that node in between.
- **Cause:** Any description from the active site removed the node's token for all clients.
- **Fix:** It exempts only its own connection. The token stays for 15 minutes.
- **Test:** `FallbackTokensTest`
- **Remains:** Two callers that share one connection still share the exemption.
- **Why it stays (on paper):** An SDK's update has no token, so a node that did not serve the description cannot tell it from a deliberate edit. The complete fixes are to
  refuse every update without a token, which is every SDK's, or every description without a lease, which is m-2 again.
- **Later:** The replica's description of a schedule, and its token, [were removed](outdated-schedule-written-back.md).
