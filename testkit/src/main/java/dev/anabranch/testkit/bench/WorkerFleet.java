package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.SiteClient;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.MetadataUtils;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Many protocol workers, each with its own connection, sticky queue and polls. The connections are
 * plain gRPC channels, because each SDK connection has threads of its own.
 */
final class WorkerFleet implements BenchWorker {
  /** The SDK's deadline for a long poll. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(70);

  private static final int POLLER_COUNT = 2;

  private final List<ManagedChannel> channels = new ArrayList<>();
  private final List<ProtocolWorker> workers = new ArrayList<>();

  /** Spreads {@code workerCount} workers over {@code addresses}. {@code client} reads histories. */
  WorkerFleet(
      List<String> addresses,
      int workerCount,
      SiteClient client,
      StepLedger ledger,
      ClientInterceptor callObserver,
      Settings settings) {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("client-name", Metadata.ASCII_STRING_MARSHALLER), "temporal-java");
    Settings workerSettings =
        new Settings(
            settings.taskQueue(), POLLER_COUNT, settings.cacheSize(), settings.forcesCacheMisses());
    for (int index = 0; index < workerCount; index++) {
      ManagedChannel channel =
          Grpc.newChannelBuilder(
                  addresses.get(index % addresses.size()), InsecureChannelCredentials.create())
              .directExecutor()
              .intercept(
                  MetadataUtils.newAttachHeadersInterceptor(headers),
                  new SdkCallOptions(),
                  callObserver)
              .build();
      channels.add(channel);
      var service = WorkflowServiceGrpc.newBlockingStub(channel);
      workers.add(new ProtocolWorker(index, client, service, service, ledger, workerSettings));
    }
  }

  @Override
  public void close() {
    workers.forEach(ProtocolWorker::close);
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** Gives each call a deadline and compresses it, as the Java SDK does. */
  private static final class SdkCallOptions implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return next.newCall(method, options.withDeadlineAfter(CALL_TIMEOUT).withCompression("gzip"));
    }
  }
}
