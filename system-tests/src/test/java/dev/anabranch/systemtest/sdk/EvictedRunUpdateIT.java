package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.systemtest.sdk.SdkProcesses.Program;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.client.WorkflowUpdateException;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.UpdateValidatorMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker that has evicted a run fetches a history without the events of the update's task. */
@Tag("external")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EvictedRunUpdateIT {
  private static final Path WORKERS = Path.of("src/test/workers");
  private static final int CACHE_SIZE = 3;
  private static final int WORKFLOW_COUNT = 8;

  private SdkProcesses processes;
  private ThreeSites sites;

  @WorkflowInterface
  public interface SumAmounts {
    @WorkflowMethod
    void runWorkflow();

    @UpdateMethod
    int addAmount(int amount);

    @UpdateValidatorMethod(updateName = "addAmount")
    void validateAmount(int amount);
  }

  public static final class SumAmountsWorkflow implements SumAmounts {
    private int total;

    @Override
    public void runWorkflow() {
      Workflow.await(() -> false);
    }

    @Override
    public int addAmount(int amount) {
      total += amount;
      return total;
    }

    @Override
    public void validateAmount(int amount) {
      if (amount < 0) {
        throw new IllegalArgumentException("amount is negative");
      }
    }
  }

  @BeforeAll
  void startSites(@TempDir Path directory) throws IOException {
    processes = new SdkProcesses(directory);
    sites = new ThreeSites(directory.resolve("cluster"));
  }

  @AfterAll
  void stopProcesses() {
    processes.close();
    sites.close();
  }

  @Test
  void javaWorkerHandlesUpdates() {
    var options = WorkerFactoryOptions.newBuilder().setWorkflowCacheSize(CACHE_SIZE).build();
    WorkerFactory factory = WorkerFactory.newInstance(sites.getClient("east"), options);
    factory.newWorker("java").registerWorkflowImplementationTypes(SumAmountsWorkflow.class);
    factory.start();
    try {
      checkUpdates("java");
    } finally {
      factory.shutdownNow();
    }
  }

  @Test
  void goWorkerHandlesUpdates() throws IOException {
    startWorker("go", processes.buildGo(WORKERS.resolve("go-results/eviction")));
    checkUpdates("go");
  }

  @Test
  void pythonWorkerHandlesUpdates() throws IOException {
    startWorker(
        "python",
        processes.installPython(WORKERS.resolve("python/eviction.py"), "requirements.txt"));
    checkUpdates("python");
  }

  private void startWorker(String sdk, Program program) throws IOException {
    processes.startProgram(sdk, program, sites.getCluster().getAddress("east"), sdk);
  }

  private void checkUpdates(String taskQueue) {
    List<WorkflowStub> workflows = new ArrayList<>();
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      var options =
          WorkflowOptions.newBuilder()
              .setWorkflowId(taskQueue + index)
              .setTaskQueue(taskQueue)
              .setWorkflowTaskTimeout(Duration.ofMinutes(2))
              .build();
      WorkflowStub workflow = sites.getClient("east").newUntypedWorkflowStub("SumAmounts", options);
      workflow.start();
      assertThat(workflow.update("addAmount", Integer.class, 1)).isEqualTo(1);
      workflows.add(workflow);
    }

    for (WorkflowStub workflow : workflows) {
      assertThatThrownBy(() -> workflow.update("addAmount", Integer.class, -1))
          .isInstanceOf(WorkflowUpdateException.class);
    }
    for (WorkflowStub workflow : workflows) {
      assertThat(workflow.update("addAmount", Integer.class, 2)).isEqualTo(3);
    }

    for (WorkflowStub workflow : workflows) {
      assertThat(
              sites.getSiteClient("east").readHistory(workflow.getExecution().getWorkflowId(), ""))
          .extracting(HistoryEvent::getEventType)
          .doesNotContain(EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED);
    }
  }
}
