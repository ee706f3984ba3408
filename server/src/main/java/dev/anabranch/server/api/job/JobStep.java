package dev.anabranch.server.api.job;

import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.concurrent.CompletableFuture;

/** The behavior of one type of job. */
@FunctionalInterface
public interface JobStep {
  /**
   * Does a bounded part of the job's work and stores its progress. Called on the partition's loop.
   *
   * <p>A step can be repeated from any point, at any site. Each call that changes a workflow must
   * therefore be idempotent, and must follow {@link JobIntents#commitIntent}.
   */
  CompletableFuture<?> runStep(Partition partition, WorkflowKey key);

  /** Runs a step before the job's wake time if a workflow that the job watches has closed. */
  default CompletableFuture<?> pollJob(Partition partition, WorkflowKey key) {
    return CompletableFuture.completedFuture(false);
  }
}
