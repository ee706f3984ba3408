package dev.anabranch.cluster.runtime;

import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/** Presents running loops to Netty as a group, which assigns sockets to them in turn. */
final class ThreadedLoopGroup extends MultithreadEventLoopGroup {
  ThreadedLoopGroup(List<ThreadedEventLoop> loops) {
    super(loops.size(), (Executor) Runnable::run, loops.iterator());
  }

  /** The superclass constructor calls this once per loop, with its own last argument. */
  @Override
  protected io.netty.channel.EventLoop newChild(Executor executor, Object... arguments) {
    Iterator<?> loops = (Iterator<?>) arguments[0];
    return ((ThreadedEventLoop) loops.next()).getSocketLoop();
  }
}
