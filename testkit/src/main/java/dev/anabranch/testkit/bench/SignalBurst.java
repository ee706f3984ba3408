package dev.anabranch.testkit.bench;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/**
 * Sends a burst of signals to one workflow that has no worker, while another load runs steps.
 *
 * @param site a connection that the other load does not use
 */
record SignalBurst(SiteClient site, ScriptClient client, PhaseMeter meter) {
  private static final int CONCURRENCY = 1_000;
  private static final byte[] PAYLOAD = new StepPayload(0, 0, 0, false).toBytes(false);

  /**
   * Returns a phase without a burst, and one that lasts as long as a burst. All signals are due at
   * its start, so its longest call latency is the time to accept them.
   */
  List<BenchReport.Phase> measureBurst(int signalCount, double stepsPerSecond, Duration pause)
      throws IOException {
    String workflowId = "burst-" + UUID.randomUUID();
    WorkflowStub workflow =
        site.getWorkflowClient()
            .newUntypedWorkflowStub(
                Script.WORKFLOW_TYPE,
                WorkflowOptions.newBuilder()
                    .setWorkflowId(workflowId)
                    .setTaskQueue(workflowId)
                    .build());
    workflow.start();
    BenchReport.Phase steady = meter.measurePhase(stepsPerSecond, pause);
    FutureTask<Boolean> burst = new FutureTask<>(() -> sendSignals(workflowId, signalCount), true);
    Thread.ofPlatform().daemon().start(burst);
    BenchReport.Phase disturbed = meter.measurePhase(stepsPerSecond, burst::isDone);
    long storedCount =
        site.readHistory(workflowId, "").stream()
            .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
            .count();
    if (storedCount != signalCount) {
      client.recordFailure(
          "%s has %d signals, expected %d".formatted(workflowId, storedCount, signalCount));
    }
    workflow.terminate("The burst has ended");
    return List.of(steady, disturbed);
  }

  /**
   * Uses one platform thread. A virtual thread per call would fill the scheduler's queue, and the
   * workers' wait in that queue would count as latency of the server.
   */
  private void sendSignals(String workflowId, int signalCount) {
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(site.getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setSignalName(Script.SIGNAL_NAME)
            .setInput(ScriptReplayer.encodePayloads(PAYLOAD));
    Semaphore permits = new Semaphore(CONCURRENCY);
    long startMicros = StepLedger.getWallTimeMicros();
    FutureCallback<Object> callback =
        new FutureCallback<>() {
          @Override
          public void onSuccess(Object response) {
            client.recordCall(startMicros);
            permits.release();
          }

          @Override
          public void onFailure(Throwable failure) {
            client.recordFailure("a signal failed: " + Throwables.getRootCause(failure));
            permits.release();
          }
        };
    for (int index = 0; index < signalCount; index++) {
      permits.acquireUninterruptibly();
      request.setRequestId(UUID.randomUUID().toString());
      Futures.addCallback(
          site.getFutureService().signalWorkflowExecution(request.build()),
          callback,
          MoreExecutors.directExecutor());
    }
    permits.acquireUninterruptibly(CONCURRENCY);
  }
}
