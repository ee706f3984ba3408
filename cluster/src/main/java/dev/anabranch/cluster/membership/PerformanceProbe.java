package dev.anabranch.cluster.membership;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.NodePerformance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Measures this node's network, processors and disk, off the request path. Runs on the control
 * loop.
 */
final class PerformanceProbe {
  /** The interval is random, so that it cannot align with the 100 ms period of a CPU quota. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(125).toNanos();

  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(225).toNanos();
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PING_RETRY_DELAY = Duration.ofMillis(500);

  /** The first reply ends the sample, as in a commit, so one slow peer does not affect it. */
  private static final int PINGED_PEER_COUNT = 2;

  private static final int MAX_UNANSWERED_ROUND_COUNT = 4;

  /** A peer is unreachable after this many consecutive failures, of which each starts the next. */
  private static final int MAX_FAILED_PING_COUNT = 2;

  /** A new process is slow until its code is compiled, which needs the load. About 30 s. */
  private static final int WARM_UP_ROUND_COUNT = 170;

  /** Longer than a lease, so that a pause of the whole process has other effects first. */
  private static final Duration BLOCKED_LOOP_TIMEOUT = Duration.ofSeconds(6);

  private record CallCount(long timeNanos, long count) {}

  private final NodeRuntime runtime;
  private final NodeClock clock;
  private final Transport transport;
  private final ReplicaHost replicaHost;
  private final Topology topology;
  private final LongSupplier callCounter;
  private final PeerContact peerContact;
  private final RemoteSiteProbe remoteSites;
  private final LatencyWindow roundTrips;
  private final LatencyWindow schedulingDelays;
  private final LatencyWindow queueDelays;
  private final LatencyWindow syncs;
  private final Queue<CallCount> callCounts = EvictingQueue.create(LatencyWindow.SAMPLE_COUNT);
  private final AtomicInteger unansweredRoundCount = new AtomicInteger();
  private final Map<EventLoop, Long> waitStartNanosByLoop = new ConcurrentHashMap<>();
  private final Multiset<NodeId> failedPingCounts = TreeMultiset.create();
  private long roundCount;

  PerformanceProbe(
      NodeRuntime runtime,
      Transport transport,
      ReplicaHost replicaHost,
      Topology topology,
      LongSupplier callCounter) {
    this.runtime = runtime;
    this.clock = runtime.getClock();
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.topology = topology;
    this.callCounter = callCounter;
    peerContact = new PeerContact(clock);
    remoteSites = new RemoteSiteProbe(runtime, transport, topology);
    roundTrips = new LatencyWindow(clock);
    schedulingDelays = new LatencyWindow(clock);
    queueDelays = new LatencyWindow(clock);
    syncs = new LatencyWindow(clock);
    transport.register(
        MembershipMethods.PING, (_, request) -> CompletableFuture.completedFuture(request));
  }

  /** Takes samples until the node stops. */
  void start() {
    remoteSites.start();
    scheduleRound();
  }

