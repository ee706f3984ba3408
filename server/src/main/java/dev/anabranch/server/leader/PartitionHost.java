package dev.anabranch.server.leader;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.multisite.replication.PartitionReplication;
import dev.anabranch.server.multisite.replication.ReplicationContext;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.context.DiskCacheDirectory;
import dev.anabranch.server.partition.context.PacingBudget;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.context.WitnessedClock;
import dev.anabranch.server.partition.retention.PartitionRetention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Opens a {@link PartitionLeader} for each partition session of a node. */
public final class PartitionHost implements AutoCloseable {
  private final List<Function<Partition, ? extends GroupLeader>> serviceFactories =
      new CopyOnWriteArrayList<>();
  private final LeaderEndpoint<PartitionLeader> endpoint;
  private final NamespaceDirectory directory;
  private final DiskCacheDirectory cacheDirectory;
  private final PacingBudget pacingBudget;

  /** Registers the partition service with the router. Call it before the node starts. */
  public PartitionHost(
      ReplicationContext node, PartitionOptions options, Disk disk, Archives archives)
      throws IOException {
    directory = node.directory();
    cacheDirectory = new DiskCacheDirectory(disk, options.diskCacheBytes(), node.runtime());
    PartitionContext context =
        new PartitionContext(
            node.runtime(),
            node.directory(),
            options,
            node.topology().getPartitionCount(),
            cacheDirectory,
            archives,
            new WitnessedClock(node.runtime(), node.topology(), node.transport()));
    pacingBudget = context.getPacingBudget();
    List<Function<Partition, ? extends GroupLeader>> factories = serviceFactories;
    endpoint =
        node.router()
            .hostService(
                GroupKind.PARTITION,
                session -> PartitionLeader.open(session, context, node, factories));
    PartitionReplication.registerMethods(endpoint, PartitionLeader::getReplication);
    ReconciliationControl.registerMethods(
        endpoint, PartitionLeader::getReconciliation, node.runtime().getClock());
    PartitionRetention.registerMethods(endpoint, PartitionLeader::getRetention);
  }

  @Override
  public void close() {
    try {
      cacheDirectory.close();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot close the writer of the disk cache", exception);
    }
  }

  public PacingBudget getPacingBudget() {
    return pacingBudget;
  }

  public NamespaceDirectory getDirectory() {
    return directory;
  }

  /**
   * Calls {@code factory} at the start of each session, on its loop, before the partition serves a
   * request or stores a transition. The factory can add hooks and listeners. Call this before the
   * node starts.
   */
  public <S extends GroupLeader> LeaderEndpoint<S> attachService(Function<Partition, S> factory) {
    int serviceIndex = serviceFactories.size();
    serviceFactories.add(factory);
    return new LeaderEndpoint<>() {
      @Override
      @SuppressWarnings("unchecked") // The factory at serviceIndex returns an S.
      public <Q extends MessageLite, R extends MessageLite> void registerFactory(
          PeerMethod<Q, R> method, Function<Q, Function<S, CompletableFuture<R>>> handlerFactory) {
        endpoint.registerFactory(
            method,
            request -> {
              Function<S, CompletableFuture<R>> handler = handlerFactory.apply(request);
              return leader -> handler.apply((S) leader.getService(serviceIndex));
            });
      }
    };
  }
}
