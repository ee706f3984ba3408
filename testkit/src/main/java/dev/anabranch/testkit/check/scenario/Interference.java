package dev.anabranch.testkit.check.scenario;

import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.testkit.bench.AdjustableLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.PeriodicTasks;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** A client whose load should not slow the other clients of its site. */
enum Interference {
  /** A burst of 10,000 signals to one workflow ID, from 1,000 concurrent calls. */
  HOT_WORKFLOW,
  /** As many starts again, on a task queue whose workers have two pollers and fall behind. */
  HOT_TASK_QUEUE,
  /** A connection that asks for a history of 2 MB 200 times a second and reads no response. */
  STALLED_READER;

  private static final int BURST_SIGNAL_COUNT = 10_000;
  private static final int BURST_CONCURRENCY = 1_000;
  private static final int HOT_QUEUE_POLLER_COUNT = 2;
  private static final int LARGE_SIGNAL_BYTES = 1_000_000;
  private static final int READ_INTERVAL_MILLIS = 5;
  private static final int STALLED_WINDOW_BYTES = 64 << 10;

  /** Runs {@code measurement} while this client calls {@code site}. */
  void runDuring(CheckRun run, String site, double stepsPerSecond, CheckRun.Action measurement)
      throws IOException {
    switch (this) {
      case HOT_WORKFLOW -> sendSignalBurst(run, site, measurement);
      case HOT_TASK_QUEUE -> buildBacklog(run, site, stepsPerSecond, measurement);
      case STALLED_READER -> stopReading(run, site, measurement);
    }
  }

  @Override
  public String toString() {
    return "a " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static void sendSignalBurst(CheckRun run, String site, CheckRun.Action measurement)
      throws IOException {
    ScriptedWorkflow workflow = ScriptedWorkflow.startWorkflow(run, site);
    AtomicLong burstNanos = new AtomicLong();
    CheckRun.Action burst =
        () -> {
          long startNanos = System.nanoTime();
          Parallel.runForRange(
              BURST_SIGNAL_COUNT, BURST_CONCURRENCY, _ -> workflow.sendSignal(site, "burst"));
          burstNanos.set(System.nanoTime() - startNanos);
        };
    Parallel.runForEach(List.of(measurement, burst), 2, CheckRun.Action::run);
    run.addMeasurement("10,000 signals to one workflow", burstNanos.get() / 1e9, "s");
  }

  private static void buildBacklog(
      CheckRun run, String site, double stepsPerSecond, CheckRun.Action measurement)
      throws IOException {
    Deployment deployment = run.getDeployment();
    AdjustableLoad load =
        new AdjustableLoad(
            deployment.getAddresses(site), deployment.namespace(), HOT_QUEUE_POLLER_COUNT);
    try (load) {
      load.setRate(stepsPerSecond);
      measurement.run();
      run.addMeasurement(
          "step p99 on the hot task queue", load.takeStepLatency().p99Millis(), "ms");
    }
    load.getFailures().forEach(run::addError);
  }

  private static void stopReading(CheckRun run, String site, CheckRun.Action measurement)
      throws IOException {
    ScriptedWorkflow workflow = ScriptedWorkflow.startWorkflow(run, site);
    for (int index = 0; index < 2; index++) {
      workflow.sendSignal(site, "x".repeat(LARGE_SIGNAL_BYTES));
    }
    Deployment deployment = run.getDeployment();
    GetWorkflowExecutionHistoryRequest request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(deployment.namespace())
            .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflow.workflowId()))
            .build();
    // With its default, growing window the client library would receive and buffer every response.
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            ShipmentMain.createConnectionOptions(deployment.getAddresses(site).getFirst())
                .setChannelInitializer(
                    channel ->
                        ((NettyChannelBuilder) channel).flowControlWindow(STALLED_WINDOW_BYTES))
                .build());
    try (ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor()) {
      PeriodicTasks.scheduleTask(
          scheduler,
          Duration.ofMillis(READ_INTERVAL_MILLIS),
          () -> sendWithoutReading(service, request));
      measurement.run();
    } finally {
      service.shutdownNow();
    }
  }

  /** A call that requests no message never returns its flow-control window. */
  private static void sendWithoutReading(
      WorkflowServiceStubs service, GetWorkflowExecutionHistoryRequest request) {
    var call =
        service
            .blockingStub()
            .getChannel()
            .newCall(
                WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    call.halfClose();
  }
}
