# What the fixes of 0.3.0 cost

Release 0.2.0 and commit 79a3f5e0 ran alternately, three times each, on an otherwise idle machine with 32 cores (AMD EPYC). Each had three local sites of
three nodes. The figures are medians, with the range.

| Load | Figure | 0.2.0 | 79a3f5e0 |
| --- | --- | --- | --- |
| `anabranch bench --driver protocol --pollers 256 --rate 5000` | CPU of the active site per step | 802 µs (785 to 802) | 822 µs (779 to 826) |
| The same | Step latency, p50 | 9.2 ms | 9.4 ms |
| A Python parent runs ten empty children in sequence, with `--wan-delay 40ms..150ms`; the median of 20 parents | Time per child | 34 ms (29 to 41) | 120 ms (117 to 126) |

The ranges of a step's cost overlap. The host disturbed one run of the new code.

A child costs two round trips to the nearest standby, 40 ms each: one confirms the parent's command, and one the child's close. That is the price of
[confirmed messages](bugs/branches-8-signal-repeated-after-continue-as-new.md). It was kept, because without it a signal between workflows can arrive twice.

## The later fixes

The first load ran again in the same way, with commit 2cb58dd0. The host was overcommitted: the virtual cores waited 26 to 500 s in each run of about 50 s,
so the runs show no difference, and would hide a small one.

| Figure | 0.2.0 | 2cb58dd0 |
| --- | --- | --- |
| CPU of the active site per step | 771 µs (717 to 828) | 790 µs (742 to 879) |
| Step latency, p50 | 19.3 ms (15.8 to 22.2) | 15.0 ms (10.8 to 73.3) |

Not measured: the second sync of a group's [only replica](bugs/x19-last-batch-of-only-replica.md).
