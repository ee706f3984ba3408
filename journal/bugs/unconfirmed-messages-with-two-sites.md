# A standby that had no lease rolled back history whose messages had been sent

**Found by:** A model, with the fix of branches-6.

**Cause:** Nothing can be confirmed while the only standby is detached or joining, so messages between workflows do not wait. If that
standby took over before it had caught up, a message outlived its cause: a parent kept the result of a child whose close rolled back.

**Rejected on paper:** Messages that wait for the standby. After the loss of either site, no child would start or report until an operator retires that site.

**Fix:** The namespace's record lists such a standby as lagging, in the change that detaches or adds it. A lagging site activates only with the fences of all sites. The global
leader clears the list after the barrier of a site change: the active site then waits for confirmations again, and the standby has all that preceded it.
The failover itself is not refused, so the operator can still retire the lost site.

**Failed attempt:** A joining site first stayed lagging after its join had ended, so a failover right after the join waited (`SiteChangeTest`). A first join now passes two barriers, and messages wait
from the end of the first.

**Test:** `RolledBackCloseTest`: three tests whose names begin with `standbyThat`, and `resultReachesTheParentWhileTheSecondSiteIsJoining`. They replace an expected failure
that assumed the failover would go ahead.

**Cost:** If the active site dies between a standby's return and its catch-up, the namespace accepts no writes until that site returns or is retired. It needs format version 3.

**Open:** Earlier releases send unconfirmed messages, and nothing can take those back: `EarlierReleaseMessageTest`.
