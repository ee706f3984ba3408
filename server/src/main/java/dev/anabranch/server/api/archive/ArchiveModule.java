package dev.anabranch.server.api.archive;

import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.multisite.failover.FailoverModule;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;

/** Registers the calls of the archive, and its correction after a restore. */
public final class ArchiveModule {
  private ArchiveModule() {}

  /** Call it after the handlers of histories and descriptions are registered. */
  public static void registerCalls(
      ApiDispatcher api,
      NodeRuntime runtime,
      Membership membership,
      FailoverModule failover,
      PartitionHost partitionHost,
      Archives archives) {
    NamespaceDirectory directory = failover.getDirectory();
    Topology topology = membership.getTopology();
    var extents = new ArchiveExtents(membership.getRouter(), directory);
    ArchiveReader reader =
        new ArchiveReader(
            runtime,
            topology,
            directory,
            archives,
            extents,
            new ReplicationControl(membership.getRouter()));
    partitionHost.attachService(
        partition -> new FeedCorrector(partition, directory, archives, reader));
    new ArchiveFallback(directory, reader).registerCalls(api);
    api.register(
        WorkflowServiceGrpc.getListArchivedWorkflowExecutionsMethod(),
        new ArchiveLister(runtime, topology, reader, archives)::listRuns);
    ServerCalls calls = new ServerCalls(api, runtime.getClock(), directory);
    api.register(
        AdminServiceGrpc.getRemoveArchivedRunsMethod(),
        new ArchiveRemover(reader, calls, failover.getAuthority())::removeRuns);
  }
}
