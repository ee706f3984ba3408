package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.HealthProbe;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.WorkerFactory;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applications that know one address, and use default options, run through the loss of a site. */
@Tag("external")
final class ActiveAddressIT {
  @TempDir private Path directory;

  @WorkflowInterface
  public interface Counter {
    @WorkflowMethod
    int sumSignals(int signalCount);

    @SignalMethod
    void addValue(int value);
  }

  public static final class CounterWorkflow implements Counter {
    private final List<Integer> values = new ArrayList<>();

    @Override
    public int sumSignals(int signalCount) {
      Workflow.await(() -> values.size() >= signalCount);
      return values.stream().mapToInt(Integer::intValue).sum();
    }

    @Override
    public void addValue(int value) {
      values.add(value);
    }
  }

  @Test
  void applicationsFollowAnAutomaticFailover() throws Exception {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, 1)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    try (LocalCluster cluster =
            LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
        Closer closer = Closer.create()) {
      List<Counter> counters =
          List.of(
              startApplication(cluster.getStatus().activeAddress(), closer),
              startApplication(startHaproxy(cluster.getStatus(), closer), closer));
      counters.forEach(counter -> counter.addValue(1));
      assertThat(checkActive(cluster.getAddress("east"))).isEqualTo(ServingStatus.SERVING);
      assertThat(checkActive(cluster.getAddress("west"))).isEqualTo(ServingStatus.NOT_SERVING);
      try (SiteClient east = new SiteClient(cluster.getAddress("east"), "default")) {
        Polling.waitUntil(
            "replication",
            Duration.ofMinutes(1),
            () ->
                east.describeNamespace().getLagsList().stream()
                    .allMatch(lag -> lag.getEntryCount() == 0));
      }

      cluster.kill("east");
      counters.parallelStream().forEach(counter -> counter.addValue(2));

      for (Counter counter : counters) {
        assertThat(WorkflowStub.fromTyped(counter).getResult(2, TimeUnit.MINUTES, Integer.class))
            .isEqualTo(3);
      }
      assertThat(
              List.of(
                  checkActive(cluster.getAddress("central")),
                  checkActive(cluster.getAddress("west"))))
          .containsExactlyInAnyOrder(ServingStatus.SERVING, ServingStatus.NOT_SERVING);
    }
  }

  private String startHaproxy(ClusterStatus status, Closer closer) throws IOException {
    String address = Ports.formatAddress(Ports.findFreeRange(1));
    String config =
        Files.readString(Path.of("../deploy/haproxy/haproxy.cfg"))
            .replace("127.0.0.1:7233", address);
    for (ClusterStatus.Site site : status.sites()) {
      ClusterStatus.Node node = site.nodes().getFirst();
      config =
          config.replace(
              node.name() + ".example.com:7233 port 7235",
              node.address() + " port " + node.httpAddress().replace("127.0.0.1:", ""));
    }
    Path configFile =
        Files.writeString(
            directory.resolve("haproxy.cfg"), config.replaceAll(".*example.com.*", ""));
    closer.register(
        new ProcessBuilder("haproxy", "-q", "-n", "1000", "-f", configFile.toString()).start()
            ::destroy);
    // HAProxy takes every server for healthy until its first check.
    Polling.sleepFor(Duration.ofSeconds(2));
    return address;
  }

  private static Counter startApplication(String address, Closer closer) throws IOException {
    try (HealthProbe probe = new HealthProbe(address)) {
      Polling.waitUntil(address, Duration.ofMinutes(1), probe::isServing);
    }
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder().setTarget(address).build());
    closer.register(service::shutdownNow);
    WorkflowClient client = WorkflowClient.newInstance(service);
    WorkerFactory factory = WorkerFactory.newInstance(client);
    factory.newWorker(address).registerWorkflowImplementationTypes(CounterWorkflow.class);
    factory.start();
    closer.register(factory::shutdownNow);
    Counter counter =
        client.newWorkflowStub(
            Counter.class, WorkflowOptions.newBuilder().setTaskQueue(address).build());
    WorkflowClient.start(counter::sumSignals, 2);
    return counter;
  }

  private static ServingStatus checkActive(String address) {
    ManagedChannel channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    try {
      return HealthGrpc.newBlockingStub(channel)
          .check(HealthCheckRequest.newBuilder().setService("active/default").build())
          .getStatus();
    } finally {
      channel.shutdownNow();
    }
  }
}
