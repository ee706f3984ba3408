package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.anabranch.server.objectstore.ObjectStore;
import io.temporal.api.export.v1.ExportedExecutions;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Reads an archive as docs/archive.md describes it, without the server's parser. */
final class Feed {
  private static final int MANIFEST_FIELD = 1000;
  private static final ObjectMapper JSON = new ObjectMapper();

  final List<Run> runs = new ArrayList<>();
  final List<JsonNode> supersessions = new ArrayList<>();
  final List<String> removedRunIds = new ArrayList<>();

  private final ObjectStore store;
  private final String namespaceId;
  private final long[] nextNumbers;

  record Run(String workflowId, String runId, List<HistoryEvent> events) {}

  Feed(ObjectStore store, String namespaceId, int partitionCount) {
    this.store = store;
    this.namespaceId = namespaceId;
    this.nextNumbers = new long[partitionCount];
  }

  /** Adds the batches that have appeared since the last call. */
  Feed readNewBatches() {
    for (int partition = 0; partition < nextNumbers.length; partition++) {
      ByteString batch;
      while ((batch = store.readObject(getKey(partition, nextNumbers[partition]))) != null) {
        addBatch(batch);
        nextNumbers[partition]++;
      }
    }
    return this;
  }

  List<String> listRunIds() {
    return runs.stream().map(Run::runId).toList();
  }

  String getKey(int partition, long number) {
    return "%s/batches/%d/%06d/%09d.binpb".formatted(namespaceId, partition, number / 1000, number);
  }

  private void addBatch(ByteString bytes) {
    ExportedExecutions batch;
    JsonNode manifest;
    try {
      batch = ExportedExecutions.parseFrom(bytes);
      var field = batch.getUnknownFields().getField(MANIFEST_FIELD);
      manifest = JSON.readTree(field.getLengthDelimitedList().getFirst().newInput());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    assertThat(manifest.get("runs")).hasSize(batch.getWorkflowsCount());
    for (int index = 0; index < batch.getWorkflowsCount(); index++) {
      JsonNode run = manifest.get("runs").get(index);
      runs.add(
          new Run(
              run.get("workflowId").asText(),
              run.get("runId").asText(),
              batch.getWorkflows(index).getHistory().getEventsList()));
    }
    manifest.get("supersessions").forEach(supersessions::add);
    manifest.get("removedRunIds").forEach(runId -> removedRunIds.add(runId.asText()));
  }
}
