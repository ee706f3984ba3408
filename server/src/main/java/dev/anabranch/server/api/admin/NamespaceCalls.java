package dev.anabranch.server.api.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.multisite.failover.FailoverClient;
import dev.anabranch.server.namespace.NamespaceSites;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.DeleteNamespaceResponse;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.ListNamespacesRequest;
import io.temporal.api.workflowservice.v1.ListNamespacesResponse;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.RegisterNamespaceResponse;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Temporal's calls that register, describe, list, update and delete namespaces. */
final class NamespaceCalls {
  private static final int DEFAULT_PAGE_SIZE = 100;

  private final NamespaceOperations operations;
  private final FailoverClient failoverClient;
  private final String localSite;
  private final List<String> deploymentSites;

  NamespaceCalls(
      NamespaceOperations operations,
      FailoverClient failoverClient,
      String localSite,
      List<String> deploymentSites) {
    this.operations = operations;
    this.failoverClient = failoverClient;
    this.localSite = localSite;
    this.deploymentSites = deploymentSites;
  }

  void registerCalls(ApiDispatcher api) {
    api.register(WorkflowServiceGrpc.getRegisterNamespaceMethod(), this::registerNamespace);
    api.register(
        WorkflowServiceGrpc.getDescribeNamespaceMethod(),
        (request, _) -> describeNamespace(request));
    api.register(
        WorkflowServiceGrpc.getListNamespacesMethod(),
        (request, _) -> completedFuture(listNamespaces(request)));
    api.register(WorkflowServiceGrpc.getUpdateNamespaceMethod(), this::updateNamespace);
    api.register(OperatorServiceGrpc.getDeleteNamespaceMethod(), this::deleteNamespace);
  }

  /** Unlike in Temporal, the namespace is replicated to all sites unless it names its clusters. */
  private CompletableFuture<RegisterNamespaceResponse> registerNamespace(
      RegisterNamespaceRequest request, CallContext context) {
    String activeSite =
        request.getActiveClusterName().isEmpty() ? localSite : request.getActiveClusterName();
    List<String> sites = NamespaceTranslator.readSites(request.getClustersList());
    if (!request.getIsGlobalNamespace() && sites.size() > 1) {
      throw Errors.createInvalidArgument("A namespace with the clusters %s must be global.", sites);
    }
    CreateNamespaceRequest creation =
        CreateNamespaceRequest.newBuilder()
            .setNamespace(request.getNamespace())
            .setActiveSite(activeSite)
            .addAllSites(sites)
            .setSettings(NamespaceTranslator.readSettings(request))
            .build();
    return operations
        .createNamespace(creation, context)
        .thenApply(_ -> RegisterNamespaceResponse.getDefaultInstance());
  }

  private CompletableFuture<DescribeNamespaceResponse> describeNamespace(
      DescribeNamespaceRequest request) {
    if (!request.getNamespace().isEmpty() && !request.getId().isEmpty()) {
      throw Errors.createInvalidArgument("Only one of Namespace and Id can be set.");
    }
    return resolveNamespace(request.getNamespace(), request.getId())
        .thenApply(NamespaceTranslator::describeNamespace);
  }

  private ListNamespacesResponse listNamespaces(ListNamespacesRequest request) {
    int pageSize = request.getPageSize() > 0 ? request.getPageSize() : DEFAULT_PAGE_SIZE;
    String previousKey = request.getNextPageToken().toStringUtf8();
    List<NamespaceRecord> remaining =
        operations.listNamespaces(request.getNamespaceFilter().getIncludeDeleted()).stream()
            .filter(namespace -> getPagingKey(namespace).compareTo(previousKey) > 0)
            .toList();
    ListNamespacesResponse.Builder response = ListNamespacesResponse.newBuilder();
    remaining.stream()
        .limit(pageSize)
        .map(NamespaceTranslator::describeNamespace)
        .forEach(response::addNamespaces);
    if (remaining.size() > pageSize) {
      response.setNextPageToken(ByteString.copyFromUtf8(getPagingKey(remaining.get(pageSize - 1))));
    }
    return response.build();
  }

  /** Sorts like (name, ID), because a space is below every character of a name. */
  private static String getPagingKey(NamespaceRecord namespace) {
    return namespace.getName() + " " + namespace.getId();
  }

  private CompletableFuture<UpdateNamespaceResponse> updateNamespace(
      UpdateNamespaceRequest request, CallContext context) {
    return operations
        .readLatestNamespace(request.getNamespace(), context)
        .thenCompose(namespace -> applyUpdate(namespace, request, context))
        .thenApply(NamespaceTranslator::createUpdateResponse);
  }

  private CompletableFuture<NamespaceRecord> applyUpdate(
      NamespaceRecord namespace, UpdateNamespaceRequest request, CallContext context) {
    List<String> sites =
        NamespaceTranslator.readSites(request.getReplicationConfig().getClustersList());
    if (sites.isEmpty() && request.getPromoteNamespace() && !namespace.getReplicated()) {
      sites = operations.excludeRetiredSites(deploymentSites);
      if (sites.size() < 2) {
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "A global namespace needs a second site, and the deployment has only " + sites + ".");
      }
    }
    SettingsUpdate settings = NamespaceTranslator.readSettings(request, namespace.getSettings());
    String targetSite = request.getReplicationConfig().getActiveClusterName();
    NamespaceRecord expected = NamespaceSites.completeChange(namespace);
    boolean isFailover = !targetSite.isEmpty() && !targetSite.equals(namespace.getActiveSite());
    // A failover can repeat the clusters that DescribeNamespace lists, which omit retired sites.
    boolean repeatsSites =
        isFailover && Set.copyOf(sites).equals(Set.copyOf(expected.getSitesList()));
    boolean changesSites =
        !sites.isEmpty() && !repeatsSites && !NamespaceSites.hasMembers(expected, sites);
    if (changesSites || !settings.equals(SettingsUpdate.getDefaultInstance())) {
      if (isFailover) {
        throw Errors.createInvalidArgument(
            "A failover and a change of settings or clusters need separate calls.");
      }
      return operations.updateNamespace(
          namespace, settings, changesSites ? sites : List.of(), context);
    }
    if (targetSite.isEmpty()) {
      return completedFuture(namespace);
    }
    FailoverNamespaceRequest failover =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(namespace.getName())
            .setTargetSite(targetSite)
            .setReason("UpdateNamespace set the active cluster")
            .build();
    return failoverClient
        .failOverNamespace(failover, context::getReplyTime)
        .thenApply(FailoverNamespaceResponse::getNamespace);
  }

  private CompletableFuture<DeleteNamespaceResponse> deleteNamespace(
      DeleteNamespaceRequest request, CallContext context) {
    // In a stale directory, the name can belong to a namespace that is already deleted.
    CompletableFuture<NamespaceRecord> target =
        request.getNamespace().isEmpty()
            ? resolveNamespace("", request.getNamespaceId())
            : operations.readLatestNamespace(request.getNamespace(), context);
    return target
        .thenCompose(namespace -> operations.deleteNamespace(namespace, context))
        .thenApply(
            deleted ->
                DeleteNamespaceResponse.newBuilder()
                    .setDeletedNamespace(deleted.getName())
                    .build());
  }

  private CompletableFuture<NamespaceRecord> resolveNamespace(String name, String namespaceId) {
    return name.isEmpty() && !namespaceId.isEmpty()
        ? completedFuture(operations.getById(namespaceId))
        : operations.resolveNamespace(name);
  }
}
