package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.SystemClock;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.BatchBuilder;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.archive.SpoolDirectory;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** One partition's archive, which is filled without a cluster. Run N closes at time N. */
final class SyntheticArchive {
  final PartitionArchive archive;

  SyntheticArchive(ObjectStores stores, String url) {
    NamespaceRecord namespace =
        NamespaceRecord.newBuilder()
            .setId("id")
            .setSettings(NamespaceSettings.newBuilder().setArchiveUrl(url))
            .build();
    Archives archives =
        new Archives(
            stores,
            openSpoolDirectory(),
            new SystemClock(),
            new SimpleMeterRegistry(),
            Duration.ofMinutes(1),
            1);
    archives
        .openArchive(
            namespace.toBuilder().clearSettings().build(), ObjectStoreUrl.parseUrl(url), "")
        .join();
    archive = archives.getArchive(namespace, 0);
  }

  static String getWorkflowId(long runIndex) {
    return "shipment-" + runIndex;
  }

  static String getRunId(long runIndex) {
    return new UUID(runIndex, runIndex).toString();
  }

  void appendBatch(long number, int runCount) {
    BatchBuilder batch = new BatchBuilder();
    for (long index = number * runCount; index < (number + 1) * runCount; index++) {
      var description = DescribeWorkflowExecutionResponse.newBuilder();
      description
          .getWorkflowExecutionInfoBuilder()
          .setExecution(Runs.toExecution(getWorkflowId(index), getRunId(index)))
          .setCloseTime(Timestamps.fromMillis(index));
      History history =
          History.newBuilder().addEvents(HistoryEvent.newBuilder().setEventId(1)).build();
      batch.addRun(description.build(), ByteSource.wrap(history.toByteArray()), TransitionIds.NONE);
    }
    assertThat(archive.runTask((log, _) -> log.appendBatch(number, batch)).join()).isNotNull();
  }

  void writeIndex(long batchCount) {
    archive
        .runTask(
            (_, index) -> {
              index.writeShards(0, batchCount);
              return true;
            })
        .join();
  }

  List<Long> findBatches(long runIndex) {
    return archive
        .findCandidates(getWorkflowId(runIndex), getRunId(runIndex), 0)
        .join()
        .batchNumbers();
  }

  /** Nothing is written to it. */
  private static SpoolDirectory openSpoolDirectory() {
    try {
      return SpoolDirectory.openDirectory(FileDisk.openReadOnly(Path.of("target")));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
