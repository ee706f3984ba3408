package dev.anabranch.server.api.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.frontend.FindWorkersRequest;
import dev.anabranch.protocol.frontend.FindWorkersResponse;
import dev.anabranch.protocol.frontend.StoreHeartbeatRequest;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.worker.v1.WorkerHeartbeat;
import io.temporal.api.worker.v1.WorkerInfo;
import io.temporal.api.worker.v1.WorkerListInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkerRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkerResponse;
import io.temporal.api.workflowservice.v1.ListWorkersRequest;
import io.temporal.api.workflowservice.v1.ListWorkersResponse;
import io.temporal.api.workflowservice.v1.RecordWorkerHeartbeatResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Serves the calls that record and list workers. A heartbeat goes to the live node that its
 * instance key hashes to, and a read merges the answers of all live nodes. Thread-safe.
 */
final class WorkerRegistry {
  private static final PeerMethod<StoreHeartbeatRequest, Empty> STORE_HEARTBEAT =
      new PeerMethod<>(
          "workers.store", TrafficClass.DATA, StoreHeartbeatRequest.parser(), Empty.parser());
  private static final PeerMethod<FindWorkersRequest, FindWorkersResponse> FIND_WORKERS =
      new PeerMethod<>(
          "workers.find",
          TrafficClass.DATA,
          FindWorkersRequest.parser(),
          FindWorkersResponse.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PAGE_SIZE = 200;
  private static final int MAX_HEARTBEAT_BYTES = 16 << 10;

  private final Topology topology;
  private final Transport transport;
  private final NamespaceDirectory directory;

  WorkerRegistry(
      NodeRuntime runtime, Topology topology, Transport transport, NamespaceDirectory directory) {
    this.topology = topology;
    this.transport = transport;
    this.directory = directory;
    HeartbeatStore store = new HeartbeatStore(runtime.getClock());
    transport.register(
        STORE_HEARTBEAT,
        (source, request) -> {
          store.storeHeartbeat(request);
          return completedFuture(Empty.getDefaultInstance());
        });
    transport.register(
        FIND_WORKERS,
        (source, request) ->
            CompletableFuture.supplyAsync(
                () -> store.findWorkers(request), runtime.getScanExecutor()));
  }

  void registerHandlers(ApiDispatcher dispatcher) {
    dispatcher.register(
        WorkflowServiceGrpc.getRecordWorkerHeartbeatMethod(),
        (request, context) ->
            recordHeartbeats(request.getNamespace(), request.getWorkerHeartbeatList())
                .thenApply(stored -> RecordWorkerHeartbeatResponse.getDefaultInstance()));
    dispatcher.register(
        WorkflowServiceGrpc.getListWorkersMethod(), (request, context) -> listWorkers(request));
    dispatcher.register(
        WorkflowServiceGrpc.getDescribeWorkerMethod(),
        (request, context) -> describeWorker(request));
  }

  /** Succeeds even if a node is unreachable: the worker's next heartbeat replaces the lost one. */
  CompletableFuture<Void> recordHeartbeats(String namespace, List<WorkerHeartbeat> heartbeats) {
    String namespaceId = directory.getByName(namespace).getId();
    heartbeats.forEach(WorkerRegistry::checkHeartbeat);
    return CompletableFuture.allOf(
        heartbeats.stream()
            .map(heartbeat -> storeHeartbeat(namespaceId, heartbeat))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void checkHeartbeat(WorkerHeartbeat heartbeat) {
    WorkflowLimits.DEFAULTS.checkRequiredId("WorkerInstanceKey", heartbeat.getWorkerInstanceKey());
    if (heartbeat.getSerializedSize() > MAX_HEARTBEAT_BYTES) {
      throw Errors.createInvalidArgument(
          "Worker heartbeat exceeds size limit: %d bytes, limit %d.",
          heartbeat.getSerializedSize(), MAX_HEARTBEAT_BYTES);
    }
  }

  private CompletableFuture<Empty> storeHeartbeat(String namespaceId, WorkerHeartbeat heartbeat) {
    List<NodeId> nodes = topology.getLiveNodes();
    NodeId owner =
        nodes.isEmpty()
            ? topology.getLocalNode()
            : nodes.get(
                Hashing.consistentHash(heartbeat.getWorkerInstanceKey().hashCode(), nodes.size()));
    var request =
        StoreHeartbeatRequest.newBuilder().setNamespaceId(namespaceId).setHeartbeat(heartbeat);
    return transport
        .call(owner, STORE_HEARTBEAT, request.build(), CALL_TIMEOUT)
        .exceptionally(failure -> Empty.getDefaultInstance());
  }

  private CompletableFuture<ListWorkersResponse> listWorkers(ListWorkersRequest request) {
    int pageSize =
        request.getPageSize() > 0 ? Math.min(request.getPageSize(), MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    String firstKey = request.getNextPageToken().toStringUtf8();
    return findWorkers(request.getNamespace(), request.getQuery(), firstKey, pageSize + 1)
        .thenApply(heartbeats -> buildPage(heartbeats, pageSize));
  }

  private CompletableFuture<DescribeWorkerResponse> describeWorker(DescribeWorkerRequest request) {
    String instanceKey = request.getWorkerInstanceKey();
    return findWorkers(request.getNamespace(), "", instanceKey, 1)
        .thenApply(
            heartbeats -> {
              WorkerHeartbeat heartbeat = heartbeats.get(instanceKey);
              if (heartbeat == null) {
                throw Errors.createNotFound("Worker " + instanceKey + " not found");
              }
              return DescribeWorkerResponse.newBuilder()
                  .setWorkerInfo(WorkerInfo.newBuilder().setWorkerHeartbeat(heartbeat))
                  .build();
            });
  }

  /** Returns at least the first {@code maxCount} matching workers, by instance key. */
  private CompletableFuture<NavigableMap<String, WorkerHeartbeat>> findWorkers(
      String namespace, String query, String firstKey, int maxCount) {
    WorkflowLimits.DEFAULTS.checkIdLength("WorkerInstanceKey", firstKey);
    WorkerFilter.parseQuery(query);
    FindWorkersRequest request =
        FindWorkersRequest.newBuilder()
            .setNamespaceId(
                directory.getStoredNamespace(namespace, topology.getLocalNode().site()).getId())
            .setQuery(query)
            .setFirstInstanceKey(firstKey)
            .setMaxCount(maxCount)
            .build();
    CompletableFuture<NavigableMap<String, WorkerHeartbeat>> merged =
        completedFuture(new TreeMap<>());
    for (NodeId node : topology.getLiveNodes()) {
      merged =
          merged.thenCombine(
              transport.call(node, FIND_WORKERS, request, CALL_TIMEOUT),
              WorkerRegistry::mergeHeartbeats);
    }
    return merged;
  }

  /** After a change of the live nodes, a worker's earlier node still has an older heartbeat. */
  private static NavigableMap<String, WorkerHeartbeat> mergeHeartbeats(
      NavigableMap<String, WorkerHeartbeat> heartbeats, FindWorkersResponse response) {
    Comparator<WorkerHeartbeat> timeOrder =
        Comparator.comparingLong(heartbeat -> heartbeat.getHeartbeatTime().getSeconds());
    for (WorkerHeartbeat heartbeat : response.getHeartbeatsList()) {
      heartbeats.merge(
          heartbeat.getWorkerInstanceKey(), heartbeat, BinaryOperator.maxBy(timeOrder));
    }
    return heartbeats;
  }

  private static ListWorkersResponse buildPage(
      Map<String, WorkerHeartbeat> heartbeats, int pageSize) {
    ListWorkersResponse.Builder page = ListWorkersResponse.newBuilder();
    for (WorkerHeartbeat heartbeat : heartbeats.values()) {
      if (page.getWorkersCount() == pageSize) {
        return page.setNextPageToken(heartbeat.getWorkerInstanceKeyBytes()).build();
      }
      page.addWorkersInfo(WorkerInfo.newBuilder().setWorkerHeartbeat(heartbeat))
          .addWorkers(
              WorkerListInfo.newBuilder()
                  .setWorkerInstanceKey(heartbeat.getWorkerInstanceKey())
                  .setWorkerIdentity(heartbeat.getWorkerIdentity())
                  .setTaskQueue(heartbeat.getTaskQueue())
                  .setSdkName(heartbeat.getSdkName())
                  .setSdkVersion(heartbeat.getSdkVersion())
                  .setStatusValue(heartbeat.getStatusValue())
                  .setStartTime(heartbeat.getStartTime())
                  .setHostName(heartbeat.getHostInfo().getHostName())
                  .setProcessId(heartbeat.getHostInfo().getProcessId()));
    }
    return page.build();
  }
}
