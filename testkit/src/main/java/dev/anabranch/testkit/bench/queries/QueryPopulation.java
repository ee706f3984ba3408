package dev.anabranch.testkit.bench.queries;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.operatorservice.v1.AddSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.internal.retryer.GrpcRetryer;
import io.temporal.serviceclient.RpcRetryOptions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Open workflows whose attributes are functions of their index, so that every answer can be
 * checked. The attribute {@code Sequence} is the index, and follows the order of the starts.
 */
record QueryPopulation(SiteClient client, int size) {
  private static final int MAX_CONCURRENT_STARTS = 512;

  static String getWorkflowId(int index) {
    return "query-%08x-%d".formatted(hashIndex(index), index);
  }

  static int parseIndex(String workflowId) {
    return Integer.parseInt(workflowId.substring(workflowId.lastIndexOf('-') + 1));
  }

  /** Four in five workflows are shipments. */
  static boolean isShipment(int index) {
    return index % 5 != 0;
  }

  /** Each carrier has half as many workflows as the one before it. */
  static int getCarrier(int index) {
    return Integer.numberOfTrailingZeros(hashIndex(index));
  }

  long countRuns(String query) {
    return client
        .getUncompressedService()
        .withDeadlineAfter(QueryBenchmark.CALL_TIMEOUT)
        .countWorkflowExecutions(
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setQuery(query)
                .build())
        .getCount();
  }

  /** Starts the workflows unless the namespace has that many. */
  void startWorkflows(Consumer<String> progress) {
    long runCount = countRuns("");
    long foreignCount = countRuns("WorkflowId < 'query-' OR WorkflowId > 'query-g'");
    Preconditions.checkArgument(
        foreignCount == 0 && runCount <= size,
        "the namespace %s has other workflows than the %s of this benchmark",
        client.getNamespace(),
        size);
    if (runCount == size) {
      return;
    }
    var _ =
        OperatorServiceGrpc.newBlockingStub(client.getUncompressedService().getChannel())
            .withDeadlineAfter(QueryBenchmark.CALL_TIMEOUT)
            .addSearchAttributes(
                AddSearchAttributesRequest.newBuilder()
                    .setNamespace(client.getNamespace())
                    .putSearchAttributes("Sequence", IndexedValueType.INDEXED_VALUE_TYPE_INT)
                    .putSearchAttributes("Carrier", IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD)
                    .build());
    Deque<Future<?>> starts = new ArrayDeque<>();
    for (int index = 0; index < size + MAX_CONCURRENT_STARTS; index++) {
      if (index >= MAX_CONCURRENT_STARTS) {
        awaitStart(starts.removeFirst(), index - MAX_CONCURRENT_STARTS);
      }
      if (index < size) {
        starts.add(client.getFutureService().startWorkflowExecution(createStart(index)));
        if (index % 100_000 == 0) {
          progress.accept("Starting workflow %d of %d".formatted(index + 1, size));
        }
      }
    }
  }

  /** The request ID makes a repetition after a refusal safe. */
  private void awaitStart(Future<?> start, int index) {
    try {
      var _ = Uninterruptibles.getUninterruptibly(start);
    } catch (ExecutionException _) {
      var _ =
          new GrpcRetryer(GetSystemInfoResponse.Capabilities::getDefaultInstance)
              .retryWithResult(
                  () -> client.getUncompressedService().startWorkflowExecution(createStart(index)),
                  new GrpcRetryer.GrpcRetryerOptions(
                      RpcRetryOptions.newBuilder().validateBuildWithDefaults(), null));
    }
  }

  private StartWorkflowExecutionRequest createStart(int index) {
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowId(getWorkflowId(index))
            .setRequestId("start-" + index);
    request.getWorkflowTypeBuilder().setName(isShipment(index) ? "Shipment" : "Invoice");
    request.getTaskQueueBuilder().setName("time-queries");
    request
        .getSearchAttributesBuilder()
        .putIndexedFields("Sequence", SdkPayloads.encodeValue(index).getPayloads(0))
        .putIndexedFields(
            "Carrier", SdkPayloads.encodeValue("carrier-" + getCarrier(index)).getPayloads(0));
    return request.build();
  }

  private static int hashIndex(int index) {
    return Hashing.murmur3_32_fixed().hashInt(index).asInt();
  }
}
