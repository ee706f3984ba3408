# review-3: a stalled archive directory stopped the HTTP port and the dialing of peers (fixed)

- **Found by** a model that checked the assumptions about virtual threads, with a FIFO in place of a hard NFS mount.
- **Symptom.** `/health` timed out, and after a cut of the links no site reconnected.
- **Cause.** A file operation keeps the carrier of its virtual thread. Store calls, HTTP requests and dials shared the JVM's one scheduler.
- **Fix.** The server starts no virtual thread. Each store has up to 64 platform threads and 10,000 waiting calls, and a further call gets `UNAVAILABLE`. Dials and the HTTP
  listener have threads of their own.
- **Options.** More carriers only raise the number of partitions that it takes. One pool for all stores lets one namespace's archive stop the others.
- **Test.** `SystemObjectStoresTest`.
- **Cost.** At most 64 concurrent calls per store and node.
- **Why it was missed.** The simulator replaces the executors and the store.
