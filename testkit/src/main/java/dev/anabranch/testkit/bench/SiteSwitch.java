package dev.anabranch.testkit.bench;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends calls to one selected site, as a load balancer that follows the active site does. */
final class SiteSwitch implements AutoCloseable {
  private final ListMultimap<String, ManagedChannel> channelsBySite = ArrayListMultimap.create();
  private volatile CompletableFuture<String> selectedSite = new CompletableFuture<>();
  private volatile boolean toleratesStrandedStarts;

  /** Routing is suspended at first. */
  SiteSwitch(Map<String, List<String>> addressesBySite) {
    addressesBySite.forEach(
        (site, addresses) -> {
          for (String address : addresses) {
            channelsBySite.put(
                site, Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build());
          }
        });
  }

  /** From now on, a signal to an unknown workflow fails. */
  void requireAllWorkflows() {
    toleratesStrandedStarts = false;
  }

  void suspendRouting() {
    toleratesStrandedStarts = true;
    selectedSite = new CompletableFuture<>();
  }

  /** Routing must be suspended. */
  void routeTo(String site) {
    selectedSite.complete(site);
  }

  /** The interceptor blocks its caller while routing is suspended. */
  ClientInterceptor createInterceptor(int nodeIndex) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        List<ManagedChannel> channels = channelsBySite.get(selectedSite.join());
        ClientCall<Q, R> call = channels.get(nodeIndex % channels.size()).newCall(method, options);
        return toleratesStrandedStarts
                && method.equals(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod())
            ? new SignalCall<>(call)
            : call;
      }
    };
  }

  @Override
  public void close() {
    selectedSite.cancel(false);
    selectedSite = CompletableFuture.failedFuture(new IllegalStateException("the load is closed"));
    channelsBySite.values().forEach(ManagedChannel::shutdownNow);
  }

  /** Reports a workflow whose start is stranded as a refusal, so that it is signalled later. */
  static final class SignalCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    SignalCall(ClientCall<Q, R> call) {
      super(call);
    }

    /** Release 0.3.0 answers {@code NOT_FOUND}. */
    private static boolean isStranded(Status status) {
      return status.getCode() == Status.Code.NOT_FOUND
          || (status.getCode() == Status.Code.UNAVAILABLE
              && Strings.nullToEmpty(status.getDescription())
                  .contains("its start can still arrive"));
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onClose(Status status, Metadata trailers) {
              super.onClose(isStranded(status) ? Status.RESOURCE_EXHAUSTED : status, trailers);
            }
          },
          headers);
    }
  }
}
