# The last heartbeat of an abandoned activity was purged

- **Found by** the random simulator (seed 5), once its heartbeat details were large enough for `HeartbeatPurge`.
- **Symptom.** A run closed while an activity was running. A site that later folded its history, as after a snapshot, described that activity without the details that the other sites showed.
- **Cause.** The [fix of b-5](b-5-superseded-heartbeats.md) took the close for the activity's end, but a closed run keeps its abandoned activities.
- **Fix.** Their last details stay.
- **Test.** `HeartbeatPurgeTest.rebuiltSiteHasTheDetailsOfAnAbandonedActivity`, and `TransitionLedger` in every seed.
