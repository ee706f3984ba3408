package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import java.time.Duration;

/** A view of {@code loop} that drops the tasks that are due after {@code session} has closed. */
record SessionLoop(EventLoop loop, LeaderSession session) implements EventLoop {
  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runIfOpen(task));
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> runIfOpen(task));
  }

  @Override
  public ScheduledTask scheduleTick(Duration period, Runnable task) {
    return loop.scheduleTick(period, () -> runIfOpen(task));
  }

  @Override
  public boolean isCurrent() {
    return loop.isCurrent();
  }

  private void runIfOpen(Runnable task) {
    if (session.isOpen()) {
      task.run();
    }
  }
}
