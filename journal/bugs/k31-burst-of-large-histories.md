# K31: a burst of large histories was slow

- **Found by** a developer, a model. 6.5 GB as workflows of 50 signals of 20 KB had not been written after 300 s, while short workflows were four times as fast.
- **Cause.** No hang. A packing took one frame of 56 KiB, read the workflow's whole extent of up to 512 KiB for it, and made every replica write the rest again. That is quadratic in the backlog. RocksDB then fell behind, and admission refused signals.
  Two such signals also filled a frame, which left a third of each block empty.
- **Fix.** A packing takes up to 1 MiB in one commit, and a frame can fill its block.
- **Test.** `PackingPolicyTest.backlogOfSeveralBlocksIsPackedInOneCommit`. The measurements are in [long-histories.md](../long-histories.md#a-burst-of-large-histories).
- **Cost.** A batch of packings has up to 2 MiB instead of 1.
- **Why the simulator and `check` missed it.** Neither counts written bytes, and their histories are short.
