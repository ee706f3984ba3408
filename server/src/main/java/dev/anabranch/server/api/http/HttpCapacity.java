package dev.anabranch.server.api.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.namespace.NamespaceShares;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The connections, calls, memory and threads of one listener. A health check needs only a
 * connection, and calls cannot occupy all of those.
 *
 * <p>Confined to the listener's loop, except for responses and executors.
 */
final class HttpCapacity implements AutoCloseable {
  /** A body or a response up to this size is never refused, and waits for no larger one. */
  static final int SMALL_MESSAGE_BYTES = 16 << 10;

  /** The limit of one namespace. */
  static final long MAX_BODY_BYTES = 64 << 20;

  static final long MAX_QUEUED_RESPONSE_BYTES = 64 << 20;
  static final int MAX_CALL_COUNT = 2_000;
  static final int MAX_CONNECTION_COUNT = MAX_CALL_COUNT + 500;

  private static final long RESERVED_RESPONSE_BYTES = 16 << 20;

  private final Executor loop;
  private final ExecutorService executor = createExecutor("http-call-", 2);

  /** The JSON tree of one request can be 50 times as large as its body. */
  private final ExecutorService largeMessageExecutor = createExecutor("http-large-message-", 1);

  private final MemoryBudget responseBudget = new MemoryBudget(RESERVED_RESPONSE_BYTES);
  private final AtomicLong responseBytes = new AtomicLong();
  private final Multiset<String> callNamespaces = HashMultiset.create();
  private final SequencedSet<Channel> idleConnections = new LinkedHashSet<>();
  private final NamespaceShares bodyBytes =
      new NamespaceShares(
          "bytes of HTTP request bodies of this namespace on this node",
          NamespaceShares.toCapacity(MAX_BODY_BYTES));
  private int connectionCount;

  HttpCapacity(Executor loop) {
    this.loop = loop;
  }

  Executor getLoop() {
    return loop;
  }

  Executor getExecutor() {
    return executor;
  }

  Executor getLargeMessageExecutor() {
    return largeMessageExecutor;
  }

  /** Large reads wait for it. */
  MemoryBudget getResponseBudget() {
    return responseBudget;
  }

  /** Beyond the limit, it closes the connection that has had no call for the longest time. */
  @SuppressWarnings("FutureReturnValueIgnored") // removeConnection follows the close.
  void addConnection(Channel channel) {
    idleConnections.add(channel);
    if (++connectionCount > MAX_CONNECTION_COUNT) {
      idleConnections.removeFirst().close();
    }
  }

  void removeConnection(Channel channel) {
    connectionCount--;
    idleConnections.remove(channel);
  }

  void setIdle(Channel channel, boolean isIdle) {
    if (isIdle && channel.isActive()) {
      idleConnections.addLast(channel);
    } else {
      idleConnections.remove(channel);
    }
  }

  /**
   * Returns the task to run when the call ends. A namespace can hold only as many calls as are
   * free, so another namespace, or monitoring, always gets one.
   */
  Runnable admitCall(String namespace) {
    Errors.requireBelowLimit(
        "HTTP calls of this namespace in progress on this node",
        callNamespaces.count(namespace),
        MAX_CALL_COUNT - callNamespaces.size());
    callNamespaces.add(namespace);
    return () -> callNamespaces.remove(namespace);
  }

  NamespaceShares.Account getBodyAccount(String namespace) {
    return bodyBytes.getAccount(namespace);
  }

  /** {@code RESOURCE_EXHAUSTED} would tell the client that the call had no effect. */
  void checkResponse(int byteCount, long maxHeldBytes) {
    long heldBytes = responseBytes.get();
    if (byteCount > SMALL_MESSAGE_BYTES && heldBytes >= maxHeldBytes) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "There are %d bytes of unsent HTTP responses on this node; the limit is %d"
              .formatted(heldBytes, maxHeldBytes));
    }
  }

  /** Returns the task that releases the bytes. */
  Runnable chargeResponse(int byteCount) {
    if (byteCount <= SMALL_MESSAGE_BYTES) {
      return () -> {};
    }
    responseBytes.addAndGet(byteCount);
    MemoryBudget.Reservation reservation = responseBudget.chargeBytes(byteCount);
    return () -> {
      responseBytes.addAndGet(-byteCount);
      reservation.releaseBytes();
    };
  }

  @Override
  public void close() {
    executor.shutdownNow();
    largeMessageExecutor.shutdownNow();
  }

  /** The limit on calls bounds the queue. */
  private static ExecutorService createExecutor(String namePrefix, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
