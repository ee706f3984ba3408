package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.TransitionSink.StoreResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The responses to segments that wait for a paced sink. The log starts at sequence 1. */
class LogReceiverTest {
  private static final long VERSION = 10;

  private final ManualLoop loop = new ManualLoop();
  private final CompletableFuture<Void> permit = new CompletableFuture<>();
  private final ReplicationSession session = createSession();
  private final OriginLog log =
      new OriginLog(
          session,
          "namespace",
          LogDescriptor.getDefaultInstance(),
          createWatermark(1),
          _ -> {},
          _ -> {},
          () -> {});
  private final LogReceiver receiver = new LogReceiver(session, log, createSink(), () -> false);

  @Test
  void segmentStaysQueuedUntilTheSinkStoresIt() {
    CompletableFuture<ShipResponse> first = receiver.receiveSegment(createSegment(2));
    loop.fireTimers();
    assertThat(first.resultNow().getQueued()).isTrue();

    CompletableFuture<ShipResponse> second = receiver.awaitSegment(2);
    loop.fireTimers();
    assertThat(second.resultNow().getQueued()).isTrue();
    assertThat(second.resultNow().getWatermark().getSequence()).isEqualTo(1);

    CompletableFuture<ShipResponse> last = receiver.awaitSegment(2);
    permit.complete(null);
    loop.runTasks();
    assertThat(last.resultNow().getQueued()).isFalse();
    assertThat(last.resultNow().getWatermark().getSequence()).isEqualTo(2);
  }

  @Test
  void copyOfAQueuedSegmentIsADuplicate() {
    var _ = receiver.receiveSegment(createSegment(2));

    assertThat(receiver.receiveSegment(createSegment(2)).resultNow())
        .isEqualTo(createResponse(1).toBuilder().setDuplicate(true).setQueued(true).build());
  }

  @Test
  void segmentAfterAGapIsDropped() {
    CompletableFuture<ShipResponse> response = receiver.receiveSegment(createSegment(3));
    loop.fireTimers();

    assertThat(response.resultNow()).isEqualTo(createResponse(1));
    assertThat(receiver.awaitSegment(3).resultNow()).isEqualTo(createResponse(1));
  }

  @Test
  void segmentIsStoredWhenASnapshotClosesTheGapBeforeIt() {
    permit.complete(null);
    CompletableFuture<ShipResponse> response = receiver.receiveSegment(createSegment(3));
    loop.runTasks();

    log.skipTo(LogDescriptor.newBuilder().setTrimmedThrough(createWatermark(2)).build());
    receiver.resumeSegments();
    loop.fireTimers();

    assertThat(response.resultNow().getQueued()).isFalse();
    assertThat(response.resultNow().getWatermark().getSequence()).isEqualTo(3);
  }

  @SuppressWarnings("NullAway") // A receiver does not use the node's context.
  private ReplicationSession createSession() {
    LeaderSession leader =
        Reflection.newProxy(
            LeaderSession.class,
            (_, method, _) -> method.getName().equals("getLoop") ? loop : completedFuture(null));
    return new ReplicationSession(leader, null, null);
  }

  private TransitionSink createSink() {
    return Reflection.newProxy(
        TransitionSink.class,
        (_, _, _) -> permit.isDone() ? new StoreResult.Stored() : new StoreResult.Deferred(permit));
  }

  private static LogSegment createSegment(long sequence) {
    Transition transition =
        Transition.newBuilder().setId(TransitionIds.createId(VERSION, sequence)).build();
    return LogSegment.newBuilder()
        .setEnd(createWatermark(sequence))
        .addEntries(LogEntry.newBuilder().setTransition(transition.toByteString()))
        .build();
  }

  private static ShipResponse createResponse(long sequence) {
    return ShipResponse.newBuilder().setWatermark(createWatermark(sequence)).build();
  }

  private static Watermark createWatermark(long sequence) {
    return Watermark.newBuilder().setFailoverVersion(VERSION).setSequence(sequence).build();
  }

  private static final class ManualLoop implements EventLoop {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      timers.add(task);
      return () -> timers.remove(task);
    }

    @Override
    public boolean isCurrent() {
      return true;
    }

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    void fireTimers() {
      runTasks();
      tasks.addAll(timers);
      timers.clear();
      runTasks();
    }
  }
}
