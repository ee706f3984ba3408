package dev.anabranch.testkit.bench;

import static dev.anabranch.testkit.bench.ActiveSiteRouter.needsStartedWorkflow;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActiveSiteRouterTest {
  @Test
  void signalIsRecognizedAfterAnInterceptorHasCopiedItsDescriptor() {
    assertThat(needsStartedWorkflow(getSignalWorkflowExecutionMethod().toBuilder().build()))
        .isTrue();
    assertThat(needsStartedWorkflow(getStartWorkflowExecutionMethod())).isFalse();
  }
}
