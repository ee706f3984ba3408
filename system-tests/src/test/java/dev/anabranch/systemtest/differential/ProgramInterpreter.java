package dev.anabranch.systemtest.differential;

import static com.google.common.base.Preconditions.checkArgument;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;

import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.common.RetryOptions;
import io.temporal.failure.ApplicationFailure;
import io.temporal.failure.TemporalFailure;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Runs one step at a time, so that the order of the events does not depend on timing. */
public final class ProgramInterpreter implements ProgramWorkflow {
  private static final Duration SHORT_DELAY = Duration.ofMillis(10);
  private static final Duration EXPIRING_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final String UNPOLLED_QUEUE = "unpolled";

  private final List<String> outcomes = new ArrayList<>();
  private int resumeCount;

  @Override
  public List<String> runProgram(List<Step> steps, List<String> earlierOutcomes) {
    outcomes.addAll(0, earlierOutcomes);
    for (int index = 0; index < steps.size(); index++) {
      List<Step> remainingSteps = new ArrayList<>(steps.subList(index + 1, steps.size()));
      switch (steps.get(index)) {
        case CONTINUE_AS_NEW -> Workflow.continueAsNew(remainingSteps, outcomes);
        case FAIL -> throw ApplicationFailure.newFailure("lost", "CargoLost", outcomes);
        case CLIENT_SIGNAL,
            CLIENT_SIGNAL_WITH_START,
            CLIENT_UPDATES,
            CLIENT_UPDATE_WITH_START,
            CLIENT_CANCEL,
            CLIENT_TERMINATE -> {
          Workflow.upsertMemo(Map.of(REMAINING_COUNT_KEY, remainingSteps.size()));
          Workflow.await(() -> resumeCount > 0);
          resumeCount--;
        }
        default -> recordOutcome(steps.get(index), remainingSteps.size());
      }
    }
    return outcomes;
  }

  @Override
  public void resume(String value) {
    outcomes.add("signal " + value);
    resumeCount++;
  }

  @Override
  public String applyUpdate(String value) {
    outcomes.add("update " + value);
    if (value.equals("failing")) {
      throw ApplicationFailure.newFailure("failed", "RerouteFailed");
    }
    return value + " " + createActivities(createOptions()).failAttempts(0);
  }

  @Override
  public void validateUpdate(String value) {
    checkArgument(!value.equals("invalid"), "the value is invalid");
  }

  @Override
  public List<String> getOutcomes() {
    return outcomes;
  }

  private void recordOutcome(Step step, int remainingCount) {
    String childId = Workflow.getInfo().getWorkflowId() + "/" + remainingCount;
    try {
      outcomes.add(step + " " + runStep(step, childId));
    } catch (TemporalFailure e) {
      outcomes.add(step + " " + Transcripts.describeError(e));
    }
  }

  private static Object runStep(Step step, String childId) {
    return switch (step) {
      case ACTIVITY -> createActivities(createOptions()).failAttempts(0);
      case RETRIED_ACTIVITY -> createActivities(createOptions()).failAttempts(1);
      case EXHAUSTED_ACTIVITY -> createActivities(createOptions()).failAttempts(2);
      case NON_RETRYABLE_ACTIVITY ->
          createActivities(
                  createOptions()
                      .setRetryOptions(
                          RetryOptions.newBuilder().setDoNotRetry("CarrierDown").build()))
              .failAttempts(1);
      case START_TO_CLOSE_TIMEOUT ->
          abandonActivity(createOptions().setStartToCloseTimeout(EXPIRING_TIMEOUT));
      case HEARTBEAT_TIMEOUT ->
          abandonActivity(createOptions().setHeartbeatTimeout(EXPIRING_TIMEOUT));
      case SCHEDULE_TO_START_TIMEOUT ->
          abandonActivity(
              createOptions().setTaskQueue(UNPOLLED_QUEUE).setScheduleToStartTimeout(SHORT_DELAY));
      case SCHEDULE_TO_CLOSE_TIMEOUT ->
          abandonActivity(createOptions().setScheduleToCloseTimeout(EXPIRING_TIMEOUT));
      case CANCELED_WAITING_ACTIVITY ->
          cancelAfterDelay(
              () ->
                  Async.procedure(
                      createActivities(createOptions().setTaskQueue(UNPOLLED_QUEUE))
                          ::abandonAttempt));
      case LOCAL_ACTIVITY ->
          Workflow.newLocalActivityStub(
                  ProgramActivities.class,
                  LocalActivityOptions.newBuilder().setStartToCloseTimeout(LONG_TIMEOUT).build())
              .failAttempts(0);
      case SIDE_EFFECT -> Workflow.sideEffect(String.class, () -> "effect");
      case VERSION_MARKER -> Workflow.getVersion("change", Workflow.DEFAULT_VERSION, 1);
      case TIMER -> Workflow.await(SHORT_DELAY, () -> false);
      case CANCELED_TIMER -> cancelAfterDelay(() -> Workflow.newTimer(LONG_TIMEOUT));
      case SIGNAL_TO_UNKNOWN_WORKFLOW -> {
        Workflow.newExternalWorkflowStub(ProgramWorkflow.class, "unknown").resume("lost");
        yield "sent";
      }
      case COMPLETE -> "done";
      default -> runChildStep(step, childId);
    };
  }

