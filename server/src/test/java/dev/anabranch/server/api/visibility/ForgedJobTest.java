package dev.anabranch.server.api.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobRuns;
import dev.anabranch.server.api.job.JobType;
import io.temporal.api.common.v1.SearchAttributes;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs that release 0.1.0 let a client store under the ID of a batch or a schedule. */
@ParameterizedClass
@EnumSource(JobType.class)
final class ForgedJobTest {
  private static final Job JOB =
      new Job(
          JobDefinition.newBuilder().setCreationRequestId("creation").build(),
          JobProgress.getDefaultInstance());

  private final JobType type;
  private final RunState.Builder run;

  ForgedJobTest(JobType type) {
    this.type = type;
    this.run = createServerRun(type).toBuilder();
  }

  @Test
  void runOfTheServerIsAJob() {
    assertThat(Job.findInRun(run.build())).isEqualTo(JOB);
    assertThat(isListed()).isTrue();
  }

  @Test
  void runOfAnotherTypeIsNoJob() {
    run.getStartBuilder().getWorkflowTypeBuilder().setName("Shipment");

    assertThat(isListed()).isFalse();
    assertThat(Job.findInRun(run.build())).isNull();
  }

  @Test
  void runWithoutTheStartDelayIsNoJob() {
    run.getStartBuilder().clearFirstWorkflowTaskBackoff();

    assertThat(isListed()).isFalse();
    assertThat(Job.findInRun(run.build())).isNull();
  }

  @Test
  void runWithTheIdentityOfAClientIsNoJob() {
    run.getStartBuilder().setIdentity("client");

    assertThat(Job.findInRun(run.build())).isNull();
  }

  @Test
  void runThatAWorkerHasChangedIsNoJob() {
    run.setPreviousStartedEventId(4);

    assertThat(Job.findInRun(run.build())).isNull();
  }

  private boolean isListed() {
    VisibilityQuery query =
        QueryParser.parseQuery(
            NamespaceRecord.getDefaultInstance(), type.createQuery("ExecutionStatus = 'Running'"));
    return Filters.matchesRun(
        query.filter(), RunDescriptions.buildExecutionInfo(type.getWorkflowId("1"), run.build()));
  }

  private static RunState createServerRun(JobType type) {
    var context =
        new DecisionContext(
            "id",
            "default",
            type.getWorkflowId("1"),
            TransitionIds.createId(1, 1),
            FormatVersions.CURRENT,
            /* nowMillis= */ 1_800_000_000_000L,
            new SplittableRandom(1),
            WorkflowLimits.DEFAULTS,
            NamespaceSettings.getDefaultInstance(),
            UnaryOperator.identity());
    Decision decision = new Decision(WorkflowState.getDefaultInstance(), context);
    JobRuns.saveJob(decision, type, JOB, SearchAttributes.getDefaultInstance());
    return decision.getRun();
  }
}
