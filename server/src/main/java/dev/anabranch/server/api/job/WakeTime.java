package dev.anabranch.server.api.job;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.anabranch.protocol.state.WorkflowState;
import org.jspecify.annotations.Nullable;

/**
 * When a job next has work.
 *
 * @param isPolling whether {@link JobStep#pollJob} runs until then
 */
record WakeTime(long millis, boolean isPolling) {
  private static final long OVERDUE_TIME_MILLIS = 1;
  private static final byte[] POLLING_SUFFIX = {1};

  /** Returns null if {@code state} has no job, or one that waits for a client. */
  static @Nullable WakeTime findInState(WorkflowState state) {
    Job job = Job.findInOpenRun(state.getRun());
    if (job == null) {
      return null;
    }
    // A step terminates the orphans that an earlier release has suspended.
    long millis =
        state.getOrphanedChildrenCount() > 0
            ? OVERDUE_TIME_MILLIS
            : job.progress().getWakeTimeMillis();
    boolean isPolling = job.progress().getSchedule().getInfo().getRunningWorkflowsCount() > 0;
    return millis == 0 && !isPolling
        ? null
        : new WakeTime(millis == 0 ? Long.MAX_VALUE : millis, isPolling);
  }

  static WakeTime parseRow(byte[] row) {
    return new WakeTime(Longs.fromByteArray(row), row.length > Long.BYTES);
  }

  byte[] encodeRow() {
    byte[] time = Longs.toByteArray(millis);
    return isPolling ? Bytes.concat(time, POLLING_SUFFIX) : time;
  }
}
