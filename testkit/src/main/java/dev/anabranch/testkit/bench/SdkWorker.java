package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.SiteClient;
import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityMethod;
import io.temporal.activity.ActivityOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.worker.WorkerOptions;
import io.temporal.worker.tuning.PollerBehavior;
import io.temporal.worker.tuning.PollerBehaviorAutoscaling;
import io.temporal.worker.tuning.PollerBehaviorSimpleMaximum;
import io.temporal.workflow.Async;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInit;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;

/** Executes {@link Script} on a worker of the Temporal Java SDK. */
public final class SdkWorker implements BenchWorker {
  private static final int TASK_SLOT_COUNT = 1000;

  /** Public for the SDK's reflection. */
  @WorkflowInterface
  public interface ScriptWorkflow {
    @WorkflowMethod(name = Script.WORKFLOW_TYPE)
    byte[] runScript(byte[] plan);

    @SignalMethod(name = Script.SIGNAL_NAME)
    void receiveSignal(byte[] input);
  }

  /** Public for the SDK's reflection. */
  @ActivityInterface
  public interface StepActivity {
    @ActivityMethod(name = Script.ACTIVITY_TYPE)
    byte[] executeStep(byte[] input);
  }

  private final WorkerFactory factory;

  SdkWorker(SiteClient client, StepLedger ledger, Settings settings, boolean scalesPollers) {
    factory = WorkerFactory.newInstance(client.getWorkflowClient(), createFactoryOptions(settings));
    Worker worker =
        factory.newWorker(settings.taskQueue(), createWorkerOptions(settings, scalesPollers));
    worker.registerWorkflowImplementationTypes(ScriptRunner.class);
    worker.registerActivitiesImplementations(new LedgerActivity(ledger));
    factory.start();
  }

  @Override
  public void close() {
    factory.shutdownNow();
  }

  private static WorkerFactoryOptions createFactoryOptions(Settings settings) {
    WorkerFactoryOptions.Builder options = WorkerFactoryOptions.newBuilder();
    if (settings.pollerCount() == BenchOptions.SDK_DEFAULT_POLLERS) {
      return options.build();
    }
    return options
        .setUsingVirtualWorkflowThreads(true)
        .setWorkflowCacheSize(settings.cacheSize())
        .setMaxWorkflowThreadCount(settings.cacheSize() + 2 * TASK_SLOT_COUNT)
        .build();
  }

  private static WorkerOptions createWorkerOptions(Settings settings, boolean scalesPollers) {
    WorkerOptions.Builder options = WorkerOptions.newBuilder();
    if (settings.pollerCount() == BenchOptions.SDK_DEFAULT_POLLERS) {
      if (scalesPollers) {
        setPollers(options, new PollerBehaviorAutoscaling());
      }
      return options.build();
    }
    setPollers(
        options,
        scalesPollers
            ? new PollerBehaviorAutoscaling(2, TASK_SLOT_COUNT, settings.pollerCount())
            : new PollerBehaviorSimpleMaximum(settings.pollerCount()));
    return options
        .setUsingVirtualThreads(true)
        .setMaxConcurrentWorkflowTaskExecutionSize(TASK_SLOT_COUNT)
        .setMaxConcurrentActivityExecutionSize(TASK_SLOT_COUNT)
        // The default of 1 s fails tasks when the load generator is short of CPU.
        .setDefaultDeadlockDetectionTimeout(Script.STEP_TIMEOUT.toMillis())
        .build();
  }

  private static void setPollers(WorkerOptions.Builder options, PollerBehavior pollers) {
    options.setWorkflowTaskPollersBehavior(pollers).setActivityTaskPollersBehavior(pollers);
  }

  private record LedgerActivity(StepLedger ledger) implements StepActivity {
    @Override
    public byte[] executeStep(byte[] input) {
      return ledger.executeStep(input);
    }
  }

  /** Public for the SDK's reflection. */
  public static final class ScriptRunner implements ScriptWorkflow {
    private final StepActivity activity =
        Workflow.newActivityStub(
            StepActivity.class,
            ActivityOptions.newBuilder().setStartToCloseTimeout(Script.STEP_TIMEOUT).build());
    private final Script script;

    @WorkflowInit
    public ScriptRunner(byte[] plan) {
      script = new Script(Plan.decodeFrom(plan));
    }

    @Override
    public byte[] runScript(byte[] plan) {
      while (true) {
        Workflow.await(script::hasActions);
        for (Script.Action action : script.takeActions(Workflow.currentTimeMillis())) {
          switch (action) {
            case Script.RunStep step ->
                Async.function(activity::executeStep, step.input())
                    .thenApply(result -> applyResult(() -> script.applyStepResult(result)));
            case Script.StartTimer timer ->
                Workflow.newTimer(timer.delay())
                    .thenApply(_ -> applyResult(script::applyTimerFired));
            case Script.Complete complete -> {
              return complete.result();
            }
          }
        }
      }
    }

    @Override
    public void receiveSignal(byte[] input) {
      script.applySignal(input);
    }

    /** Adapts {@code update} to {@code thenApply}: the SDK's promises have no thenAccept. */
    private static boolean applyResult(Runnable update) {
      update.run();
      return true;
    }
  }
}
