# Confirmed replies, and orphans without adoption

## Problem

Release 0.3.0 confirmed a message's sender, but recorded most replies before the effect was confirmed, and re-injected a delivery that had rolled back.
Two paths could then apply one message. `StrandedDeliveryTest` showed a sender that got a failure after 60 s, and a signal that took effect later.
A workflow's cancellation also missed the run that a stranded signal-with-start opened.

Orphans were suspended and adopted, with mode reports, a gate that asked the ancestors before a dispatch, and two lists of detached children.
With the default settings no failover reached that code. Its tests turned `reconciliation.confirm-messages` off.

## Replies

The reply and the removal from the outbox are one transition, after the confirmation of the target's tip. The receipt says that its sender repeats it,
so a lost delivery is discarded. Deliveries of 0.3.0, and those from before a loss of confirmed history, are still re-injected, because their sender can
have removed them. A failed signal is recorded at its target, so that such a delivery cannot follow the failure.

A later reply can be overtaken by the child's own messages. The Go SDK needs the reply to a cancellation before the result.

| Option | Result |
| --- | --- |
| Keep the early reply for cancellations of children | The reply can report an effect that rolls back |
| Refuse the result until the reply is recorded | A reply that waits for an unknown workflow would delay the result without end |
| **Record the reply when the result arrives** | Chosen. The result is confirmed, and a cancellation of a closed run succeeds |

A child's signal records the reply to its start in the same way.

## Waiting without a sender

A partition runs 1,024 senders. Without the 60 s limit, that many signals to a stranded workflow would stop all messages. A deferred message now stays in
the outbox index, and the paced scan tries it again after 2 s. `MessageGuaranteeTest` has 1,100 such senders. A list of waiters at the target would
save the polling, but needs memory per message, and its own recovery after a change of leader.

Senders also waited without end for a detached standby. They now defer too, and scans use at most three quarters of the senders.

A child's result for a parent that has closed is not deferred. A site that is down for a day could otherwise accumulate one message for each abandoned
child. The price is that its record rolls back a stranded start under the parent's workflow ID, which is reported.

## Orphans

| Option | Needs | Result |
| --- | --- | --- |
| Suspend, and resume on adoption | Reports and corrections, since each of the two can roll back alone. Termination too, when another child needs the ID | No step is repeated. Almost nothing is deleted |
| Suspend until an operator decides | A new command | The winner's start fails or waits |
| Terminate, but adopt an orphan that has completed | A check of its descendants | A deferred termination can end the child that the winner has just started |
| **Terminate, and give a repeated start a new ID** | One irreversible command | Chosen. The orphan's steps run again, and are reported |

The input index already listed every detached child, so the list in the state is gone. The recovery of an orphan's signals stays: they were acknowledged.

I expected a detached standby to be the usual source of orphans. It cannot take over until the other site is retired, and a retired site's branch does not
arrive. The tests therefore lose confirmed history with `declare-lost`, and bring the lost sites back.

Those tests found two faults that suspension had hidden. Both come from a tail that arrives in parts.

- The termination reached an orphan after 122 of its 151 signals. The rest rolled back, became late, and missed the replacement. They now reach it.
- A sender or a delivery claimed a workflow in the middle of its tail, and rolled back the remainder without need. Both now wait for it. The termination of an orphan does not.

## A reset of a closed parent

A parent that closed before the reply to a child's start had no event that named the child, so its reset started a second one. Later replies make that
more frequent. Deriving the ID again from the base run's lineage fails after a replacement or a second reset. The closed run now keeps those children in its state.
A run that an earlier release has closed lacks them, so `UnstartedChildren` takes them from the start messages in its transitions.

## Tombstones beside a quarantined workflow

My guess was that confirmed messages make the namespace-wide barrier unnecessary. They do not: a partition that loses the removal of a signal sends it
again, and only the target's tombstone recognizes it. A quarantined workflow now delays reclamation only while its outbox has a message.
A partition without a leader still delays it, because its outboxes cannot be read.
