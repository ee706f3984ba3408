package dev.anabranch.server.archive;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Collects the runs of one batch. Not thread-safe. */
public final class BatchBuilder {
  private record Item(
      WorkflowExecutionInfo info, ByteSource bytes, long length, TransitionId closeId) {}

  private final List<Item> items = new ArrayList<>();
  private final List<Manifest.Supersession> supersessions = new ArrayList<>();
  private final List<String> removedRunIds = new ArrayList<>();
  private TransitionId lastId = TransitionIds.NONE;
  private long byteCount;
  private long writerVersion;

  /**
   * {@code history} is a serialized {@code History} of a known size, which ends in the transition
   * {@code id}.
   */
  public void addRun(
      DescribeWorkflowExecutionResponse description, ByteSource history, TransitionId id) {
    addItem(
        description.getWorkflowExecutionInfo(), BatchFormat.encodeItem(description, history), id);
  }

  /** Adds {@code run} of another batch. {@code bytes} are from {@link BatchLog#openRun}. */
  public void addCopy(Manifest.Run run, ByteSource bytes, TransitionId id) {
    addItem(run.buildExecutionInfo(), bytes, id);
  }

  public void setWriterVersion(long writerVersion) {
    this.writerVersion = writerVersion;
  }

  private void addItem(WorkflowExecutionInfo info, ByteSource bytes, TransitionId id) {
    long length = bytes.sizeIfKnown().get();
    items.add(new Item(info, bytes, length, id));
    byteCount += length;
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
  Manifest buildManifest() throws IOException {
    List<Manifest.Run> runs = new ArrayList<>();
    long offset = 0;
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
              item.length(),
              item.bytes().hash(Hashing.crc32c()).asInt(),
              item.closeId().getFailoverVersion(),
              item.closeId().getOriginSequence()));
      offset += item.length();
    }
    return new Manifest(
        Manifest.FORMAT_VERSION,
        lastId.getFailoverVersion(),
        lastId.getOriginSequence(),
        writerVersion,
        runs,
        List.copyOf(supersessions),
        List.copyOf(removedRunIds));
  }

  ByteSource joinItems() {
    return ByteSource.concat(items.stream().map(Item::bytes).toList());
  }
}
