package dev.anabranch.server.node.warmup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Runs steps through the gRPC API. Each is a signal that wakes a workflow for one activity. */
public final class SyntheticLoad implements AutoCloseable {
  public static final String NAMESPACE = "warm-up";
  public static final int MAX_BATCH_SIZE = 24;

  static final TaskQueue TASK_QUEUE =
      TaskQueue.newBuilder()
          .setName("warm-up")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_NORMAL)
          .build();

  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final Set<Status.Code> RETRYABLE_CODES =
      Set.of(Status.Code.RESOURCE_EXHAUSTED, Status.Code.UNAVAILABLE);
  private static final int WORKFLOW_COUNT = 500;

  /** Keeps a history within the first page of a workflow task. */
  private static final int MAX_STEPS_PER_WORKFLOW = 20;

  private static final int PAYLOAD_BYTES = 256;
  private static final int TIMEOUT_SECONDS = 70;

  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("warm-up-client-", 0).daemon().factory());
  private final List<Workflow> workflows =
      Stream.generate(Workflow::new).limit(WORKFLOW_COUNT).toList();
  private final Semaphore completions = new Semaphore(0);
  private final List<ManagedChannel> channels;
  private int nextWorkflowIndex;

  /** Starts a worker for each address. Every call has the header {@code authorization}. */
  public SyntheticLoad(List<InetSocketAddress> addresses, String authorization) {
    channels = addresses.stream().map(address -> openChannel(address, authorization)).toList();
    for (ManagedChannel channel : channels) {
      new SyntheticWorker(UUID.randomUUID().toString(), () -> createStub(channel), completions)
          .startPollers(executor);
    }
  }

  /** Runs {@code stepCount} concurrent steps, at most {@link #MAX_BATCH_SIZE}, to their end. */
  public void runBatch(int stepCount)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<Future<?>> signals = new ArrayList<>();
    while (signals.size() < stepCount) {
      signals.add(executor.submit(workflows.get(nextWorkflowIndex)::sendNextSignal));
      nextWorkflowIndex = (nextWorkflowIndex + 1) % WORKFLOW_COUNT;
    }
    for (Future<?> signal : signals) {
      signal.get();
    }
    if (!completions.tryAcquire(stepCount, TIMEOUT_SECONDS, SECONDS)) {
      throw new TimeoutException(
          "%d steps did not complete in %d s".formatted(stepCount, TIMEOUT_SECONDS));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    channels.forEach(ManagedChannel::shutdownNow);
    executor.close();
  }

  static Payloads createPayloads() {
    byte[] data = new byte[PAYLOAD_BYTES];
    ThreadLocalRandom.current().nextBytes(data);
    return Payloads.newBuilder()
        .addPayloads(
            Payload.newBuilder()
                .putMetadata("encoding", ByteString.copyFromUtf8("binary/plain"))
                .setData(ByteString.copyFrom(data)))
        .build();
  }

  private static ManagedChannel openChannel(InetSocketAddress address, String authorization) {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
    headers.put(Metadata.Key.of("client-name", Metadata.ASCII_STRING_MARSHALLER), "temporal-java");
    return NettyChannelBuilder.forAddress(address)
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .build();
  }

  /** Nodes refuse calls while their code is slow. The deadline of the stub ends the retries. */
  private static void callWithRetries(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (StatusRuntimeException failure) {
        if (!RETRYABLE_CODES.contains(failure.getStatus().getCode())
            || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  /** Some SDKs compress their requests. */
  private static WorkflowServiceBlockingStub createStub(ManagedChannel channel) {
    WorkflowServiceBlockingStub stub =
        WorkflowServiceGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT_SECONDS, SECONDS);
    return ThreadLocalRandom.current().nextBoolean() ? stub.withCompression("gzip") : stub;
  }

  /** A workflow that is replaced after a random number of steps. Used by one thread at a time. */
  private final class Workflow {
    private WorkflowExecution execution = WorkflowExecution.getDefaultInstance();
    private int remainingSignalCount;

    void sendNextSignal() {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      WorkflowServiceBlockingStub stub = createStub(channels.get(random.nextInt(channels.size())));
      if (remainingSignalCount == 0) {
        startWorkflow(stub);
        remainingSignalCount = random.nextInt(2, MAX_STEPS_PER_WORKFLOW);
      }
      boolean isFinal = --remainingSignalCount == 0;
      var signal =
          SignalWorkflowExecutionRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setWorkflowExecution(execution)
              .setSignalName(isFinal ? SyntheticWorker.FINAL_SIGNAL : SyntheticWorker.STEP_SIGNAL)
              .setInput(createPayloads())
              .setRequestId(UUID.randomUUID().toString())
              .build();
      callWithRetries(() -> stub.signalWorkflowExecution(signal));
      if (isFinal) {
        stub.getWorkflowExecutionHistory(
            GetWorkflowExecutionHistoryRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setExecution(execution)
                .setWaitNewEvent(true)
                .setHistoryEventFilterType(
                    HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
                .build());
      }
    }

    private void startWorkflow(WorkflowServiceBlockingStub stub) {
      execution =
          WorkflowExecution.newBuilder().setWorkflowId(UUID.randomUUID().toString()).build();
      var start =
          StartWorkflowExecutionRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setWorkflowId(execution.getWorkflowId())
              .setWorkflowType(WorkflowType.newBuilder().setName("WarmUpWorkflow"))
              .setTaskQueue(TASK_QUEUE)
              .setInput(createPayloads())
              .setRequestId(UUID.randomUUID().toString())
              .build();
      callWithRetries(() -> stub.startWorkflowExecution(start));
    }
  }
}
