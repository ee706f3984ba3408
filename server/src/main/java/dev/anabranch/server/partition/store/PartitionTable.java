package dev.anabranch.server.partition.store;

import dev.anabranch.cluster.storage.KeyBuilder;

/** The tables of a partition. Each prefix is the first key byte, and is part of the disk format. */
public enum PartitionTable {
  /** (namespace ID, workflow ID): the history tree and the latest state checkpoint. */
  WORKFLOW_HEAD(0x01),
  /** (namespace ID, workflow ID, transition ID): a transition of any branch, until it is packed. */
  TRANSITION(0x02),
  /** (namespace ID, workflow ID, transition ID): the state after that transition. */
  CHECKPOINT(0x03),
  /** (namespace ID, workflow ID, run ID, fate, transition ID): a run that is not current. */
  RUN(0x04),
  /** (namespace ID, workflow ID, input ID, transition ID): one occurrence of an input. */
  INPUT(0x05),
  /** (namespace ID, workflow ID, last transition ID): pages with transitions of that workflow. */
  HISTORY_BLOCK(0x0a),
  /** (namespace ID, bitmap index): the pages that the namespace's history blocks occupy. */
  PAGE_BITMAP(0x0b),
  /** (namespace ID, time, workflow ID): a time at or before the workflow's next deadline. */
  TIMER(0x07),
  /** (namespace ID): a time below which the namespace has no timer row. */
  TIMER_WATERMARK(0x08),
  /** (slot number): a workflow whose head row or timer row can be out of date. */
  UNSEALED_WORKFLOW(0x09),
  /** (slot number): a refused request, of which an abandoned attempt can still arrive. */
  REFUSAL(0x0c),
  /** (namespace ID, workflow ID): a workflow that needs a rebuild or has pending inputs. */
  RECONCILIATION(0x10),
  /** (namespace ID, workflow ID, origin transition ID, input ID): an input of a losing branch. */
  PENDING_INPUT(0x11),
  /** (namespace ID, rollback sequence): a rollback record. */
  ROLLBACK(0x12),
  /** (namespace ID, parts ID, index): a part of a rollback record, staged before its switch. */
  ROLLBACK_PART(0x1d),
  /** (namespace ID, workflow ID, step key): an activity result of a losing branch. */
  SALVAGEABLE_STEP(0x13),
  /**
   * (namespace ID, workflow ID, input ID): an input that some branch recorded as late or dropped.
   */
  LATE_SIGNAL(0x14),
  /** (namespace ID): when a dropped input was last freed with its run. */
  DROPPED_INPUT_DELETION(0x1f),
  /** (namespace ID, workflow ID): the running activity attempts that have a long timeout. */
  LONG_ATTEMPT(0x16),
  /** (namespace ID, workflow ID, cause, day): a reason why a step can have run twice. */
  REPETITION_RISK(0x17),
  /** (namespace ID, close time, workflow ID, run ID): a closed run that is not deleted. */
  RETENTION(0x18),
  /** (namespace ID, transition ID, workflow ID): a deletion whose history is still stored. */
  PURGE(0x19),
  /** (namespace ID, time, workflow ID): the purge boundary of a tombstone at that time. */
  TOMBSTONE(0x1a),
  /** (namespace ID, superseding ID, transition ID, workflow ID): obsolete heartbeat details. */
  HEARTBEAT_PURGE(0x1e),
  /** Origin logs. The replication package defines the keys. */
  REPLICATION_LOG(0x20),
  /** The descriptor of each origin log. The replication package defines the keys. */
  REPLICATION_DESCRIPTOR(0x21),
  /** The write pauses of graceful failovers. The replication package defines the keys. */
  WRITE_PAUSE(0x22),
  /** (namespace ID): the failover version below which the partition accepts no entry (R9). */
  VERSION_FENCE(0x23),
  /** (namespace ID, workflow ID): a workflow with a trimmed log entry that a site can lack. */
  CHANGED_WORKFLOW(0x24),
  /** (namespace ID): how much of a snapshot transfer this site has stored. */
  SNAPSHOT_PROGRESS(0x25),
  /** One row: how the partition resumed after the last restart of a majority of its replicas. */
  RESTART(0x26),
  /** (namespace ID, page index): a compressed page of a snapshot that has not been applied. */
  SNAPSHOT_PAGE(0x27),
  // 0x28 is reserved: data of format versions 1 to 3 can have an empty row with that key.
  /** (namespace ID): the epoch of the namespace to which its rows belong. */
  EPOCH(0x2c),
  /** Tasks that wait for a poller. The matching package defines the keys. */
  TASK_BACKLOG(0x30),
  /** Messages to other workflows that are not yet confirmed. */
  OUTBOX(0x31),
  /**
   * (namespace ID, workflow ID): an outbox with a message that can suspend or terminate a child.
   */
  STOP_MESSAGE(0x32),
  /** (namespace ID): how far the pending children were checked after a restore or a declaration. */
  CHILD_CHECK(0x33),
  /**
   * (namespace ID, task queue, permit ID): the fairness key of an attempt under a concurrency
   * limit.
   */
  ATTEMPT_SLOT(0x34),
  /** One row: the next workflow whose backlog rows are compared with its state. */
  BACKLOG_REPAIR(0x35),
  /** List and count indexes. */
  VISIBILITY(0x40),
  /** (namespace ID, workflow ID): the wake time of a schedule or a batch operation. */
  JOB(0x41),
  /** (namespace ID): how many batches of the archive this site has read. */
  ARCHIVE_POSITION(0x42),
  /** (namespace ID, reset time, workflow ID, run ID): an open run that a reset has created. */
  RESET_RUN(0x43);

  private final int prefix;

  PartitionTable(int prefix) {
    this.prefix = prefix;
  }

  /** Returns a builder that holds this table's prefix. */
  public KeyBuilder startKey() {
    return new KeyBuilder().addByte(prefix);
  }

  /**
   * Returns a builder that holds this table's prefix, the namespace ID and the workflow ID. A hash
   * precedes the workflow ID, so that a prefix of fixed length selects one workflow, and the
   * store's filters let a scan skip the files that have none of its rows.
   */
  public KeyBuilder startKey(WorkflowKey workflow) {
    return startKey()
        .addString(workflow.namespaceId())
        .addInt(workflow.workflowId().hashCode())
        .addString(workflow.workflowId());
  }
}
