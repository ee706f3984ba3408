package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads single branches from the other sites of a partition. */
public interface PeerBranches {
  List<String> listPeerSites(String namespaceId);

  CompletableFuture<BranchPage> fetchBranchPage(String site, BranchRequest request);
}
