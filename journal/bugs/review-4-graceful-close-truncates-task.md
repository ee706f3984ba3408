# review-4: the routine close of a connection truncated its last task (fixed)

- **Found by** a model that compared the transport with RFC 9113 and RFC 9112.
- **Symptom.** On a link of 20 Mbit/s, a poll that got a task of 300 KB after the GOAWAY at 5 minutes failed with `UNAVAILABLE`. The activity timed out without
  having run. Go workers lost 2 of 171 activities.
- **Cause.** The node closed the socket once the kernel had accepted the last frame. The client's next WINDOW_UPDATE or PING met a closed socket, and the TCP reset
  discarded the unsent bytes. The end of the grace period and the exit after SIGTERM did the same.
- **Fix.** `ConnectionLifetime` has a state `DELIVERING`: it sends a PING after the last response, and closes on its acknowledgement, or after 70 s. A stopping node waits
  for the connections that have carried a task, within `membership.shutdown-timeout`.
- **Options.** A half-close, then a wait for the client's close: a TCP proxy that closes both directions repeats the bug on its own socket. grpc-go's wait of 1 s only
  narrows it. Offering an unacknowledged task again could run an activity of one attempt twice.
- **Test.** `Http2ServerConnectionTest.drainedConnectionStaysOpenUntilItsClientHasReadTheLastResponse` and `endOfTheGracePeriodDoesNotTruncateAResponseInTransit`;
  `DiscardedResponseTest.stoppingListenerWaitsForAWorkerThatReadsItsTaskSlowly`. `GrpcProtocolTest.shutdownServesACallThatCrossesItsGoAway` required the early close, and now acknowledges the ping.
- **Cost.** One round trip per close. A paused or unreachable worker delays a SIGTERM until the shutdown timeout, after the handover.
- **Why it was missed.** The simulator has no sockets, and on loopback the kernel delivers a response before the close.
- **Remains.** A connection that fails, or whose client is silent for 70 s, loses the task in transit until its timeout.
- **Real workers.** Go, Java, Python and TypeScript workers each got a task of 1.5 MB on a link of 1.6 Mbit/s, and the node a SIGTERM 1 s later. Release 0.4.0 lost all four tasks. With
  the fix all four ran, and the node exited after 6.8 s.
  At the maximum age, with 600 KB on 20 Mbit/s, 0.4.0 lost Go's task, and the fix none. The Java SDK renews its connection before that age. One run each; an eviction was not run.
