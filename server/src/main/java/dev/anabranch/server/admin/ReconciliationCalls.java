package dev.anabranch.server.admin;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.PartitionPageToken;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.server.frontend.ApiDispatcher;
import dev.anabranch.server.frontend.CallContext;
import dev.anabranch.server.frontend.PageTokens;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.reconciliation.ReconciliationControl;
import java.util.concurrent.CompletableFuture;

/** The admin calls for rollbacks, branches, late signals and stalled steps, at the local site. */
final class ReconciliationCalls {
  private final Topology topology;
  private final NamespaceDirectory directory;
  private final ReconciliationControl control;
  private final String localSite;

  ReconciliationCalls(
      Topology topology, NamespaceDirectory directory, ReconciliationControl control) {
    this.topology = topology;
    this.directory = directory;
    this.control = control;
    this.localSite = topology.getLocalNode().site();
  }

  void registerCalls(ApiDispatcher api) {
    RollbackLister rollbackLister = new RollbackLister(topology, control);
    api.register(
        AdminServiceGrpc.getListRollbacksMethod(),
        (request, context) ->
            rollbackLister.listRollbacks(getNamespaceId(request.getNamespace()), request, context));
    api.register(AdminServiceGrpc.getDescribeBranchesMethod(), this::describeBranches);
    api.register(AdminServiceGrpc.getReadBranchMethod(), this::readBranch);
    api.register(AdminServiceGrpc.getListLateSignalsMethod(), this::listLateSignals);
  }

  private CompletableFuture<DescribeBranchesResponse> describeBranches(
      DescribeBranchesRequest request, CallContext context) {
    return control.describeBranches(
        localSite,
        dev.anabranch.protocol.reconciliation.DescribeBranchesRequest.newBuilder()
            .setNamespaceId(getNamespaceId(request.getNamespace()))
            .setWorkflowId(request.getWorkflowId())
            .build(),
        context.getReplyTime());
  }

  private CompletableFuture<ReadBranchResponse> readBranch(
      ReadBranchRequest request, CallContext context) {
    var partitionRequest =
        dev.anabranch.protocol.reconciliation.ReadBranchRequest.newBuilder()
            .setNamespaceId(getNamespaceId(request.getNamespace()))
            .setWorkflowId(request.getWorkflowId());
    if (request.hasTipId()) {
      partitionRequest.setTipId(request.getTipId());
    }
    if (request.hasAfterId()) {
      partitionRequest.setAfterId(request.getAfterId());
    }
    return control.readBranch(localSite, partitionRequest.build(), context.getReplyTime());
  }

  private CompletableFuture<ListLateSignalsResponse> listLateSignals(
      ListLateSignalsRequest request, CallContext context) {
    PartitionPageToken token = parseToken(request.getPageToken());
    var partitionRequest =
        dev.anabranch.protocol.reconciliation.ListLateSignalsRequest.newBuilder()
            .setNamespaceId(getNamespaceId(request.getNamespace()))
            .setPageToken(token.getPageToken())
            .build();
    return control
        .listLateSignals(
            localSite, token.getPartitionIndex(), partitionRequest, context.getReplyTime())
        .thenApply(
            page ->
                page.toBuilder()
                    .setNextPageToken(advanceToken(token, page.getNextPageToken()))
                    .build());
  }

  private PartitionPageToken parseToken(ByteString bytes) {
    PartitionPageToken token = PageTokens.parseToken(PartitionPageToken.parser(), bytes);
    if (token.getPartitionIndex() < 0
        || token.getPartitionIndex() >= topology.getPartitionCount()) {
      throw PageTokens.createTokenError();
    }
    return token;
  }

  /**
   * Returns the token for the partition's next page, for the next partition, or empty at the end.
   */
  private ByteString advanceToken(PartitionPageToken token, ByteString partitionToken) {
    int partitionIndex = token.getPartitionIndex() + (partitionToken.isEmpty() ? 1 : 0);
    if (partitionIndex == topology.getPartitionCount()) {
      return ByteString.EMPTY;
    }
    return PartitionPageToken.newBuilder()
        .setPartitionIndex(partitionIndex)
        .setPageToken(partitionToken)
        .build()
        .toByteString();
  }

  private String getNamespaceId(String name) {
    return directory.getByName(name).getId();
  }
}
