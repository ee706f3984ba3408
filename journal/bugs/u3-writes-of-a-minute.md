# U3: writes of about a minute in `resize` and `node-faults` (open)

- **Found by** `anabranch check`, on overloaded cores.
- **What the figure means.** The probe gives each attempt 500 ms, retries for a minute, and records the time also if it gives up. A write of 61 s is therefore one
  that missed every deadline. It does not show that the partition acknowledged nothing.
- **Runs.** `resize` with seed 1 ran twice, with up to 15 nodes on four cores that tests shared. The first passed without a failover or a failed SDK call, and
  reported 71, 12 and 62 s. In the second, nodes that had just started were silent for seconds after they became voters. One partition had no leader for 10 s,
  the namespace failed over, and the run was stopped after it had reported 66, 7 and 31 s.
- **Change.** The check also reports the longest gap between two acknowledged writes to one workflow, which would show a hang. It has not been read yet.
- **Not known.** Whether such a write occurs on idle cores. No run has excluded a hang.
- **Third run,** with `--load 10`, again with up to 15 nodes on four cores of a loaded machine. It passed without a failover, an eviction, a lapsed lease or a failed SDK call. The
  longest gap was 32 s while six JVMs took 30 to 50 s to start, 2 s while the site shrank, and 14 s in the rolling restart. The nodes logged no commit above 4.6 s and no call to a leader
  above 6.7 s, so the gaps are attempts that each missed 500 ms. Three partitions had no leader for at least 4 s, while new voters were silent. Nothing showed a hang.
