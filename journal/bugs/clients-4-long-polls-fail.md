# A restart or a graceful failover failed Python's waits

- **Found by:** an independent tester (a model), clients; rows clients-4 and clients-5
- **Symptom:** A wait for a result or an update that had been open for over 10 s failed with `UNAVAILABLE` or a transport error.
- **Cause:** Temporal's Core library retries a call only within 10 s of its start, and a wait lasted 20 s.
- **Fix:** The waits of those clients end after 5 s, and the SDK asks again. That also covers a balancer that cuts connections and a node
  that is killed, which an empty response at shutdown would not. A call with a deadline of at most 20 s keeps its wait, because the SDK
  would otherwise restart the caller's timeout. A query is not shortened.
- **Test:** `LongPollDurationTest`
- **Cost:** A waiting Python, .NET or Ruby client makes four times as many calls.
