package dev.anabranch.testkit.bench.operations;

import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityOptions;
import io.temporal.workflow.Async;
import io.temporal.workflow.CompletablePromise;
import io.temporal.workflow.Promise;
import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The workflow that the timed operations act on. */
@WorkflowInterface
public interface TimedWorkflow {
  /** What a run does with its count. */
  enum Mode {
    /** Waits for a signal. */
    AWAIT_SIGNAL,
    /** Runs that many activities in parallel, each of which returns the payload. */
    RUN_ACTIVITIES,
    /** Schedules that many activities on a queue without workers. */
    AWAIT_ACTIVITIES,
    /** Writes that many events. */
    RECORD_MARKERS
  }

  /** Returns the total size of the payloads that it received from activities or a signal. */
  @WorkflowMethod
  long runMode(Mode mode, int count, byte[] payload);

  @SignalMethod
  void receiveSignal(byte[] payload);

  @QueryMethod
  byte[] getPayload();

  @UpdateMethod
  int measurePayload(byte[] payload);

  @ActivityInterface
  interface EchoActivity {
    byte[] echoPayload(byte[] payload);
  }

  final class Implementation implements TimedWorkflow {
    private static final int MARKERS_PER_TASK = 1_000;

    private final CompletablePromise<Integer> signalSize = Workflow.newPromise();
    private byte[] startPayload = {};

    @Override
    public long runMode(Mode mode, int count, byte[] payload) {
      startPayload = payload;
      ActivityOptions.Builder options =
          ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(5));
      return switch (mode) {
        case AWAIT_SIGNAL -> signalSize.get();
        case RUN_ACTIVITIES -> runActivities(options, count);
        case AWAIT_ACTIVITIES -> runActivities(options.setTaskQueue("without-workers"), count);
        case RECORD_MARKERS -> recordMarkers(count);
      };
    }

    @Override
    public void receiveSignal(byte[] payload) {
      signalSize.complete(payload.length);
    }

    @Override
    public byte[] getPayload() {
      return startPayload;
    }

    @Override
    public int measurePayload(byte[] payload) {
      return payload.length;
    }

    private long runActivities(ActivityOptions.Builder options, int count) {
      EchoActivity activity = Workflow.newActivityStub(EchoActivity.class, options.build());
      List<Promise<byte[]>> results =
          IntStream.range(0, count)
              .mapToObj(_ -> Async.function(activity::echoPayload, startPayload))
              .toList();
      return results.stream().mapToLong(result -> result.get().length).sum();
    }

    private static long recordMarkers(int count) {
      for (int index = 1; index <= count; index++) {
        Workflow.sideEffect(Integer.class, () -> 0);
        if (index % MARKERS_PER_TASK == 0 || index == count) {
          Workflow.sleep(1);
        }
      }
      return 0;
    }
  }
}
