package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cli.CommandResult;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.ListNamespacesResponse;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** Runs {@code upgrade check} against a server with fixed responses. */
class UpgradeCommandTest {
  private final DescribeNamespaceResponse.Builder status = DescribeNamespaceResponse.newBuilder();
  private final ListRollbacksResponse.Builder rollbacks = ListRollbacksResponse.newBuilder();
  private boolean isOffline;

  UpgradeCommandTest() {
    status.setSite("east").setDeploymentFormatVersion(3).getReconciliationBuilder();
    status.getNamespaceBuilder().setName("freight").addSites("east");
    rollbacks.addRollbacksBuilder().setWorkflowId("shipment").addStepsBuilder();
  }

  @Test
  void onlyPendingControlOperationsAreNamed() throws IOException {
    var rollback = rollbacks.getRollbacksBuilder(0);
    rollback.addInputsBuilder().setInputId("cancel/pending");
    rollback.addInputsBuilder().setInputId("signal/pending");
    rollback
        .addInputsBuilder()
        .setInputId("cancel/done")
        .setOutcome(InputOutcome.INPUT_OUTCOME_REINJECTED);

    CommandResult result = runCheck();

    assertThat(result.exitCode()).isOne();
    assertThat(result.output())
        .contains("BLOCKING: namespace freight, workflow shipment", "cancel/pending")
        .doesNotContain("signal/pending", "cancel/done");
  }

  @Test
  void openLagWindowBlocksTheUpgrade() throws IOException {
    rollbacks.addGapsBuilder().setKind(ReportGapKind.REPORT_GAP_KIND_WINDOW_OPEN).setSite("west");

    assertThat(runCheck().output()).contains("BLOCKING", "still awaits what west wrote");
  }

  @Test
  void formatVersion2NeedsAnOfflineUpgrade() throws IOException {
    status.setDeploymentFormatVersion(2);
    assertThat(runCheck().output()).contains("BLOCKING", "to 0.3.0 first");

    isOffline = true;

    assertThat(runCheck().requireOutput()).contains("is ready");
  }

  private CommandResult runCheck() throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(
                ServerServiceDefinition.builder(AdminServiceGrpc.SERVICE_NAME)
                    .addMethod(
                        createMethod(
                            AdminServiceGrpc.getListNamespacesMethod(),
                            ListNamespacesResponse.newBuilder()
                                .addNamespaces(status.getNamespace())
                                .build()))
                    .addMethod(
                        createMethod(AdminServiceGrpc.getDescribeNamespaceMethod(), status.build()))
                    .addMethod(
                        createMethod(AdminServiceGrpc.getListRollbacksMethod(), rollbacks.build()))
                    .build())
            .build()
            .start();
    try {
      return CommandResult.runCommand(
          "upgrade", "check", "--address=127.0.0.1:" + server.getPort(), "--offline=" + isOffline);
    } finally {
      server.shutdownNow();
    }
  }

  private static <Q, R> ServerMethodDefinition<Q, R> createMethod(
      MethodDescriptor<Q, R> method, R response) {
    return ServerMethodDefinition.create(
        method,
        ServerCalls.asyncUnaryCall(
            (_, observer) -> {
              observer.onNext(response);
              observer.onCompleted();
            }));
  }
}
