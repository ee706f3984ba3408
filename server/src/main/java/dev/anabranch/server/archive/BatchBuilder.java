package dev.anabranch.server.archive;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Collects the runs of one batch. Not thread-safe. */
public final class BatchBuilder {
  private record Item(WorkflowExecutionInfo info, ByteString bytes) {}

  private final List<Item> items = new ArrayList<>();
  private final List<Manifest.Supersession> supersessions = new ArrayList<>();
  private final List<String> removedRunIds = new ArrayList<>();
  private TransitionId lastId = TransitionIds.NONE;
  private long byteCount;

  /** {@code history} is a serialized {@code History}, which ends in the transition {@code id}. */
  public void addRun(
      DescribeWorkflowExecutionResponse description, ByteString history, TransitionId id) {
    ByteString bytes = BatchFormat.encodeItem(description, history);
    items.add(new Item(description.getWorkflowExecutionInfo(), bytes));
    byteCount += bytes.size();
    lastId = Comparators.max(lastId, id, TransitionIds.ORDER);
  }

  public void addSupersession(Manifest.Supersession supersession, TransitionId id) {
    supersessions.add(supersession);
    lastId = Comparators.max(lastId, id, TransitionIds.ORDER);
  }

  void addRemovals(Collection<String> runIds) {
    removedRunIds.addAll(runIds);
  }

  public boolean isEmpty() {
    return items.isEmpty() && supersessions.isEmpty();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Computes the checksums of all runs. */
  Manifest buildManifest() {
    List<Manifest.Run> runs = new ArrayList<>();
    int offset = 0;
    for (Item item : items) {
      WorkflowExecutionInfo info = item.info();
      runs.add(
          new Manifest.Run(
              info.getExecution().getWorkflowId(),
              info.getExecution().getRunId(),
              info.getType().getName(),
              info.getTaskQueue(),
              info.getStatus(),
              Timestamps.toMillis(info.getStartTime()),
              Timestamps.toMillis(info.getCloseTime()),
              info.getHistoryLength(),
              offset,
              item.bytes().size(),
              BatchFormat.computeChecksum(item.bytes())));
      offset += item.bytes().size();
    }
    return new Manifest(
        Manifest.FORMAT_VERSION,
        lastId.getFailoverVersion(),
        lastId.getOriginSequence(),
        runs,
        List.copyOf(supersessions),
        List.copyOf(removedRunIds));
  }

  ByteString joinItems() {
    return ByteString.copyFrom(items.stream().map(Item::bytes).toList());
  }
}