  private static Object runChildStep(Step step, String childId) {
    var options = ChildWorkflowOptions.newBuilder().setWorkflowId(childId);
    return switch (step) {
      case CHILD -> runChild(options, Step.ACTIVITY);
      case FAILED_CHILD ->
          runChild(
              options.setRetryOptions(
                  RetryOptions.newBuilder()
                      .setInitialInterval(SHORT_DELAY)
                      .setMaximumAttempts(2)
                      .build()),
              Step.FAIL);
      case CONTINUED_CHILD -> runChild(options, Step.CONTINUE_AS_NEW);
      case TIMED_OUT_CHILD ->
          runChild(options.setWorkflowRunTimeout(EXPIRING_TIMEOUT), Step.CLIENT_SIGNAL);
      case DUPLICATE_CHILD -> {
        runChild(options, Step.COMPLETE);
        yield runChild(
            options.setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE),
            Step.COMPLETE);
      }
      case CANCELED_CHILD ->
          cancelAfterDelay(
              () ->
                  startWaitingChild(
                      Workflow.newChildWorkflowStub(ProgramWorkflow.class, options.build())));
      case SIGNALED_CHILD -> {
        ProgramWorkflow child =
            Workflow.newChildWorkflowStub(ProgramWorkflow.class, options.build());
        Promise<List<String>> result = startWaitingChild(child);
        child.resume("from parent");
        yield result.get();
      }
      default -> throw new IllegalArgumentException("Step " + step + " starts no child");
    };
  }

  private static List<String> runChild(ChildWorkflowOptions.Builder options, Step step) {
    return Workflow.newChildWorkflowStub(ProgramWorkflow.class, options.build())
        .runProgram(List.of(step), List.of());
  }

  private static Promise<List<String>> startWaitingChild(ProgramWorkflow child) {
    Promise<List<String>> result =
        Async.function(child::runProgram, List.of(Step.CLIENT_SIGNAL), List.<String>of());
    Workflow.getWorkflowExecution(child).get();
    return result;
  }

  private static Object cancelAfterDelay(Supplier<Promise<?>> operation) {
    List<Promise<?>> results = new ArrayList<>();
    CancellationScope scope = Workflow.newCancellationScope(() -> results.add(operation.get()));
    scope.run();
    Workflow.sleep(SHORT_DELAY);
    scope.cancel();
    return results.getFirst().get();
  }

  private static String abandonActivity(ActivityOptions.Builder options) {
    createActivities(options).abandonAttempt();
    return "completed";
  }

  private static ProgramActivities createActivities(ActivityOptions.Builder options) {
    return Workflow.newActivityStub(ProgramActivities.class, options.build());
  }

  private static ActivityOptions.Builder createOptions() {
    return ActivityOptions.newBuilder()
        .setStartToCloseTimeout(LONG_TIMEOUT)
        .setCancellationType(ActivityCancellationType.WAIT_CANCELLATION_COMPLETED)
        .setRetryOptions(
            RetryOptions.newBuilder()
                .setInitialInterval(SHORT_DELAY)
                .setMaximumAttempts(2)
                .build());
  }
}
