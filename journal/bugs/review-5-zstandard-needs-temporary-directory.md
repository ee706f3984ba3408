# Without a writable temporary directory, a ready node could not read packed histories

- **Found by** a model's design review, with `zstd_needs_temporary_directory.py`.
- **Symptom.** Each read of a packed history failed with `INTERNAL`, and the node stayed ready and leader.
- **Cause.** zstd-jni extracts its library to `java.io.tmpdir` at its first use, and the JVM never repeats a failed class initialization.
- **Fix.** The node loads it at its start, from the store's directory, as it does RocksDB. If that fails, the node does not start. Netty's library is optional: without it, sockets use NIO.
- **Test.** `TemporaryDirectoryIT`.
- **Cost.** None beyond moving the load to the start.
- **Why it was missed.** Every test had a writable temporary directory.
