# `rollback steps` omits the workflows that retention has deleted (open)

- **Found by:** a model's audit, with a retention of 15 s (J12, K23).
- **Shows as:** the report prints `INCOMPLETE` with a count of such workflows, and none of their steps. `rollback list` still names each rolled-back step for 30 days, with the outcome `expired`.
- **Cause:** the report matches the executions of all branches at each read, so that it follows later failovers. A purge removes them.
- **Options,** none built:

  | Option | Obstacle |
  | --- | --- |
  | Keep a forked workflow for 30 days | Retention and deletion are promises that the data goes |
  | Read the archive | It has only the winning branch, and is optional |
  | Store each repeated step without payloads in the commit of the purge | The next step. It needs a new table, and a purge that first reads every branch. A step that repeats in a parent's and a child's history would need both, in two partitions. A site that gets the deletion in a snapshot never has the history |

- **Test:** `ExpiredRepetitionTest.reportStillListsTheStep`, an expected failure. The other case shows what remains.
