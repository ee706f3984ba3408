# Wrong answers about closed runs

## A signal was refused for a close that rolled back

An audit with the Python SDK found it in 13 of 1,899 refusals. A run completed under replication lag, a signal got `NOT_FOUND`, and a failover reopened the run without the signal.
Refusals of signals were confirmed only inside a lag window, on the assumption that only a stranded attempt can make one false. The close itself can be stranded too.

A signal's `NOT_FOUND` now waits until the workflow's tip is confirmed. It does not wait if the workflow has no transition. `ALREADY_EXISTS` still leaves at once, because a stranded start arrives late
or loses to another run. A worker's refused report leaves at once, because its step runs again.

## A termination of a closed run succeeded

In a lag window, a stop that found no open run wrote a stop marker and reported success, because the marker is an effect. That also happened if it named a run which the new site had closed.
No tail can reopen that run, so `NOT_FOUND` is true, and the termination now gets it without a marker.

| Option | Why not |
| --- | --- |
| Write the marker and refuse | A refused request would keep a stranded signal-with-start from starting a run |
| Refuse, and keep only that chain closed | A refused request would still make an accepted signal late |

`LagWindowRefusalTest` has both cases.

## An applied update was refused after a deletion

Of the 6,000 simulator seeds from 2000001, two failed at 9d3db4b1. In seed 2003142 a run took an update and continued as new, a client deleted the successor, and the update's retry got `NOT_FOUND`.
Its outcome was still stored. The lookup started from the current run, and there was none. It now starts from the deleted run. `UpdateAcrossChainsTest` has the case.

Seed 2003470 was an error of `SignalDeliveryInvariant`. A terminating start rolled back, its retry won, and only another losing branch recorded the rollback.
The invariant required that record on the winner too, although the winner has the start itself. It now accepts a run that the same request has started.
