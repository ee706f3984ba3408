package dev.anabranch.server.api.versioning;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.WorkerDeploymentCommand;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceDirectory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads and changes worker deployments at the global metadata leader. Thread-safe. */
record DeploymentStore(NamespaceDirectory directory, DirectoryClient client) {
  /** Commands share a connection with lease renewals. */
  private static final int MAX_COMMAND_BYTES = 32 << 10;

  static WorkerDeploymentCommand.Builder createCommand(String deploymentName, String buildId) {
    VersionIds.checkDeploymentName(deploymentName);
    return WorkerDeploymentCommand.newBuilder()
        .setDeploymentName(deploymentName)
        .setBuildId(buildId);
  }

  /** Returns the namespace with every change that committed before the call. */
  CompletableFuture<NamespaceRecord> readNamespace(String name, CallContext context) {
    return sendCommand(
        directory.getByName(name), DirectoryCommand.newBuilder(), context::getReplyTime);
  }

  /** Returns the namespace after {@code command}. */
  CompletableFuture<NamespaceRecord> executeCommand(
      NamespaceRecord namespace,
      WorkerDeploymentCommand.Builder command,
      Supplier<Duration> remainingTime) {
    WorkerDeploymentCommand builtCommand = command.setNamespaceId(namespace.getId()).build();
    if (builtCommand.getSerializedSize() > MAX_COMMAND_BYTES) {
      throw Errors.createInvalidArgument(
          "The request has %d bytes, limit %d.",
          builtCommand.getSerializedSize(), MAX_COMMAND_BYTES);
    }
    return sendCommand(
        namespace,
        DirectoryCommand.newBuilder().setChangeWorkerDeployment(builtCommand),
        remainingTime);
  }

  private CompletableFuture<NamespaceRecord> sendCommand(
      NamespaceRecord namespace,
      DirectoryCommand.Builder command,
      Supplier<Duration> remainingTime) {
    return client
        .executeClientCommand(namespace.getId(), command, remainingTime)
        .thenApply(
            snapshot -> {
              NamespaceRecord latest = snapshot.findById(namespace.getId());
              if (latest == null || latest.getDeleted()) {
                throw NamespaceDirectory.createNotFoundError(namespace.getName());
              }
              return latest;
            });
  }
}
