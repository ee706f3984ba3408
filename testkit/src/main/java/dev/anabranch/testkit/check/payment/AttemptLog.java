package dev.anabranch.testkit.check.payment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines in which a worker logs each activity attempt and each acknowledgement of a result. */
final class AttemptLog implements ClientInterceptor {
  private static final String ATTEMPT_PREFIX = "attempt ";
  private static final String ACKNOWLEDGEMENT_PREFIX = "acknowledged ";

  record Attempt(
      long timeMillis, String paymentId, String workflowId, String runId, String activityId) {}

  record Acknowledgement(long timeMillis, String paymentId, String receipt) {}

  static void printAttempt(String paymentId, ActivityInfo activity) {
    printLine(
        ATTEMPT_PREFIX,
        paymentId,
        requireNonNull(activity.getWorkflowId()),
        requireNonNull(activity.getWorkflowRunId()),
        activity.getActivityId());
  }

  static List<Attempt> parseAttempts(List<String> lines) {
    return parseLines(lines, ATTEMPT_PREFIX)
        .map(
            fields ->
                new Attempt(
                    Long.parseLong(fields.get(1)),
                    fields.get(2),
                    fields.get(3),
                    fields.get(4),
                    fields.get(5)))
        .toList();
  }

  static List<Acknowledgement> parseAcknowledgements(List<String> lines) {
    return parseLines(lines, ACKNOWLEDGEMENT_PREFIX)
        .map(
            fields ->
                new Acknowledgement(
                    Long.parseLong(fields.get(1)),
                    fields.get(2),
                    fields.get(2) + " " + fields.get(3)))
        .toList();
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new LoggedCall<>(next.newCall(method, options));
  }

  private static void printLine(String prefix, String... fields) {
    System.out.println(prefix + System.currentTimeMillis() + " " + String.join(" ", fields));
  }

  private static Stream<List<String>> parseLines(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(Splitter.on(' ')::splitToList);
  }

  private static final class LoggedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private volatile @Nullable Q request;

    LoggedCall(ClientCall<Q, R> delegate) {
      super(delegate);
    }

    @Override
    public void sendMessage(Q message) {
      request = message;
      super.sendMessage(message);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onMessage(R response) {
              if (request instanceof RespondActivityTaskCompletedRequest completion) {
                printLine(ACKNOWLEDGEMENT_PREFIX, SdkPayloads.decodeText(completion.getResult()));
              }
              super.onMessage(response);
            }
          },
          headers);
    }
  }
}
