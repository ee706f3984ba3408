package dev.anabranch.server.api.frontend;

import static dev.anabranch.server.leader.workflow.WorkflowMethods.COMPLETE_ACTIVITY;
import static dev.anabranch.server.leader.workflow.WorkflowMethods.SIGNAL;
import static dev.anabranch.server.leader.workflow.WorkflowMethods.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.IntervalMean;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionControllerTest {
  private static final NamespaceRecord FREIGHT = createNamespace("freight").build();

  private final ManualClock clock = new ManualClock();
  private double backlogWaitMillis;
  private double writePressure;
  private final List<Runnable> scheduledTasks = new ArrayList<>();
  private final AdmissionController admission =
      new AdmissionController(
          clock,
          new OverloadDetector(
              clock,
              new SplittableRandom(1),
              (_, task) -> scheduledTasks.add(task),
              _ -> backlogWaitMillis,
              _ -> backlogWaitMillis,
              () -> writePressure));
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
  void delaysStartsOnlyWhileMostTaskResultsAreSlow() {
    recordInterval(/* slowPercent= */ 40);
    assertThat(countGrants(sendCalls(START, 20))).isEqualTo(20);

    recordInterval(/* slowPercent= */ 60);
    var starts = sendCalls(START, 20);
    assertThat(countGrants(starts)).isEqualTo(IntakeQueue.MIN_CALLS_PER_SECOND);
    assertThat(countGrants(sendCalls(SIGNAL, 1))).isOne();

    recordInterval(/* slowPercent= */ 0);
    runFor(OverloadDetector.RELEASE_INTERVAL);
    assertThat(countGrants(starts)).isEqualTo(20);
    assertThat(scheduledTasks).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 1000, 1000", "115, 30, 53", "350, 5, 30", "60000, 5, 15"})
  void hundredResultsAdmitFewerCallsAsTheWaitGrows(
      int waitMillis, int startCount, int signalCount) {
    backlogWaitMillis = waitMillis;
    var starts = sendCalls(START, 1_000);
    var signals = sendCalls(SIGNAL, 1_000);
    assertThat(countGrants(sendCalls(COMPLETE_ACTIVITY, 100))).isEqualTo(100);

    for (int index = 0; index < 100; index++) {
      admission.recordLatency(COMPLETE_ACTIVITY, 0);
    }
    runFor(OverloadDetector.RELEASE_INTERVAL);

    assertThat(countGrants(starts)).isEqualTo(startCount);
    assertThat(countGrants(signals)).isEqualTo(signalCount);
    assertThat(signals.subList(0, signalCount)).allMatch(CompletableFuture::isDone);
  }

  @Test
  void refusesCallsAfterTheMaximumWait() {
    backlogWaitMillis = 1_000;
    var starts = sendCalls(START, 100);

    runFor(OverloadDetector.MAX_WAIT);

    assertThat(countGrants(starts)).isBetween(14L, 15L);
    assertThat(starts).allMatch(CompletableFuture::isDone);
    assertThat(starts.getLast().exceptionNow()).hasMessageContaining("New workflows are refused");
  }

  @Test
  void admitsNoWaitingCallThatIsCancelledOrNearItsDeadline() {
    backlogWaitMillis = 1_000;
    assertThat(sendCalls(START, 20).getLast()).isNotDone();
    CallContext cancelledContext = createContext(Duration.ofSeconds(10));
    var cancelled = requestGrant(FREIGHT, "cancelled", START, cancelledContext);
    var expired = requestGrant(FREIGHT, "expired", START, createContext(Duration.ofSeconds(1)));
    var waiting = sendCalls(START, 1);

    cancelledContext.cancelCall();
    runFor(Duration.ofMillis(500));
    backlogWaitMillis = 0;
    runFor(OverloadDetector.RELEASE_INTERVAL);

    assertThat(cancelled).isCompletedExceptionally();
    assertThat(expired).isCompletedExceptionally();
    assertThat(countGrants(waiting)).isOne();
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
  @ExpectedToFail(
      value = "A repeated start has the same chance as a new one, however long it has waited",
      withExceptions = AssertionError.class)
  void repeatedStartsAreAdmittedWithinAMinuteOfOverload() {
    backlogWaitMillis = 200;
    int clientCount = 100;
    SplittableRandom random = new SplittableRandom(1);
    Set<String> admittedIds = new HashSet<>();

    for (int tick = 0; tick < 60 * clientCount; tick++) {
      String repeatedId = "repeated-" + tick % clientCount;
      int repeatedIndex = admittedIds.contains(repeatedId) ? -1 : random.nextInt(5);
      for (int index = 0; index < 5; index++) {
        clock.advanceTime(Duration.ofNanos(random.nextLong(4_000_000)));
        String workflowId = index == repeatedIndex ? repeatedId : "new-" + tick + "-" + index;
        var grant = requestGrant(FREIGHT, workflowId, START, createContext(Duration.ofSeconds(2)));
        callsInProgress.removeLast().run();
        if (index == repeatedIndex) {
          Futures.runOnSuccess(grant, () -> admittedIds.add(workflowId));
        }
      }
      runScheduledTasks();
    }

    assertThat(admittedIds.size()).isEqualTo(clientCount);
  }

  private void runFor(Duration duration) {
    for (long index = 0; index < duration.dividedBy(OverloadDetector.RELEASE_INTERVAL); index++) {
      clock.advanceTime(OverloadDetector.RELEASE_INTERVAL);
      runScheduledTasks();
    }
  }

  private void runScheduledTasks() {
    List<Runnable> tasks = List.copyOf(scheduledTasks);
    scheduledTasks.clear();
    tasks.forEach(Runnable::run);
  }

  private List<CompletableFuture<Boolean>> sendCalls(WorkflowMethod<?, ?> method, int callCount) {
    return IntStream.range(0, callCount)
        .mapToObj(
            index ->
                requestGrant(
                    FREIGHT, "workflow-" + index, method, createContext(Duration.ofSeconds(10))))
        .toList();
  }

  private static long countGrants(List<CompletableFuture<Boolean>> grants) {
    return grants.stream()
        .filter(grant -> grant.isDone() && !grant.isCompletedExceptionally())
        .count();
  }

  private int countAdmittedStarts(int attemptCount) {
    int previousCount = callsInProgress.size();
    for (int index = 0; index < attemptCount; index++) {
      try {
        admitCall(FREIGHT, "workflow-" + index, START);
      } catch (ApiException refusal) {
        assertThat(refusal).hasMessageContaining("compactions");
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
    assertThat(requestGrant(namespace, workflowId, method, createContext(Duration.ofSeconds(10))))
        .isCompleted();
  }

  private CompletableFuture<Boolean> requestGrant(
      NamespaceRecord namespace,
      String workflowId,
      WorkflowMethod<?, ?> method,
      CallContext context) {
    var call =
        admission.admitCall(
            namespace,
            new WorkflowKey(namespace.getId(), workflowId),
            method,
            100,
            List.of(QueueKey.forWorkflowTasks(namespace.getId(), "queue")),
            context);
    callsInProgress.add(call.endCall());
    return call.grant();
  }

  private CallContext createContext(Duration timeout) {
    return new CallContext(clock, timeout, CallHeaders.JAVA_SDK);
  }

  private static NamespaceRecord.Builder createNamespace(String name) {
    return NamespaceRecord.newBuilder().setId(name + "-id").setName(name);
  }
}
