package dev.anabranch.testkit.bench;

import static dev.anabranch.testkit.bench.ActiveSiteRouter.needsStartedWorkflow;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ActiveSiteRouterTest {
  @Test
  void signalIsRecognizedAfterAnInterceptorHasCopiedItsDescriptor() {
    assertThat(needsStartedWorkflow(getSignalWorkflowExecutionMethod().toBuilder().build()))
        .isTrue();
    assertThat(needsStartedWorkflow(getStartWorkflowExecutionMethod())).isFalse();
  }

  @Test
  void closedConnectionIsRetryable() {
    assertThat(getReportedCode(Status.UNKNOWN.withCause(new ClosedChannelException())))
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void unknownErrorOfAServerIsNotRetryable() {
    assertThat(getReportedCode(Status.UNKNOWN)).isEqualTo(Status.Code.UNKNOWN);
  }

  private static Status.Code getReportedCode(Status failure) {
    CompletableFuture<Status.Code> reportedCode = new CompletableFuture<>();
    ActiveSiteRouter.createBackoffInterceptor()
        .interceptCall(
            getSignalWorkflowExecutionMethod(), CallOptions.DEFAULT, createFailingChannel(failure))
        .start(
            new ClientCall.Listener<>() {
              @Override
              public void onClose(Status status, Metadata trailers) {
                reportedCode.complete(status.getCode());
              }
            },
            new Metadata());
    return reportedCode.join();
  }

  private static Channel createFailingChannel(Status failure) {
    return new Channel() {
      @Override
      public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new ForwardingClientCall<>() {
          @Override
          protected ClientCall<Q, R> delegate() {
            throw new UnsupportedOperationException("the call fails when it starts");
          }

          @Override
          public void start(Listener<R> listener, Metadata headers) {
            listener.onClose(failure, new Metadata());
          }
        };
      }

      @Override
      public String authority() {
        return "test";
      }
    };
  }
}
