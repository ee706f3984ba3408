# Log shipping between sites

## Problem

Each partition must get its transitions to two other sites, 40 to 150 ms away, with a lag of one
round trip plus 100 ms. A site must also get a dead site's transitions from whichever survivor has
them (R6), must never store a child before its parent (R5), and must report exactly what it lacked
when it took over.

## Options for the transport

These were compared on paper, for a 150 ms round trip. Lag is the time from a commit until the
origin knows that the peer has it, because that is the figure an operator can act on.

| Option | Worst lag | Notes |
| --- | --- | --- |
| Long-poll pull, one request outstanding | 2 round trips: 300 ms | The simplest. An entry that just misses a response waits for the next request. Misses the target of 250 ms. |
| Pull with several parked requests | 1 round trip + interval | The source needs a cursor per subscriber, so it is a push with more messages. |
| One-way stream with separate acknowledgements | 1 round trip + interval | Needs subscriptions, message numbers and its own loss recovery. |
| **Pipelined push calls** | 1 round trip + interval | The response is the acknowledgement. Recovery is one rule: resume from the last acknowledged position. |

Push was chosen. It keeps R6 through a watermark exchange between each pair of leaders every 2 s: a
site relays another site's log when the peer lacks entries that the relay has had for a whole
exchange. Relaying at once would double the traffic in the normal case. Two cases skip the wait: a
receiver that reports a missing parent, and a site that is about to activate. A peer that is behind
but makes progress gets no relay; [paced rebuilds](paced-rebuilds.md) has the reason.

The batch interval is 50 ms. At 10,000 steps/s on 128 partitions that is about four steps per call
and per standby commit.

## Options for the stored log

| Option | Keys per commit | Notes |
| --- | --- | --- |
| A row per transition, and a watermark row | transitions + 1 | The obvious layout. |
| One row per proposal, with whole entries | 1 | The last row is the watermark. Catch-up is a scan. Rows are trimmed after 30 s. |
| **One row per proposal, with references into the history table** | 1 | Half the bytes. Catch-up is a point read per transition, and a purge can remove what a reference names. |

Whole entries came first (72b9c4a and its parents), on the guess that a row which lives for 30 s is
nearly free. It was not: the copy went through the write-ahead log, the Raft messages, the memtable
and a flush on every replica, and a short-lived row still reaches level 0. The commit "Store references
in the origin log" replaced them; journal/step-cost.md has the figures. Live shipping reads a tail in
memory, so only catch-up pays for the point reads. A purge waits until every peer has the transitions
that it frees, and a reference that cannot be resolved all the same trims the log, which sends the
peer a full copy. [Catch-up](catch-up.md) later brought whole entries back for the time of an outage.

## Why a stream is stored strictly in order

Storing different workflows' transitions in parallel would hide cold reads. But a site could then
hold a transition that is not yet in its log, take over, and write a child of it. If the origin never
returned, the third site would wait for that parent for ever. So the sink is synchronous, each
transition is staged with its log entry, and the cold reads of a segment are prefetched instead.

## A site that is behind a trimmed log

The copy is the set of transitions up to the sender's watermarks, read from the history table in key
order. That order puts parents first, and R5 makes the set closed under parents, so the receiver
uses the same code as for shipped entries and keeps its own stranded tail. A copy of the store's files
would be faster, but would overwrite that tail.

A delayed exchange can show an old watermark, which looks like a wiped site. Only the response to a
site's own call can lower a position, and a copy starts with a quorum-confirmed read of the
receiver's watermarks, so a stale message cannot start one.

## A segment that waits while a copy arrives

Seed 11061157 stalled with two transitions left. West got a copy from central that ended inside
east's current log, while a later segment from east waited behind a gap. The copy closed the gap, but
only a new segment or the sink made `LogReceiver` store again. The segment now counted as queued, so
it was never dropped, and both senders were told to wait for it. The next write to that partition
would have ended the stall, so only an idle partition shows it.

The last page of a copy now resumes the receiver of each log. Retrying in the 2 s response timer would
also have worked, but delays the segment and would hide any other missed notification.
