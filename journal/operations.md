# Single operations against the dev server

## Problem

No operation should be slower than on Temporal's dev server, which is one process that keeps its data in
memory. Start, signal, update and a small list were slower, and the large operations had no figures.

## Results

`anabranch time-operations` on three 8-core machines at 7d00b3e, each with three local sites and the dev
server. The client connects to one node, not to the site's balancer. Cells are the middle of the three
medians in milliseconds, ours and then the dev server's. The machines' speeds differ by up to 2x, so the
ratio's range is taken within each run. Warm nodes have had 70 s of `bench`; the dev server has not.

| Operation | New nodes | Ratio | Warm nodes | Ratio |
| --- | --- | --- | --- | --- |
| Start | 12.4, 9.4 | **1.32–1.49** | 5.9, 7.1 | 0.78–0.84 |
| Signal | 7.3, 6.3 | **1.16–1.34** | 5.0, 6.7 | 0.61–0.75 |
| Query | 7.2, 10.0 | 0.72–0.85 | 7.7, 12.4 | 0.50–0.64 |
| Update | 18.0, 17.8 | **1.01–1.07** | 16.8, 22.1 | 0.76–0.79 |
| Describe | 3.5, 5.3 | 0.60–0.66 | 3.8, 6.3 | 0.49–0.64 |
| List | 5.2, 5.9 | 0.80–0.96 | 6.5, 7.2 | 0.76–0.96 |
| Read a short history | 4.3, 8.0 | 0.51–0.54 | 5.4, 10.0 | 0.48–0.54 |
| Reset | 9.6, 8.6 | **1.03–1.12** | 5.5, 6.6 | 0.83–0.92 |
| Start with 2 MB | 131, 87 | **1.28–1.50** | | |
| Signal with 2 MB | 87, 87 | **0.80–1.07** | | |
| Read 40,000 events | 355, 768 | 0.46–0.64 | | |
| Reset after 40,000 events | 409, 227 | **1.64–2.06** | | |
| Query with 2 MB * | 99, 154 | 0.50–0.66 | | |
| Update with 2 MB * | 217, 259 | 0.84–0.93 | | |
| Describe with 2,000 activities * | 22, 45 | 0.39–0.48 | | |
| List 1,000 rows * | 27, 161 | 0.16–0.18 | | |
| Run an activity * | 38, 153 | 0.19–0.32 | | |
| Run an activity with 2 MB * | 382, 805 | 0.45–0.52 | | |
| Run 2,000 parallel activities * | 12,159, 41,011 | 0.28–0.33 | | |

With more nodes than processors, `cluster up` uses the serial collector and no optimizing compiler. The rows
with * ran that way. The others got a server's options through `--jvm-option`. A first series overlooked
this, and its warm nodes were no faster than the dev server.

## What was slower in 0.1.0

- **Small writes on a new node** run mostly in the interpreter. See [jvm-options.md](jvm-options.md).
- **A start with 2 MB** was not profiled. It is timed three times after one warm-up call, and its payload
  goes to three disks.
- **A long reset** copies the history, so that the new run does not depend on the old one being retained.
  Of 340 ms in one profile, parsing the events took about 55, and sizing, folding and serializing them 130,
  during which the loop serves nothing else. The rest, which includes reading and replicating them, is near
  the dev server's total. Only a reference to the base run would close the gap, and retention,
  replication and deletion would all have to follow it.

## Second attempt

docs/performance.md has the method and the medians. Ratios are to the dev server in the same run.

| Change | Result | Kept |
| --- | --- | --- |
| A reset leaves markers serialized, and a large transition skips the cache of recent events | 314 and 303 ms before, 158 ms in the run between them. Beside the dev server, 212 against 261 and 151 against 256 ms. | Yes |
| A request above 512 KiB claims no poll, so its reply carries no task | Three repeated series of starts with 2 MB: 0.85–0.94, against 1.08–1.19 without it. The first series was 1.84 against 1.26. One cluster each, so the gain is uncertain. | Yes |
| Also a Raft entry cache of 16 MB instead of 2 | 0.93–1.04 | No |

The guess that only a reference to the base run could close the reset's gap was wrong. Parsing, sizing, serializing and collecting the
markers' nested maps was half of its time. A history of activities or signals does not get that gain, and was not timed.

Still slower on new nodes: start (1.36, 1.11, 1.19), signal (1.12, 1.19, 1.18), reset (1.09, 1.10), start with 2 MB (1.07, 1.10, 1.17) and
signal with 2 MB (1.07, 1.17, 1.14). After load, a start with 2 MB had 1.40, 1.22 and 0.99. Its profile is flat: the payload is forwarded,
replicated and synced three times. A warm-up of every new node would fix the small writes, at a core for minutes, and was not tried.
