# A second reset repeats signals that were handled during the first

Found by simulator seed 4012847, on 847f4523. It needs no failover.

A reset reads run A while two signals are unhandled. A's workflow task completes before the reset decides, which changes no input, so the reset goes on.
It recorded a backlog of two signals in the new run B, from the state that it had read. A second reset of A found no backlog in A, took B's as new, and appended both signals again.

The backlog is now computed from the state at the decision. The events that were read still hold, because the signal count is unchanged.
Refusing the reset after any completed task would also be correct, but a busy workflow could then never be reset. `ResetDuringTaskTest` failed before.
