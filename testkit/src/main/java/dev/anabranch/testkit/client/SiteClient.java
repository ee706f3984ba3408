package dev.anabranch.testkit.client;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.BackupServiceGrpc.BackupServiceBlockingStub;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.protocol.node.NodeServiceGrpc.NodeServiceBlockingStub;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceFutureStub;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One Temporal SDK connection to a namespace at a site, which also carries AdminService calls. */
public final class SiteClient implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final String namespace;
  private final WorkflowServiceStubs service;
  private final WorkflowClient workflowClient;

  public SiteClient(String address, String namespace, ClientInterceptor... interceptors) {
    this.namespace = namespace;
    service =
        WorkflowServiceStubs.newServiceStubs(
            ShipmentMain.createConnectionOptions(address)
                .setGrpcClientInterceptors(List.of(interceptors))
                // Reconnects promptly to a node or site that has returned.
                .setConnectionBackoffResetFrequency(Duration.ofSeconds(1))
                .build());
    workflowClient =
        WorkflowClient.newInstance(
            service, WorkflowClientOptions.newBuilder().setNamespace(namespace).build());
  }

  public String getNamespace() {
    return namespace;
  }

  /** Returns whether the last attempt to connect has failed. */
  public boolean isDisconnected() {
    return service.getRawChannel().getState(true) == ConnectivityState.TRANSIENT_FAILURE;
  }

  public WorkflowClient getWorkflowClient() {
    return workflowClient;
  }

  /** Returns a stub that has the SDK's headers and deadlines, but does not retry. */
  public WorkflowServiceBlockingStub getWorkflowService() {
    return service.blockingStub();
  }

  /** Returns a stub without the SDK's headers and compression, for bulk requests. */
  public WorkflowServiceBlockingStub getUncompressedService() {
    return WorkflowServiceGrpc.newBlockingStub(service.getRawChannel())
        .withDeadlineAfter(CALL_TIMEOUT);
  }

  /** Like {@link #getUncompressedService}, for many concurrent calls from one thread. */
  public WorkflowServiceFutureStub getFutureService() {
    return WorkflowServiceGrpc.newFutureStub(service.getRawChannel())
        .withExecutor(MoreExecutors.directExecutor())
        .withDeadlineAfter(CALL_TIMEOUT);
  }

  public AdminServiceBlockingStub getAdminService() {
    return AdminServiceGrpc.newBlockingStub(service.getRawChannel())
        .withDeadlineAfter(CALL_TIMEOUT);
  }

  public BackupServiceBlockingStub getBackupService() {
    return BackupServiceGrpc.newBlockingStub(service.getRawChannel())
        .withDeadlineAfter(CALL_TIMEOUT);
  }

  public NodeServiceBlockingStub getNodeService() {
    return NodeServiceGrpc.newBlockingStub(service.getRawChannel()).withDeadlineAfter(CALL_TIMEOUT);
  }

  public DescribeNamespaceResponse describeNamespace() {
    return getAdminService()
        .describeNamespace(DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build());
  }

  /** Reads all pages of a run's history. An empty {@code runId} selects the current run. */
  public List<HistoryEvent> readHistory(String workflowId, String runId) {
    GetWorkflowExecutionHistoryRequest.Builder request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId));
    List<HistoryEvent> events = new ArrayList<>();
    ByteString pageToken = ByteString.EMPTY;
    do {
      GetWorkflowExecutionHistoryResponse page =
          getWorkflowService()
              .getWorkflowExecutionHistory(request.setNextPageToken(pageToken).build());
      events.addAll(page.getHistory().getEventsList());
      pageToken = page.getNextPageToken();
    } while (!pageToken.isEmpty());
    return events;
  }

  @Override
  public void close() {
    service.shutdownNow();
  }
}
