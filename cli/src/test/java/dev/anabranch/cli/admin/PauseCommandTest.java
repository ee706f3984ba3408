package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cli.CommandResult;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseCommandTest {
  private static final String FILTER = "WorkflowId = 'a order by b'";

  @ParameterizedTest
  @ValueSource(strings = {"", ";", " order by CloseTime", " ORDER BY `StartTime` DESC ; "})
  void listsTheOldestRunFirstSoThatSuccessorsFollow(String suffix) {
    assertThat(PauseCommand.orderByStartTime(FILTER + suffix))
        .isEqualToNormalizingWhitespace(FILTER + " ORDER BY StartTime ASC");
  }

  /** Each page has one run. The workflow "old" continues as new, and so does "new". */
  @Test
  void pausesSuccessorsButNoWorkflowThatStartsMeanwhile() throws IOException {
    List<WorkflowExecutionInfo> runs =
        List.of(
            createRun("old", 1, 1),
            createRun("new", 2, 2),
            createRun("old", 3, 1),
            createRun("new", 4, 2));
    List<String> pausedRunIds = new CopyOnWriteArrayList<>();
    var service =
        new WorkflowServiceGrpc.WorkflowServiceImplBase() {
          @Override
          public void listWorkflowExecutions(
              ListWorkflowExecutionsRequest request,
              StreamObserver<ListWorkflowExecutionsResponse> observer) {
            int index = request.getNextPageToken().size();
            int nextIndex = (index + 1) % runs.size();
            sendResponse(
                observer,
                ListWorkflowExecutionsResponse.newBuilder()
                    .addExecutions(runs.get(index))
                    .setNextPageToken(ByteString.copyFrom(new byte[nextIndex]))
                    .build());
          }

          @Override
          public void describeWorkflowExecution(
              DescribeWorkflowExecutionRequest request,
              StreamObserver<DescribeWorkflowExecutionResponse> observer) {
            int index = Integer.parseInt(request.getExecution().getRunId()) - 1;
            sendResponse(
                observer,
                DescribeWorkflowExecutionResponse.newBuilder()
                    .setWorkflowExecutionInfo(runs.get(index))
                    .build());
          }

          @Override
          public void pauseWorkflowExecution(
              PauseWorkflowExecutionRequest request,
              StreamObserver<PauseWorkflowExecutionResponse> observer) {
            pausedRunIds.add(request.getRunId());
            sendResponse(observer, PauseWorkflowExecutionResponse.getDefaultInstance());
          }
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(service)
            .build()
            .start();
    try {
      CommandResult.runCommand(
              "workflow", "pause", "--query", FILTER, "--address=127.0.0.1:" + server.getPort())
          .requireOutput();
    } finally {
      server.shutdownNow();
    }

    assertThat(pausedRunIds).containsExactly("1", "3");
  }

  /** A run's ID is its start time. */
  private static WorkflowExecutionInfo createRun(
      String workflowId, int startSeconds, int firstStartSeconds) {
    var run =
        WorkflowExecutionInfo.newBuilder()
            .setStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING)
            .setStartTime(Timestamps.fromSeconds(startSeconds))
            .setFirstRunId(String.valueOf(firstStartSeconds));
    run.getExecutionBuilder().setWorkflowId(workflowId).setRunId(String.valueOf(startSeconds));
    return run.build();
  }

  private static <R> void sendResponse(StreamObserver<R> observer, R response) {
    observer.onNext(response);
    observer.onCompleted();
  }
}
