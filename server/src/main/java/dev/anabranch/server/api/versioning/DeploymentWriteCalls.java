package dev.anabranch.server.api.versioning;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.WorkerDeploymentCommand;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.namespace.WorkerDeployments;
import io.temporal.api.deployment.v1.RoutingConfig;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentResponse;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentVersionRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentVersionResponse;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentCurrentVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentCurrentVersionResponse;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentManagerRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentManagerResponse;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentRampingVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentRampingVersionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkerDeploymentVersionMetadataRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkerDeploymentVersionMetadataResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;

/** The calls that change worker deployments. Any site serves them. */
record DeploymentWriteCalls(DeploymentStore store, VersionLifecycle lifecycle) {
  void registerCalls(ApiDispatcher api) {
    api.register(
        WorkflowServiceGrpc.getSetWorkerDeploymentCurrentVersionMethod(), this::setCurrentVersion);
    api.register(
        WorkflowServiceGrpc.getSetWorkerDeploymentRampingVersionMethod(), this::setRampingVersion);
    api.register(WorkflowServiceGrpc.getSetWorkerDeploymentManagerMethod(), this::setManager);
    api.register(
        WorkflowServiceGrpc.getUpdateWorkerDeploymentVersionMetadataMethod(), this::updateMetadata);
    api.register(WorkflowServiceGrpc.getDeleteWorkerDeploymentVersionMethod(), this::deleteVersion);
    api.register(WorkflowServiceGrpc.getDeleteWorkerDeploymentMethod(), this::deleteDeployment);
  }

  private CompletableFuture<SetWorkerDeploymentCurrentVersionResponse> setCurrentVersion(
      SetWorkerDeploymentCurrentVersionRequest request, CallContext context) {
    var command =
        createRoutingCommand(
            request.getDeploymentName(), request.getBuildId(), request.getVersion());
    return changeDeployment(request.getNamespace(), command.setSetCurrent(request), context)
        .thenApply(
            change -> {
              RoutingConfig previous = change.before().getInfo().getRoutingConfig();
              var response =
                  SetWorkerDeploymentCurrentVersionResponse.newBuilder()
                      .setConflictToken(WorkerDeployments.getConflictToken(change.after()))
                      .setPreviousVersion(previous.getCurrentVersion());
              Fields.copyIfSet(
                  previous.getCurrentDeploymentVersion(), response::setPreviousDeploymentVersion);
              return response.build();
            });
  }

  private CompletableFuture<SetWorkerDeploymentRampingVersionResponse> setRampingVersion(
      SetWorkerDeploymentRampingVersionRequest request, CallContext context) {
    var command =
        createRoutingCommand(
            request.getDeploymentName(), request.getBuildId(), request.getVersion());
    return changeDeployment(request.getNamespace(), command.setSetRamping(request), context)
        .thenApply(
            change -> {
              RoutingConfig previous = change.before().getInfo().getRoutingConfig();
              var response =
                  SetWorkerDeploymentRampingVersionResponse.newBuilder()
                      .setConflictToken(WorkerDeployments.getConflictToken(change.after()))
                      .setPreviousVersion(previous.getRampingVersion())
                      .setPreviousPercentage(previous.getRampingVersionPercentage());
              Fields.copyIfSet(
                  previous.getRampingDeploymentVersion(), response::setPreviousDeploymentVersion);
              return response.build();
            });
  }

  private CompletableFuture<SetWorkerDeploymentManagerResponse> setManager(
      SetWorkerDeploymentManagerRequest request, CallContext context) {
    var command = DeploymentStore.createCommand(request.getDeploymentName(), "");
    return changeDeployment(request.getNamespace(), command.setSetManager(request), context)
        .thenApply(
            change ->
                SetWorkerDeploymentManagerResponse.newBuilder()
                    .setConflictToken(WorkerDeployments.getConflictToken(change.after()))
                    .setPreviousManagerIdentity(change.before().getInfo().getManagerIdentity())
                    .build());
  }

  private CompletableFuture<UpdateWorkerDeploymentVersionMetadataResponse> updateMetadata(
      UpdateWorkerDeploymentVersionMetadataRequest request, CallContext context) {
    WorkerDeploymentVersion version =
        VersionIds.resolveVersion(request.getDeploymentVersion(), request.getVersion());
    var command = DeploymentStore.createCommand(version.getDeploymentName(), version.getBuildId());
    return changeDeployment(request.getNamespace(), command.setUpdateMetadata(request), context)
        .thenApply(
            change -> {
              int index = WorkerDeployments.getVersionIndex(change.after(), version.getBuildId());
              return UpdateWorkerDeploymentVersionMetadataResponse.newBuilder()
                  .setMetadata(change.after().getVersions(index).getMetadata())
                  .build();
            });
  }

  private CompletableFuture<DeleteWorkerDeploymentVersionResponse> deleteVersion(
      DeleteWorkerDeploymentVersionRequest request, CallContext context) {
    WorkerDeploymentVersion version =
        VersionIds.resolveVersion(request.getDeploymentVersion(), request.getVersion());
    return store
        .readNamespace(request.getNamespace(), context)
        .thenCompose(
            namespace -> {
              WorkerDeploymentRecord deployment =
                  WorkerDeployments.getDeploymentOrDefault(namespace, version.getDeploymentName());
              int index = WorkerDeployments.findVersionIndex(deployment, version.getBuildId());
              return index < 0
                  ? completedFuture(namespace)
                  : lifecycle.deleteVersion(
                      namespace, deployment.getVersions(index), request, context);
            })
        .thenApply(_ -> DeleteWorkerDeploymentVersionResponse.getDefaultInstance());
  }

  private CompletableFuture<DeleteWorkerDeploymentResponse> deleteDeployment(
      DeleteWorkerDeploymentRequest request, CallContext context) {
    var command = DeploymentStore.createCommand(request.getDeploymentName(), "");
    return changeDeployment(request.getNamespace(), command.setDeleteDeployment(request), context)
        .thenApply(_ -> DeleteWorkerDeploymentResponse.getDefaultInstance());
  }

  /** Older clients send {@code legacyVersion} instead of {@code buildId}. */
  private static WorkerDeploymentCommand.Builder createRoutingCommand(
      String deploymentName, String buildId, String legacyVersion) {
    if (!buildId.isEmpty()) {
      return DeploymentStore.createCommand(deploymentName, buildId);
    }
    WorkerDeploymentVersion version = VersionIds.parseLegacyVersion(legacyVersion);
    if (!version.getBuildId().isEmpty() && !version.getDeploymentName().equals(deploymentName)) {
      throw Errors.createInvalidArgument(
          "Version '%s' does not belong to worker deployment '%s'.", legacyVersion, deploymentName);
    }
    return DeploymentStore.createCommand(deploymentName, version.getBuildId());
  }

  private CompletableFuture<DeploymentChange> changeDeployment(
      String namespace, WorkerDeploymentCommand.Builder command, CallContext context) {
    String name = command.getDeploymentName();
    CompletableFuture<NamespaceRecord> read = store.readNamespace(namespace, context);
    CompletableFuture<NamespaceRecord> write =
        read.thenCompose(before -> store.executeCommand(before, command, context::getReplyTime));
    return read.thenCombine(
        write,
        (before, after) ->
            new DeploymentChange(
                WorkerDeployments.getDeploymentOrDefault(before, name),
                WorkerDeployments.getDeploymentOrDefault(after, name)));
  }

  /** Without a conflict token, another change can have come between the two states. */
  private record DeploymentChange(WorkerDeploymentRecord before, WorkerDeploymentRecord after) {}
}