  private void scheduleRound() {
    long nowNanos = clock.getMonotonicNanos();
    callCounts.add(new CallCount(nowNanos, callCounter.getAsLong()));
    long delayNanos = runtime.getRandom().nextLong(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    runtime
        .getControlLoop()
        .schedule(Duration.ofNanos(delayNanos), () -> runRound(nowNanos + delayNanos));
  }

  PeerContact getPeerContact() {
    return peerContact;
  }

  /** Returns whether the latest pings have no reply. Any thread can call this. */
  boolean arePeersUnreachable() {
    return unansweredRoundCount.get() > MAX_UNANSWERED_ROUND_COUNT;
  }

  /**
   * Returns whether the data loop {@code loop} has run no sample for several seconds. A long queue
   * still does.
   */
  boolean isBlocked(EventLoop loop) {
    long nowNanos = clock.getMonotonicNanos();
    return nowNanos - waitStartNanosByLoop.getOrDefault(loop, nowNanos)
        > BLOCKED_LOOP_TIMEOUT.toNanos();
  }

  NodePerformance getPerformance() {
    CallCount oldest = callCounts.element();
    double elapsedSeconds = Math.max(1, clock.getMonotonicNanos() - oldest.timeNanos()) / 1e9;
    return NodePerformance.newBuilder()
        .setRoundTripMicros(getMicros(roundTrips))
        .setSchedulingDelayMicros(getMicros(schedulingDelays))
        .setQueueDelayMicros(roundCount > WARM_UP_ROUND_COUNT ? getMicros(queueDelays) : 0)
        .setSyncMicros(getMicros(syncs))
        .setRemoteSilenceMicros(TimeUnit.MICROSECONDS.convert(remoteSites.getSilence()))
        .addAllSilentSites(remoteSites.listSilentSites())
        .addAllConnectedSites(remoteSites.listConnectedSites())
        .setCallsPerSecond((callCounter.getAsLong() - oldest.count()) / elapsedSeconds)
        .setUtilization(runtime.getUtilization())
        .setForeignUtilization(runtime.getForeignUtilization())
        .addAllUnreachablePeers(
            failedPingCounts.elementSet().stream()
                .filter(peer -> failedPingCounts.count(peer) >= MAX_FAILED_PING_COUNT)
                .map(NodeId::name)
                .toList())
        .build();
  }

  private static long getMicros(LatencyWindow window) {
    return TimeUnit.MICROSECONDS.convert(window.getLatency());
  }

  private void runRound(long dueNanos) {
    roundCount++;
    schedulingDelays.addSample(clock.getMonotonicNanos() - dueNanos);
    syncs.addSample(replicaHost.getSyncLatency().toNanos());
    List<EventLoop> loops = runtime.getDataLoops();
    EventLoop loop = loops.get(Math.floorMod(roundCount, loops.size()));
    Runnable endSample = queueDelays.startSample();
    waitStartNanosByLoop.putIfAbsent(loop, clock.getMonotonicNanos());
    loop.execute(
        () -> {
          waitStartNanosByLoop.remove(loop);
          endSample.run();
        });
    pingPeers();
    scheduleRound();
  }

  /** If every ping fails, the sample never ends. */
  private void pingPeers() {
    List<NodeId> nodes = topology.getServingNodes();
    if (nodes.size() <= PINGED_PEER_COUNT) {
      nodes = topology.getNodes(topology.getLocalNode().site());
    }
    List<NodeId> peers = new ArrayList<>(nodes);
    peers.remove(topology.getLocalNode());
    if (peers.size() < PINGED_PEER_COUNT) {
      roundTrips.addSample(0);
      recordReply();
      return;
    }
    Runnable endSample = roundTrips.startSample();
    unansweredRoundCount.incrementAndGet();
    for (int index = 0; index < PINGED_PEER_COUNT; index++) {
      NodeId peer = peers.remove(runtime.getRandom().nextInt(peers.size()));
      CompletableFuture<Empty> ping = sendPing(peer);
      Futures.runOnSuccess(ping.thenRun(endSample), this::recordReply);
      Futures.handleOutcome(
          ping,
          runtime.getControlLoop(),
          (_, failure) -> {
            if (failure != null && !failedPingCounts.contains(peer)) {
              recordFailedPing(peer);
            }
          });
    }
  }

  private void recordReply() {
    unansweredRoundCount.set(0);
    peerContact.recordContact();
  }

  /** Pings {@code peer} again until it answers or is removed. */
  private void recordFailedPing(NodeId peer) {
    failedPingCounts.add(peer);
    EventLoop loop = runtime.getControlLoop();
    loop.schedule(
        PING_RETRY_DELAY,
        () ->
            Futures.handleOutcome(
                sendPing(peer),
                loop,
                (_, failure) -> {
                  if (failure != null && topology.getNodes(peer.site()).contains(peer)) {
                    recordFailedPing(peer);
                  } else {
                    failedPingCounts.setCount(peer, 0);
                  }
                }));
  }

  private CompletableFuture<Empty> sendPing(NodeId peer) {
    return transport.call(peer, MembershipMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT);
  }
}
