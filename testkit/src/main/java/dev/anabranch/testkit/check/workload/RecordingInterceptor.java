package dev.anabranch.testkit.check.workload;

import dev.anabranch.testkit.check.record.Call;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import org.jspecify.annotations.Nullable;

/** Passes each call of one connection, below the SDK's retries, to a {@link Recorder}. */
record RecordingInterceptor(Recorder recorder, String site, boolean isWorker)
    implements ClientInterceptor {
  /** Keeps a site from relaying a write, so that its own role is what the call tests. */
  private static final Metadata.Key<String> REDIRECTION_HEADER =
      Metadata.Key.of("xdc-redirection", Metadata.ASCII_STRING_MARSHALLER);

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new RecordedCall<>(next.newCall(method, options));
  }

  private final class RecordedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private final long startMillis = System.currentTimeMillis();
    private volatile @Nullable Q request;

    RecordedCall(ClientCall<Q, R> delegate) {
      super(delegate);
    }

    @Override
    public void sendMessage(Q message) {
      request = message;
      super.sendMessage(message);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      if (!isWorker) {
        headers.put(REDIRECTION_HEADER, "false");
      }
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onMessage(R response) {
              Q sent = request;
              if (sent != null) {
                recorder.recordCall(createCall(), isWorker, sent, response);
              }
              super.onMessage(response);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              if (status.getCode() == Status.Code.NOT_FOUND
                  && request instanceof GetWorkflowExecutionHistoryRequest read) {
                recorder.recordMissingRun(createCall(), read.getExecution());
              } else if (!status.isOk()
                  && request instanceof RespondActivityTaskCompletedRequest completion) {
                recorder.recordFailedCompletion(createCall(), completion);
              }
              super.onClose(status, trailers);
            }
          },
          headers);
    }

    private Call createCall() {
      return new Call(site, startMillis, Math.max(startMillis, System.currentTimeMillis()));
    }
  }
}
