package dev.anabranch.server.api.frontend;

import static dev.anabranch.server.leader.workflow.WorkflowMethods.COMPLETE_ACTIVITY;
import static dev.anabranch.server.leader.workflow.WorkflowMethods.SIGNAL;
import static dev.anabranch.server.leader.workflow.WorkflowMethods.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.IntervalMean;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final NamespaceRecord FREIGHT = createNamespace("freight").build();

  private final ManualClock clock = new ManualClock();
  private double backlogWaitMillis;
  private double writePressure;
  private int delayReportCount;
  private final AdmissionController admission =
      new AdmissionController(
          clock,
          /* heapBytes= */ 1 << 30,
          new OverloadDetector(
              clock,
              new SplittableRandom(1),
              _ -> backlogWaitMillis,
              _ -> backlogWaitMillis,
              () -> writePressure,
              _ -> delayReportCount++));
  private final List<Runnable> callsInProgress = new ArrayList<>();

  @Test
  void refusesStartsFirstAndTaskResultsLast() {
    int startCount = admitUntilRefused(FREIGHT, START);
    int signalCount = admitUntilRefused(FREIGHT, SIGNAL);
    int resultCount = admitUntilRefused(FREIGHT, COMPLETE_ACTIVITY);

    assertThat(List.of(startCount, signalCount, resultCount)).allMatch(count -> count > 0);
    assertThat(callsInProgress).hasSize(AdmissionController.MAX_CALL_COUNT / 2);
  }

  @Test
  void endedCallsFreeTheirCapacity() {
    int firstCount = admitUntilRefused(FREIGHT, START);
    callsInProgress.forEach(Runnable::run);

    assertThat(admitUntilRefused(FREIGHT, START)).isEqualTo(firstCount);
  }

  @Test
  void busyNamespaceLeavesCapacityForAnother() {
    admitUntilRefused(FREIGHT, SIGNAL);

    assertThat(admitUntilRefused(createNamespace("billing").build(), SIGNAL)).isPositive();
  }

  @Test
  void hotWorkflowLeavesCapacityForAnother() {
    for (int index = 0; index < AdmissionController.MAX_CALLS_PER_WORKFLOW; index++) {
      admitCall(FREIGHT, "hot", SIGNAL);
    }

    assertThatThrownBy(() -> admitCall(FREIGHT, "hot", SIGNAL))
        .hasMessageContaining("calls to this workflow ID");
    admitCall(FREIGHT, "hot", COMPLETE_ACTIVITY);
    admitCall(FREIGHT, "other", SIGNAL);
  }

  @Test
  void refusesStartsOnlyWhileMostTaskResultsAreSlow() {
    recordInterval(/* slowPercent= */ 40);
    admitCall(FREIGHT, "first", START);

    recordInterval(/* slowPercent= */ 60);
    assertThat(admitUntilRefused(FREIGHT, START)).isEqualTo(OverloadDetector.MIN_STARTS_PER_SECOND);
    assertThatThrownBy(() -> admitCall(FREIGHT, "second", START))
        .hasMessageContaining("New workflows are refused");
    admitCall(FREIGHT, "first", SIGNAL);

    recordInterval(/* slowPercent= */ 0);
    admitCall(FREIGHT, "second", START);
  }

  @Test
  void slowResultsRefuseOnlyTheStartsOfTheBusiestNamespaces() {
    NamespaceRecord billing = createNamespace("billing").build();
    for (int index = 0; index < 1_000; index++) {
      admitCall(FREIGHT, "workflow-" + index, COMPLETE_ACTIVITY);
    }
    clock.advanceTime(Duration.ofMillis(500));
    recordInterval(/* slowPercent= */ 100);

    assertThat(admitUntilRefused(FREIGHT, START)).isEqualTo(OverloadDetector.MIN_STARTS_PER_SECOND);
    for (int index = 0; index < 100; index++) {
      admitCall(billing, "workflow-" + index, START);
    }

    clock.advanceTime(Duration.ofMillis(400));
    recordInterval(/* slowPercent= */ 100);
    assertThat(admitUntilRefused(billing, START)).isEqualTo(OverloadDetector.MIN_STARTS_PER_SECOND);
  }

  @Test
  void refusesNewWorkWhoseDeadlineIsShorterThanTheLatencyOfResults() {
    recordInterval(/* slowPercent= */ 100);

    admission.checkDeadline(SIGNAL, Duration.ofSeconds(1));
    admission.checkDeadline(COMPLETE_ACTIVITY, Duration.ofMillis(500));
    assertThatThrownBy(() -> admission.checkDeadline(SIGNAL, Duration.ofMillis(500)))
        .hasMessageContaining("writes take 900 ms");
  }

  @Test
  void refusesStartsInProportionToTheBacklogWait() {
    backlogWaitMillis = OverloadDetector.MIN_REFUSAL_WAIT_MILLIS;
    assertThat(countAdmittedStarts(1_000)).isEqualTo(1_000);

    backlogWaitMillis = (backlogWaitMillis + OverloadDetector.FULL_REFUSAL_WAIT_MILLIS) / 2;
    assertThat(countAdmittedStarts(1_000)).isBetween(450, 550);

    backlogWaitMillis = OverloadDetector.FULL_REFUSAL_WAIT_MILLIS;
    assertThat(countAdmittedStarts(1_000)).isZero();
    admitCall(FREIGHT, "first", SIGNAL);
  }

  @Test
  void refusesSignalsButNoTaskResultsWhileTasksWaitLong() {
    backlogWaitMillis = 1_000;

    int signalCount = admitUntilRefused(FREIGHT, SIGNAL);

    assertThat(signalCount).isEqualTo((int) AdaptiveRateLimit.MIN_CALLS_PER_SECOND);
    assertThat(admitUntilRefused(FREIGHT, START))
        .isEqualTo(
            OverloadDetector.MIN_STARTS_PER_SECOND
                + signalCount / OverloadDetector.SIGNALS_PER_GUARANTEED_START);
    admitCall(FREIGHT, "first", COMPLETE_ACTIVITY);
  }

  @Test
  void appliesTheStartRateOfTheNamespace() {
    NamespaceRecord.Builder builder = createNamespace("limited");
    builder.getSettingsBuilder().putData(NamespaceLimits.START_RATE_KEY, "10");
    NamespaceRecord namespace = builder.build();

    assertThat(admitUntilRefused(namespace, START)).isEqualTo(10);
    clock.advanceTime(Duration.ofMillis(500));
    assertThat(admitUntilRefused(namespace, START)).isEqualTo(5);
    admitCall(namespace, "any", SIGNAL);
  }

  @Test
  void updateWithStartAndStandaloneActivitiesCountAsStarts() {
    NamespaceRecord.Builder namespace = createNamespace("limited");
    namespace.getSettingsBuilder().putData(NamespaceLimits.START_RATE_KEY, "10");
    var updateWithStart =
        WorkflowMethod.forGrpcMethod(
            WorkflowServiceGrpc.getExecuteMultiOperationMethod(), CallKind.CLIENT_WRITE);
    var startActivity =
        WorkflowMethod.forGrpcMethod(
            WorkflowServiceGrpc.getStartActivityExecutionMethod(), CallKind.CLIENT_WRITE);

    assertThat(admitUntilRefused(namespace.build(), updateWithStart)).isEqualTo(10);
    clock.advanceTime(Duration.ofMillis(500));
    assertThat(admitUntilRefused(namespace.build(), startActivity)).isEqualTo(5);
  }

  @Test
  void refusesNewWorkInProportionToTheWritePressure() {
    writePressure = 0.25;
    assertThat(countAdmittedStarts(1_000)).isBetween(700, 800);

    writePressure = 1;
    assertThat(countAdmittedStarts(100)).isZero();
    assertThat(admitUntilRefused(FREIGHT, SIGNAL)).isZero();
    admitCall(FREIGHT, "running", COMPLETE_ACTIVITY);

    writePressure = 0;
    assertThat(countAdmittedStarts(100)).isEqualTo(100);
  }

  /** 100 clients repeat a start every second, beside 400 starts per second that nobody repeats. */
  @Test
  void repeatedStartsAreAdmittedWithinAMinuteOfOverload() {
    backlogWaitMillis = OverloadDetector.FULL_REFUSAL_WAIT_MILLIS;
    int clientCount = 100;
    SplittableRandom random = new SplittableRandom(1);
    Set<String> admittedIds = new HashSet<>();

    for (int tick = 0; tick < 60 * clientCount; tick++) {
      String repeatedId = "repeated-" + tick % clientCount;
      int repeatedIndex = admittedIds.contains(repeatedId) ? -1 : random.nextInt(5);
      for (int index = 0; index < 5; index++) {
        clock.advanceTime(Duration.ofNanos(random.nextLong(4_000_000)));
        String workflowId = index == repeatedIndex ? repeatedId : "new-" + tick + "-" + index;
        if (tryAdmitStart(workflowId) && index == repeatedIndex) {
          admittedIds.add(workflowId);
        }
      }
    }

    assertThat(admittedIds.size()).isEqualTo(clientCount);
  }

  private boolean tryAdmitStart(String workflowId) {
    try {
      admitCall(FREIGHT, workflowId, START);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }

  private int countAdmittedStarts(int attemptCount) {
    int previousCount = callsInProgress.size();
    for (int index = 0; index < attemptCount; index++) {
      try {
        admitCall(FREIGHT, "workflow-" + index, START);
      } catch (ApiException refusal) {
        assertThat(refusal)
            .hasMessageContaining(writePressure > 0 ? "compactions" : "saturated nodes");
      }
    }
    return callsInProgress.size() - previousCount;
  }

  private void recordInterval(int slowPercent) {
    long slowNanos = Duration.ofMillis(900).toNanos();
    for (int index = 0; index < 100; index++) {
      long latencyNanos = index < slowPercent ? slowNanos : 0;
      admission.recordLatency(COMPLETE_ACTIVITY, latencyNanos);
    }
    clock.advanceTime(IntervalMean.INTERVAL);
  }

  @Test
  void delayIsReportedBeforeAnyCallIsRefused() {
    admitCall(FREIGHT, "first", SIGNAL);
    assertThat(delayReportCount).isZero();

    backlogWaitMillis = OverloadDetector.MIN_REFUSAL_WAIT_MILLIS - 1;
    admitCall(FREIGHT, "second", SIGNAL);
    admitCall(FREIGHT, "third", START);

    assertThat(delayReportCount).isEqualTo(2);
  }

  @Test
  void waitsOfOneNamespaceTakeAQuarterOfTheHeapAndLeaveRoomForAnother() {
    assertThat(admitUntilRefused(createNamespace("first").build(), WorkflowMethods.GET_HISTORY))
        .isEqualTo(65_536);
    assertThat(admitUntilRefused(createNamespace("second").build(), WorkflowMethods.GET_HISTORY))
        .isEqualTo(13_108);
  }

  private int admitUntilRefused(NamespaceRecord namespace, WorkflowMethod<?, ?> method) {
    for (int count = 0; ; count++) {
      try {
        admitCall(namespace, "workflow-" + count, method);
      } catch (ApiException refusal) {
        assertThat(refusal.getCode()).isEqualTo(Code.RESOURCE_EXHAUSTED);
        return count;
      }
    }
  }

  private void admitCall(
      NamespaceRecord namespace, String workflowId, WorkflowMethod<?, ?> method) {
    WorkflowKey key = new WorkflowKey(namespace.getId(), workflowId);
    callsInProgress.add(
        admission.admitCall(
            namespace,
            key,
            method,
            100,
            List.of(QueueKey.forWorkflowTasks(namespace.getId(), "queue")),
            /* isServerCall= */ false));
  }

  private static NamespaceRecord.Builder createNamespace(String name) {
    return NamespaceRecord.newBuilder().setId(name + "-id").setName(name);
  }
}
