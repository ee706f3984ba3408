package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.sdk.SdkProcesses.Program;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real workers get histories that they neither replay needlessly nor replay differently. */
@Tag("external")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WorkerReplayIT {
  private static final Path WORKERS = Path.of("src/test/workers");

  private SdkProcesses processes;
  private ThreeSites sites;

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
  void goWorkerWithoutACacheRunsALongLocalActivityOnce() throws IOException {
    Program program = processes.buildGo(WORKERS.resolve("go-results/heartbeat"));

    assertThat(processes.runProgram("go", program, sites.getCluster().getAddress("east")))
        .contains("executions: 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"python", "typescript"})
  void queryUnderLagLeavesNoTaskAlthoughASignalOvertakesIt(String sdk) throws IOException {
    Program program =
        sdk.equals("python")
            ? processes.installPython(WORKERS.resolve("python/worker.py"), "requirements.txt")
            : processes.installTypeScript(WORKERS.resolve("typescript/worker.ts"));
    try (WorkerProxy proxy = new WorkerProxy(sites.getCluster().getAddress("east"))) {
      processes.startProgram(sdk, program, proxy.getAddress(), sdk);
      var options = WorkflowOptions.newBuilder().setWorkflowId(sdk).setTaskQueue(sdk).build();
      WorkflowStub workflow =
          sites.getClient("east").newUntypedWorkflowStub("concatenateSignals", options);
      workflow.start();
      assertThat(workflow.query("getText", String.class)).isEmpty();
      sites.getCluster().holdReplication("east");
      workflow.signal("append", "A");
      assertThat(workflow.query("getText", String.class)).isEqualTo("A");

      proxy.delayNextQuery();
      var answer =
          CompletableFuture.supplyAsync(
              () -> workflow.query("getText", String.class), Thread::startVirtualThread);
      sites.waitUntil("the task of the query", proxy::hasDelayedTask);
      workflow.signal("append", "B");
      proxy.deliverDelayedTask();
      assertThat(answer.join()).startsWith("A");
      workflow.signal("append", ".");

      assertThat(workflow.getResult(String.class)).isEqualTo("AB.");
      assertThat(sites.getSiteClient("east").readHistory(sdk, ""))
          .extracting(HistoryEvent::getEventType)
          .doesNotContain(EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED)
          .doesNotContainSequence(
              EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED,
              EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED);
    } finally {
      sites.getCluster().heal();
    }
  }
}
