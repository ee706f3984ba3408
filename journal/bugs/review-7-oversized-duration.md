# review-7, reports-3: one oversized duration made histories and schedule lists unreadable as JSON (fixed)

- **Found by** two models, with `Number.MAX_SAFE_INTEGER` milliseconds and Python's `timedelta.max`.
- **Symptom.** gRPC accepted the value. HTTP reads then had status 500, and `temporal workflow show -o json` failed.
- **Cause.** `Times.toMillis` truncated a duration for arithmetic, and the raw value was stored. Each feature checked its own fields.
- **Fix.** `ClientMessages`, which every request passes, truncates all durations to 100 years and refuses invalid timestamps and nanoseconds, by descriptor. The JSON printers of the
  HTTP API, the console and the CLI print a stored value that is out of range as the nearest valid one, and gRPC reads return it so.
- **Options.** Refusing long durations breaks "wait for ever", which Temporal accepts. Reflection on each request builds a map per message, so the check reads the bytes, and
  skips the types without a time. Only a request that must change is rebuilt.
- **Test.** `ClientMessagesTest.truncatesALongDurationInTheMessageAndInItsBytes`, `StoredDurationTest` and `JsonConversionTest.storedDurationBeyondProtobufsRangeIsPrinted`.
- **Cost.** One more pass over the fields of a request and of a read's response, without their payloads: 170 ns per history event, in one microbenchmark. Tasks are not scanned.
- **Why it was missed.** The simulator passes parsed messages, and nothing printed its histories as JSON.
