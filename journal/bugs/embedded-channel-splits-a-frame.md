# A connection test failed in one run of 60

**Found by** CI: `Http2ServerConnectionTest.oldConnectionRefusesNewStreamsAndClosesAfterTheGracePeriod` read a frame length of 28,001, which is the start of the text `max_age`.

**Cause.** A connection's maximum age has a random jitter of 60 s. In one of those seconds, it is due together with a keepalive ping. Netty's `EmbeddedChannel` runs due tasks after each write that is not inside
another channel operation, so the ping's timer ran between the two writes of the GOAWAY frame. A real event loop runs no task inside another, so the server is not affected.

**Fix.** The test runs its timers inside a channel operation. Its assertions and the jitter are unchanged. It failed in 21 of 1,500 repetitions before, and in none afterwards.
