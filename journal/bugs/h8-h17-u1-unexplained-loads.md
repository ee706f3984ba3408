# Load symptoms that were run again, without a fix

A developer (a model) ran each on four cores, which the load generator shared.

| Row | Run | Result |
| --- | --- | --- |
| H17 | `check --scenario stranded-storm --scale 0.1 --nodes 1`, heaps of 1 GiB | Passed twice. 131,000 stranded events reconciled in 78 s. Live p99 rose from 26 and 38 ms to 361 and 281 ms, and no step took over 1.2 s |
| U3 | The first of those runs, while a build and tests used the same cores | Single live steps at the re-injecting site took up to 59 s, at a p50 of 0.15 to 1.1 s. All completed. The cause is unknown |
| H8 | `cold` with 400 histories of 1,500 events, one node, a heap of 400 MiB, 384 MiB for the store, four minutes | Anonymous memory rose from 629 to 756 MiB, at the end by 14 MiB a minute. The JVM's own native memory was flat, and a trim of glibc's heap returned 46 MiB. Creation did not finish |
| U1 | `fanout` with `--driver autoscaling` | 47 to 60% of the workflow tasks replayed. All 393 results were right, and nothing hung |
| U5 | 1,024 concurrent workflows, with the Java SDK and not with Go | No call failed |

The growth in H8 lies outside the JVM, in RocksDB or the allocator. The original run's limit of 1,408 MiB was below the 1,500 MiB that
`docs/sizing.md` gives for its settings, so it does not show a leak. These runs do not exclude one either.
