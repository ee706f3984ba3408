# Pausing workflows and draining sites

## Pause

The status in a run's state stays `RUNNING`, and only descriptions and lists show `PAUSED`. A second open status in the state would have needed a change
wherever the engine asks whether a run is open. The price is that readers of descriptions must know both statuses: the visibility filters, schedules and one
invariant of the simulator had assumed one.

A pause is kept in the request table under its request ID, so its retry cannot undo a later unpause. Release 0.3.0 would fold either event as a close, so both need format version 4.

The Java, Go, Python and TypeScript SDKs ran through pauses. With Python, 300 paused runs got a signal each and ran no activity through a forced failover.
`temporal workflow describe` failed on a paused run: it reads the close event of every run that is not `RUNNING`. Temporal's dev server answers that read with the Paused event, and so do we.

## Drain

| Who moves the namespaces | Verdict |
| --- | --- |
| The global leader, until none is left | Each aborted attempt pauses writes. It would repeat that unattended, and has nobody to tell. Rejected on paper |
| The command, from a ranked list of targets | Chosen. The server only keeps the mark |

On 3 x 3 nodes on three cores, the command moved 100 namespaces in 6.0 s, its JVM's start included. A Python client signalled each twice a second at the
drained site, with `forward-writes` and the SDK's default retries. None of its 2,653 calls failed, and the slowest during the drain took 0.36 s. That is one run.

An automatic failover ranks workers above the preferred order, because a site without workers runs nothing. Both count only within 10,000 log entries of the best site.
That bound is a guess at a few seconds of catch-up, and was not measured.
