package dev.anabranch.server.api.admin;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.admin.ListReadableNamespacesResponse;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.PartitionPageToken;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.admin.RetryStepsRequest;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalResponse;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.RetryStepsResponse;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/** The admin calls for rollbacks, branches, late signals and stalled steps, at the local site. */
final class ReconciliationCalls {
  /** Each report of repeated steps can hold as much memory as its {@link StepReader} reads. */
  private static final int MAX_CONCURRENT_STEP_REPORTS = 4;

  private final Semaphore stepReportPermits = new Semaphore(MAX_CONCURRENT_STEP_REPORTS);
  private final Topology topology;
  private final NamespaceDirectory directory;
  private final ReconciliationControl control;
  private final NamespaceReporter reporter;
  private final RollbackLister rollbackLister;
  private final PartitionPageTokens tokens;
  private final String localSite;

  ReconciliationCalls(
      Topology topology,
      NamespaceDirectory directory,
      ReconciliationControl control,
      NamespaceReporter reporter,
      RandomGenerator random) {
    this.rollbackLister = new RollbackLister(topology, control, random);
    this.topology = topology;
    this.directory = directory;
    this.control = control;
    this.reporter = reporter;
    this.tokens = new PartitionPageTokens(topology);
    this.localSite = topology.getLocalNode().site();
  }

  void registerCalls(ApiDispatcher api) {
    api.register(
        AdminServiceGrpc.getListReadableNamespacesMethod(),
        (_, context) -> CompletableFuture.completedFuture(listReadableNamespaces(context)));
    api.register(AdminServiceGrpc.getListRollbacksMethod(), this::listRollbacks);
    api.register(AdminServiceGrpc.getListRepeatedStepsMethod(), this::listRepeatedSteps);
    api.register(AdminServiceGrpc.getDescribeBranchesMethod(), this::describeBranches);
    api.register(AdminServiceGrpc.getReadBranchMethod(), this::readBranch);
    api.register(AdminServiceGrpc.getListLateSignalsMethod(), this::listLateSignals);
    api.register(AdminServiceGrpc.getDeliverLateSignalMethod(), this::deliverLateSignal);
    api.register(AdminServiceGrpc.getRetryStepsMethod(), this::retrySteps);
  }

  private ListReadableNamespacesResponse listReadableNamespaces(CallContext context) {
    if (!directory.isLoaded()) {
      throw new ApiException(Code.UNAVAILABLE, "This node has not loaded the namespaces yet.");
    }
    var response = ListReadableNamespacesResponse.newBuilder();
    directory.listNamespaces().stream()
        .filter(
            namespace -> !namespace.getDeleted() && context.canReadNamespace(namespace.getName()))
        .sorted(Comparator.comparing(NamespaceRecord::getName))
        .forEach(
            namespace -> {
              if (namespace.getSitesList().contains(localSite)) {
                response.addStoredNames(namespace.getName());
              } else {
                response.addOtherNames(namespace.getName());
              }
            });
    return response.build();
  }

  private CompletableFuture<ListRollbacksResponse> listRollbacks(
      ListRollbacksRequest request, CallContext context) {
    NamespaceRecord namespace = directory.getStoredNamespace(request.getNamespace(), localSite);
    var childReader = new RolledBackChildReader(control, localSite, namespace.getId(), context);
    return reporter
        .listReportGaps(namespace)
        .thenCompose(
            gaps ->
                rollbackLister
                    .listRollbacks(namespace.getId(), request, context)
                    .thenCompose(childReader::addChildSteps)
                    .thenApply(page -> page.toBuilder().addAllGaps(gaps).build()));
  }

  private CompletableFuture<ListRepeatedStepsResponse> listRepeatedSteps(
      ListRepeatedStepsRequest request, CallContext context) {
    String namespaceId = getNamespaceId(request.getNamespace());
    RepeatedStepLister lister =
        new RepeatedStepLister(topology, control, namespaceId, request, context);
    CompletableFuture<List<ReportGap>> gaps =
        listGapsOfPage(request.getNamespace(), request.getPageToken());
    if (!stepReportPermits.tryAcquire()) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT,
          "This node is already reading %d reports of repeated steps."
              .formatted(MAX_CONCURRENT_STEP_REPORTS));
    }
    return gaps.thenCompose(lister::readPage).whenComplete((_, _) -> stepReportPermits.release());
  }

  private CompletableFuture<List<ReportGap>> listGapsOfPage(
      String namespace, ByteString pageToken) {
    return pageToken.isEmpty()
        ? reporter.listReportGaps(directory.getStoredNamespace(namespace, localSite))
        : CompletableFuture.completedFuture(List.of());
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
    PartitionPageToken token = tokens.parseToken(request.getPageToken());
    var partitionRequest =
        dev.anabranch.protocol.reconciliation.ListLateSignalsRequest.newBuilder()
            .setNamespaceId(getNamespaceId(request.getNamespace()))
            .setPageToken(token.getPageToken())
            .build();
    CompletableFuture<List<ReportGap>> gapsRead =
        listGapsOfPage(request.getNamespace(), request.getPageToken());
    return gapsRead
        .thenCompose(
            _ ->
                control.listLateSignals(
                    localSite, token.getPartitionIndex(), partitionRequest, context.getReplyTime()))
        .thenCombine(
            gapsRead,
            (page, gaps) ->
                page.toBuilder()
                    .addAllGaps(gaps)
                    .setNextPageToken(tokens.advanceToken(token, page.getNextPageToken()))
                    .build());
  }

  private CompletableFuture<DeliverLateSignalResponse> deliverLateSignal(
      DeliverLateSignalRequest request, CallContext context) {
    return control.deliverLateSignal(
        localSite,
        dev.anabranch.protocol.reconciliation.DeliverLateSignalRequest.newBuilder()
            .setNamespaceId(getNamespaceId(request.getNamespace()))
            .setWorkflowId(request.getWorkflowId())
            .setInputId(request.getInputId())
            .setOverrideStop(request.getOverrideStop())
            .build(),
        context.getReplyTime());
  }

  private CompletableFuture<RetryStepsResponse> retrySteps(
      RetryStepsRequest request, CallContext context) {
    NamespaceRecord namespace = directory.getStoredNamespace(request.getNamespace(), localSite);
    PartitionPageToken token = tokens.parseToken(request.getPageToken());
    var partitionRequest =
        dev.anabranch.protocol.reconciliation.RetryStepsRequest.newBuilder()
            .setNamespaceId(namespace.getId())
            .addAllFailoverVersions(listPastVersions(namespace, request.getStartedAtSite()))
            .setActivityType(request.getActivityType())
            .setDryRun(request.getDryRun())
            .setPageToken(token.getPageToken())
            .build();
    return control
        .retrySteps(localSite, token.getPartitionIndex(), partitionRequest, context.getReplyTime())
        .thenApply(
            page ->
                page.toBuilder()
                    .setNextPageToken(tokens.advanceToken(token, page.getNextPageToken()))
                    .build());
  }

  private static List<Long> listPastVersions(NamespaceRecord namespace, String site) {
    List<Long> versions =
        namespace.getFailoversList().stream()
            .filter(failover -> failover.getSourceSite().equals(site))
            .map(FailoverRecord::getSourceVersion)
            .filter(version -> version < namespace.getFailoverVersion())
            .distinct()
            .toList();
    if (versions.isEmpty()) {
      throw Errors.createInvalidArgument(
          "Namespace %s has no failover away from site '%s'.", namespace.getName(), site);
    }
    return versions;
  }

  private String getNamespaceId(String name) {
    return directory.getStoredNamespace(name, localSite).getId();
  }
}
