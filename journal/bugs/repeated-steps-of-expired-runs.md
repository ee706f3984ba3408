# `rollback steps` omitted the workflows that retention has deleted

- **Found by:** a model's audit, with a retention of 15 s (J12, K23).
- **Shows as:** the report prints `INCOMPLETE` with a count of such workflows, and none of their steps. `rollback list` still names each rolled-back step for 30 days, with the outcome `expired`.
- **Cause:** the report matches the executions of all branches at each read, so that it follows later failovers. A purge removes them.
- **Options:**

  | Option | Obstacle |
  | --- | --- |
  | Keep a forked workflow for 30 days | Retention and deletion are promises that the data goes |
  | Read the archive | It has only the winning branch, and is optional |
  | Store each repeated step without payloads in the commit of the purge | Chosen. A step that repeats in a parent's and a child's history would need both, in two partitions. A site that gets the deletion in a snapshot never has the history |

- **Fix:** a purge of a workflow that the report would read stores its repeated steps, without payloads, in the commit that moves the boundary. They are rows of the report's own index, so they need no table, and expire with it.
  It reads only up to its boundary, unless it deletes a losing branch. Otherwise each purge of a long chain would read all retained runs.
- **Remains, and is still reported as `INCOMPLETE`:** matches between a parent and a child, more than 4,096 steps of one ID, purges before format version 5, and a site that got the deletion in a snapshot.
- **Tests:** `ExpiredRepetitionTest.reportStillListsTheStep`, which was an expected failure, and `everySiteKeepsBothExecutionsWithoutPayloads`; `RepeatedStepsTest.reportIsFilteredAndSaysThatHistoryWasDeleted` for a timeout.
- **Cost:** one range read per purge, and about 250 bytes per repeated step for 30 days. Not timed.
- **Wrong guess:** that a key's long has eight bytes. The first version could not parse its own rows.
