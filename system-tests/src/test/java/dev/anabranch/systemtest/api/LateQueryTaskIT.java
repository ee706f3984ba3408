package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueRequest;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A worker of the Java SDK runs a query task after a later workflow task of the same run. The SDK
 * then replaces its cached run with the older replay, so the server must make it evict the run.
 */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class LateQueryTaskIT {
  private static final String TASK_QUEUE = "counters";
  private static final String WORKFLOW_ID = "counter";

  @TempDir private Path directory;
  private final QueryTaskDelay queryTaskDelay = new QueryTaskDelay();
  private LocalCluster cluster;
  private WorkflowServiceStubs service;
  private WorkflowClient client;
  private WorkerFactory workers;

  @BeforeEach
  void startCluster() throws IOException {
    ClusterOptions options = ClusterOptions.newBuilder().setSize(1, 1).setPartitionCount(1).build();
    cluster = LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(cluster.getAddress("east"))
                .addGrpcClientInterceptor(queryTaskDelay)
                .build());
    client = WorkflowClient.newInstance(service);
    workers = WorkerFactory.newInstance(client);
  }

  /** A {@code pollerCount} of 0 selects the default, which is autoscaling. */
  private void startWorker(int pollerCount) {
    var options = WorkerOptions.newBuilder().setMaxConcurrentWorkflowTaskPollers(pollerCount);
    workers
        .newWorker(TASK_QUEUE, options.build())
        .registerWorkflowImplementationTypes(SignalCounter.class);
    workers.start();
  }

  @AfterEach
  void stopProcesses() {
    queryTaskDelay.release.complete(true);
    workers.shutdownNow();
    service.shutdownNow();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void queryAfterALateQueryTaskSeesTheAcknowledgedSignal(int pollerCount) throws IOException {
    startWorker(pollerCount);
    var options = WorkflowOptions.newBuilder().setWorkflowId(WORKFLOW_ID).setTaskQueue(TASK_QUEUE);
    Counter counter = client.newWorkflowStub(Counter.class, options.build());
    WorkflowExecution execution = WorkflowClient.start(counter::run);
    waitForCompletedTasks(1);
    resetStickyQueue(execution);

    // On two cores the common pool has one thread, which the SDK needs to read a history.
    CompletableFuture<Integer> lateAnswer =
        CompletableFuture.supplyAsync(counter::getCount, Thread::startVirtualThread);
    queryTaskDelay.arrival.join();
    counter.increment();
    waitForCompletedTasks(2);
    queryTaskDelay.release.complete(true);

    assertThat(lateAnswer.join()).isIn(0, 1);
    assertThat(counter.getCount()).isEqualTo(1);
  }

  private void resetStickyQueue(WorkflowExecution execution) {
    var request =
        ResetStickyTaskQueueRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setExecution(execution);
    service.blockingStub().resetStickyTaskQueue(request.build());
  }

  private void waitForCompletedTasks(int expectedCount) throws IOException {
    Polling.waitUntil(
        "completion of workflow task " + expectedCount,
        Duration.ofMinutes(1),
        () ->
            client
                    .streamHistory(WORKFLOW_ID)
                    .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
                    .count()
                >= expectedCount);
  }

  @WorkflowInterface
  public interface Counter {
    @WorkflowMethod
    void run();

    @SignalMethod
    void increment();

    @QueryMethod
    int getCount();
  }

  public static final class SignalCounter implements Counter {
    private int signalCount;

    @Override
    public void run() {
      Workflow.await(() -> false);
    }

    @Override
    public void increment() {
      signalCount++;
    }

    @Override
    public int getCount() {
      return signalCount;
    }
  }

  /** Holds the response of each poll that receives a query task until {@code release} completes. */
  private static final class QueryTaskDelay implements ClientInterceptor {
    private final CompletableFuture<Boolean> arrival = new CompletableFuture<>();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
      return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          super.start(wrapListener(listener, options), headers);
        }
      };
    }

    /** It blocks no thread, because autoscaling pollers share theirs. */
    private <R> ClientCall.Listener<R> wrapListener(
        ClientCall.Listener<R> listener, CallOptions options) {
      Executor executor = Objects.requireNonNullElse(options.getExecutor(), Runnable::run);
      return new SimpleForwardingClientCallListener<>(listener) {
        private R heldResponse;

        @Override
        public void onMessage(R response) {
          if (response instanceof PollWorkflowTaskQueueResponse task && task.hasQuery()) {
            heldResponse = response;
            arrival.complete(true);
          } else {
            super.onMessage(response);
          }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
          if (heldResponse == null) {
            super.onClose(status, trailers);
            return;
          }
          Futures.logUnexpectedFailure(
              release.thenRunAsync(
                  () -> {
                    super.onMessage(heldResponse);
                    super.onClose(status, trailers);
                  },
                  executor));
        }
      };
    }
  }
}
