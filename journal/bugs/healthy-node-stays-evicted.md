# A healthy node stayed evicted on an overcommitted machine

- **Found by** `check --scenario node-faults` (seeds 10 and 11) and `failover` (seed 4), run by a model at a load average of 300 on 32 cores.
- **Symptom.** A node that was evicted for a slow disk had not returned after 240 s.
- **Cause.** A return needed all four latencies below half the threshold of an eviction, in every report for 15 s, or for a multiple of that after further evictions.
  That included the two CPU latencies, which evict no node beside busy peers. One report restarted the wait.
- **Fix.** After an eviction for the disk or the network, the lower threshold applies to that resource, and the others delay the return only if they would evict the node.
  The wait restarts only after an excess of 1.2 s, which an eviction needs too.
- **Tests.** `PeerComparisonTest.otherResourceDelaysAReturnOnlyIfItWouldEvictTheNode` and `SlowNodeTest.onlySustainedLatencyRestartsTheWaitForAReturn`.
- **Cost.** A node that is slow only in bursts of under 1.2 s returns.

## Evidence

The 240 s did not recur in one run of `node-faults`, seed 10, `--load 10`, on two cores beside 12 busy loops: its evicted node returned after 28 s. A patched build logged all
reports of the nine nodes for 278 s. The table has the longest time for which each of the six standby nodes, which had no fault, would have met the condition of a return.

| Condition | Worst node | Best node |
| --- | --- | --- |
| Four latencies, every report (before) | 12 s | 31 s |
| Four latencies, excesses under 1.2 s ignored | 64 s | 183 s |
| The sync latency, every report | 56 s | 133 s |
| The sync latency, excesses under 1.2 s ignored | 226 s | the whole run |

## What remains

A new metadata leader restarts the wait, and the ten minutes after which the wait is 15 s again. For an eviction for the CPU, see `slow-node-on-shared-cores.md`.
