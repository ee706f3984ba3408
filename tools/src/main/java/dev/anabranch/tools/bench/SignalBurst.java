package dev.anabranch.tools.bench;

import com.google.common.base.Throwables;
import dev.anabranch.tools.client.Parallel;
import dev.anabranch.tools.client.SiteClient;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;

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
    FutureTask<Boolean> burst = new FutureTask<>(() -> sendSignals(workflow, signalCount), true);
    Thread.startVirtualThread(burst);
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

  private void sendSignals(WorkflowStub workflow, int signalCount) {
    long startMicros = StepLedger.getWallTimeMicros();
    try {
      Parallel.runForRange(
          signalCount,
          CONCURRENCY,
          _ -> {
            workflow.signal(Script.SIGNAL_NAME, (Object) PAYLOAD);
            client.recordCall(startMicros);
          });
    } catch (IOException | RuntimeException exception) {
      client.recordFailure("a signal failed: " + Throwables.getRootCause(exception));
    }
  }
}
