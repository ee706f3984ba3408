package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ThreadedRuntimeTest {
  private final CompletableFuture<String> haltReason = new CompletableFuture<>();

  @AutoClose
  private final ThreadedRuntime runtime =
      ThreadedRuntime.start(
          new ThreadedRuntime.Settings(1, 2, Duration.ofMillis(1)),
          new SimpleMeterRegistry(),
          (reason, _) -> haltReason.complete(reason));

  private final EventLoop loop = runtime.getControlLoop();

  @Test
  void runsTasksInSubmissionOrder() {
    EventLoop dataLoop = runtime.getDataLoops().getFirst();
    List<Integer> indexes = new ArrayList<>();
    IntStream.range(0, 10_000).forEach(index -> dataLoop.execute(() -> indexes.add(index)));
    assertThat(CompletableFuture.supplyAsync(dataLoop::isCurrent, dataLoop).join()).isTrue();
    assertThat(dataLoop.isCurrent()).isFalse();
    assertThat(indexes).hasSize(10_000).isSorted();
  }

  @Test
  void urgentTaskOvertakesABacklogAndWakesAnIdleLoop() {
    List<Integer> indexes = new ArrayList<>();
    CompletableFuture<Integer> earlierTaskCount = new CompletableFuture<>();
    loop.executeUrgently(
        () -> {
          IntStream.range(0, 1000).forEach(index -> loop.execute(() -> indexes.add(index)));
          loop.executeUrgently(() -> earlierTaskCount.complete(indexes.size()));
        });

    assertThat(earlierTaskCount.join()).isZero();
    assertThat(CompletableFuture.supplyAsync(indexes::size, loop).join()).isEqualTo(1000);
  }

  @Test
  void losesNoWakeUp() {
    for (int index = 0; index < 5000; index++) {
      assertThat(CompletableFuture.supplyAsync(loop::isCurrent, loop).join()).isTrue();
    }
  }

  @Test
  void runsTimersInDeadlineOrderExceptCancelledOnes() {
    List<String> names = new ArrayList<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.schedule(Duration.ofSeconds(Long.MAX_VALUE), () -> names.add("distant"));
          ScheduledTask cancelled = loop.schedule(Duration.ZERO, () -> names.add("cancelled"));
          loop.schedule(Duration.ofMillis(1), () -> names.add("due"));
          loop.schedule(Duration.ofMillis(20), () -> completion.complete(null));
          cancelled.cancel();
        });
    completion.join();
    assertThat(names).containsExactly("due");
  }

  @Test
  void ticksOfOnePeriodRunInSchedulingOrderAndCanBeCancelled() {
    Duration period = Duration.ofMillis(20);
    List<String> names = new ArrayList<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.scheduleTick(period, () -> names.add("first"));
          loop.scheduleTick(period, () -> names.add("cancelled")).cancel();
          loop.scheduleTick(period, () -> names.add("second"));
          loop.scheduleTick(period, () -> completion.complete(null));
        });
    completion.join();
    assertThat(names).containsExactly("first", "second");
  }

  @Test
  void taskThatResubmitsItselfDoesNotStarveTimers() {
    CompletableFuture<String> timerResult = new CompletableFuture<>();
    loop.schedule(Duration.ofMillis(5), () -> timerResult.complete("due"));
    resubmitUntilDone(timerResult);
    assertThat(timerResult.join()).isEqualTo("due");
  }

  @Test
  void exceptionInTaskHaltsNode() {
    runtime.createSerialExecutor("log").execute(() -> List.of().getFirst());
    assertThat(haltReason.join()).isEqualTo("uncaught exception in thread log");
  }

  @Test
  void loopThatEndsWithAnExceptionClosesItsSockets() {
    Channel listener =
        new ServerBootstrap()
            .group(runtime.getControlSocketLoop())
            .channel(SystemSockets.getServerChannelClass())
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();

    loop.execute(() -> List.of().getFirst());
    haltReason.join();
    runtime.close();

    assertThat(listener.isOpen()).isFalse();
  }

  @Test
  void isTerminatedOnlyAfterItsLastTaskHasEnded() {
    CompletableFuture<Void> taskStart = new CompletableFuture<>();
    CompletableFuture<Void> taskEnd = new CompletableFuture<>();
    runtime
        .createSerialExecutor("log")
        .execute(
            () -> {
              taskStart.complete(null);
              taskEnd.join();
            });
    taskStart.join();

    runtime.halt("corrupt store", new IllegalStateException());
    assertThat(runtime.isTerminated()).isFalse();

    taskEnd.complete(null);
    runtime.close();
    assertThat(runtime.isTerminated()).isTrue();
  }

  @Test
  void exceptionInBackgroundTaskHaltsNode() {
    runtime.getBackgroundExecutor().execute(() -> List.of().getFirst());
    assertThat(haltReason.join()).isEqualTo("uncaught exception in thread background-0");
  }

  private void resubmitUntilDone(CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(future));
    }
  }
}
