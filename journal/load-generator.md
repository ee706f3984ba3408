# The cost of the load generator

## Problem

`bench --driver protocol` took 1,650 µs of CPU per cold step, more than the active site. Its queues and pauses are part of the step latency
that it reports, and at 10,000 steps/s it would compete with the standby sites for cores.

## Profile

A cold step makes five or six calls. Sampled CPU at 700 steps/s, on two cores that it shared with one node:

| Part | Share |
| --- | --- |
| Netty's threads: HTTP/2 and system calls | 27% |
| gzip of requests, as the Java SDK sends them; half of it builds Huffman trees | 22% |
| Parsing responses, mostly histories | 20% |
| Starting calls | 7% |
| Replaying histories | 4% |

Nothing large can go without an easier workload. Stored gzip blocks would spare the server its inflation, and a partial parse would check less.

## Options

| Option | Method | Result | Kept |
| --- | --- | --- | --- |
| Reused deflaters, and parsing from arrays with aliasing (37225597) | Profiles before and after | gzip fell from 22 to 21% of the samples. Runs in sequence showed no gain above their noise | Yes: the requests are the same bytes |
| That and the parallel collector with huge pages, against ZGC without either | Two generators side by side, without the compiler's time | 1,044 against 1,486 µs | |
| The parallel collector alone | Three side by side | 1,173 against 1,463 µs | No |
| Shenandoah | The same run | 2,665 µs; it collected continuously | No |

The next runs used a 32-vCPU AMD EPYC guest, with ten cores for the generator and 3,000 steps/s offered. **The host took 12 to 36% of the CPU time**,
so the cluster was overloaded, and the latencies say nothing. One run per figure.

| Collector; carriers of virtual threads | µs per step | Mean pause, ms |
| --- | --- | --- |
| ZGC; 10 | 1,798; 1,572 | |
| Parallel, young generation of 2 GiB; 10 | 1,628; 1,394 | 48; 29 |
| G1, the same; 10 | 1,521 | 66 |
| Parallel; 4 | 1,348 | 71 |
| ZGC; 4 | 1,787 | |

ZGC stays. The guess was that the parallel collector would pause for 3 to 5 ms on ten cores. Its pauses came every 1 to 4 s, and were as long as the
whole latency limit. They were not measured on a quiet host. For a run that measures only throughput,
`ANABRANCH_JAVA_OPTS='-XX:+UseParallelGC -Xmn2g -XX:+UseTransparentHugePages'` saves 10 to 20% of the generator's CPU.

A worker of callbacks on Netty's threads would save two wake-ups per call. It was not built: parsing a history there would delay the connection's other calls, and the fault
scenarios rely on an interceptor that blocks its caller. So the generator is **not much cheaper**, and its share of the step latency remains unmeasured.
