# Level 0 of the store refused calls at saturation

- **Found by** [the last comparison with 0.4.0](../final-figures-0.5.0.md). With 25,000 cold workflows, a closed loop had 3 to 8% of its signals refused, and none under 0.4.0.
- **Cause.** Calls are refused from 29 files in level 0 on. Three things let it get there:
  - The pacer stopped limiting a compaction only at about 28 files, and more arrive while it runs. 0.4.0 had that fault too, and was just below the threshold.
  - A flush took its rate from that of the compactions, because the shared limit was the larger of the two (531b4016).
  - At nice 5, the compaction thread gets a quarter of a core beside one busy thread, and a seventh beside two (58739aed). It needs up to a third.
- **Fix.** The rate begins to double at 15 files instead of 20, the shared limit is the sum, and compactions have the normal priority. They were hardly more frequent in the slowest steps than in others.
- **Test.** `CompactionPacerTest.rateStopsLimitingFiveFilesBeforeCallsAreRefused` and `flushTakesNothingFromTheRateOfCompactions`, and `ThreadPrioritiesTest`.
- **Why the simulator and `check` missed it.** The simulator has no RocksDB, and no scenario of CI writes a gigabyte.

One run each of that comparison's command with `--rate 0,4300,0`, on an otherwise idle 32-vCPU guest. A throwaway build logged the files of level 0 twice a second.

| Variant | Most files on the three nodes | Refused calls/s | Closed loop, steps/s | p99 at 4,300 steps/s, ms | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| Both commits switched off | 29, 29, 28 | 9; 0 | 6,955; 6,131 | 58 | 0.9 |
| The sum, normal priority, 20 files | 28, 28, 27 | None | 6,189; 6,667 | 48 | 37 |
| The sum, nice 5, 15 files | 25, 26, 27 | None | 6,887; 7,151 | 33 | 0.9 |
| **The sum, normal priority, 15 files** | 23, 23, 24 | None | 7,142; 6,649 | 57 | 1.2 |

- **Wrong guess.** That reverting both commits would end the refusals.
- **Cost.** Not established. The p99 follows the compaction that falls into the phase of 10 s: 81 µs per step in the third row, and 157 in the fourth. Nice 5 may have the lower p99, and leaves a margin of two files instead of five.
