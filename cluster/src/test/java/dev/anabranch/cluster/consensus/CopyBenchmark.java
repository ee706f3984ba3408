package dev.anabranch.cluster.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.storage.BufferedStore;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.cluster.storage.RocksStore;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.cluster.transport.tcp.TcpOptions;
import dev.anabranch.cluster.transport.tcp.TcpPeerNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Copies 2 GB of pages to a new replica during 1,000 commits a second, with real threads, disks and
 * sockets. It is not part of the build: run it with {@code ./mvnw -pl cluster -am test
 * -Dtest=CopyBenchmark}.
 */
final class CopyBenchmark implements ReplicaListener {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final List<GroupId> GROUPS =
      IntStream.range(0, 8).mapToObj(GroupId::forPartition).toList();
  private static final int PAGES_PER_GROUP = Integer.getInteger("copy.pagesPerGroup", 1 << 16);
  private static final int PAGES_PER_WRITE = 256;

  private final Closer closer = Closer.create();
  private final Map<NodeId, TcpPeerNetwork> networks = new HashMap<>();
  private final Map<GroupId, LeaderSession> sessions = new ConcurrentHashMap<>();
  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void measureCopy() throws IOException {
    try (closer) {
      List<ReplicaHost> hosts = new ArrayList<>();
      for (NodeId node : NODES) {
        hosts.add(startHost(node));
      }
      for (GroupId group : GROUPS) {
        hosts.subList(0, 2).forEach(host -> host.createGroup(group, NODES.subList(0, 2)).join());
      }
      while (sessions.size() < GROUPS.size()) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(10));
      }
      for (int pageIndex = 0; pageIndex < PAGES_PER_GROUP; pageIndex += PAGES_PER_WRITE) {
        for (GroupId group : GROUPS) {
          writePages(group, pageIndex, PAGES_PER_WRITE).join();
        }
      }
      for (String phase : List.of("warm-up", "before")) {
        long endNanos = System.nanoTime() + Duration.ofSeconds(6).toNanos();
        measureCommits(phase, () -> System.nanoTime() - endNanos > 0);
      }

      ReplicaHost receiver = hosts.getLast();
      GROUPS.forEach(group -> hosts.getFirst().addLearner(group, NODES.getLast()).join());
      double seconds = measureCommits("copy", () -> countCopiedReplicas(receiver) == GROUPS.size());

      System.out.printf("%.0f MB/s%n", GROUPS.size() * 4096e-6 * PAGES_PER_GROUP / seconds);
      assertThat(countCopiedReplicas(receiver)).isEqualTo(GROUPS.size());
    }
  }

  @Override
  public void handleSessionOpened(LeaderSession session) {
    sessions.put(session.getGroupId(), session);
  }

  @Override
  public void handleSessionClosed(LeaderSession session) {}

  @Override
  public void handleStatusChanged(ReplicaStatus status) {}

  private static long countCopiedReplicas(ReplicaHost host) {
    return host.getStatuses().stream()
        .filter(status -> status.appliedIndex() > 0 && !status.recovering())
        .count();
  }

  /** Returns the duration in seconds. */
  private double measureCommits(String phase, BooleanSupplier isFinished) {
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    long startNanos = System.nanoTime();
    while (commits.size() % 100 != 0 || !isFinished.getAsBoolean()) {
      long dueNanos = startNanos + MILLISECONDS.toNanos(commits.size());
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      commits.add(
          writePages(GROUPS.get(commits.size() % GROUPS.size()), random.nextInt(PAGES_PER_GROUP), 1)
              .thenApply(_ -> System.nanoTime() - dueNanos));
    }
    List<Long> nanos = new ArrayList<>(commits.stream().map(CompletableFuture::join).toList());
    Collections.sort(nanos);
    System.out.printf(
        "%s: p50 %.1f ms, p99 %.1f ms%n",
        phase, nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6);
    return nanos.size() / 1e3;
  }

  private CompletableFuture<Void> writePages(GroupId group, long firstPageIndex, int pageCount) {
    byte[] content = new byte[pageCount * PageReader.PAGE_BYTES];
    random.nextBytes(content);
    LeaderSession session = sessions.get(group);
    return Futures.callOnLoop(
        session.getLoop(),
        () -> {
          session.writePages(firstPageIndex, content);
          return session.awaitCommit();
        });
  }

  private ReplicaHost startHost(NodeId node) throws IOException {
    Path nodeDirectory = directory.resolve(node.name());
    var store =
        new BufferedStore(
            RocksStore.open(nodeDirectory.resolve("store"), 64 << 20),
            BufferedStore.DEFAULT_BUFFER_BYTES);
    closer.register(store::close);
    Closer files = closer.register(Closer.create());
    ThreadedRuntime runtime =
        ThreadedRuntime.start(
            ThreadedRuntime.Settings.forDataLoops(1),
            new SimpleMeterRegistry(),
            (reason, failure) -> {
              throw new AssertionError(reason, failure);
            });
    closer.register(runtime::close);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var network =
        new TcpPeerNetwork(
            new TcpOptions(
                node, "test", List.of("east"), GROUPS.size(), address, Map.of(), 1, null),
            runtime,
            1);
    closer.register(network::close);
    var transport = new PeerTransport(node, runtime, network);
    ReplicaHost host =
        LocalReplicaHost.open(
            runtime, new FileDisk(nodeDirectory), store, transport, ConsensusOptions.DEFAULT);
    files.register(host::close);
    host.start(this);
    transport.start();
    networks.forEach(
        (peer, peerNetwork) -> {
          network.learnAddress(peer, "localhost:" + peerNetwork.getListenAddress().getPort());
          peerNetwork.learnAddress(node, "localhost:" + network.getListenAddress().getPort());
        });
    networks.put(node, network);
    return host;
  }
}
