package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.ContinueAsNewVersioningBehavior.CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_AUTO_UPGRADE;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.testing.Commands;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflow.v1.VersioningOverride;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersioningTest {
  private static final String OLD_VERSION = "shipping:1";
  private static final String NEW_VERSION = "shipping:2";

  private final TestBranch branch = TestBranch.createStarted();

  VersioningTest() {
    var queue =
        QueueRouting.newBuilder()
            .setCurrentVersionId(NEW_VERSION)
            .addVersionIds(OLD_VERSION)
            .addVersionIds(NEW_VERSION)
            .build();
    var routing =
        TaskRouting.newBuilder()
            .putWorkflowQueues("shipments", queue)
            .putActivityQueues("shipments", queue);
    branch.setSettings(NamespaceSettings.newBuilder().setTaskRouting(routing).build());
  }

  @Test
  void unversionedRunHasNoVersioningState() {
    branch.completeTask(Commands.continueAsNew());
    branch.completeTask(Commands.scheduleActivity("book"));

    assertThat(branch.getRun().hasVersioning()).isFalse();
  }

  @Test
  void activityFollowsItsPinnedRunOnlyOnAQueueOfTheVersion() {
    completePinnedTask(
        OLD_VERSION,
        Commands.scheduleActivity("book"),
        Commands.scheduleActivity(
            "bill", activity -> activity.setTaskQueue(Runs.toNormalQueue("billing"))));

    assertThat(branch.getTasks())
        .extracting(this::selectTarget)
        .containsExactly(OLD_VERSION, VersionIds.UNVERSIONED);
  }

  @Test
  void childInheritsThePinnedVersion() {
    completePinnedTask(
        OLD_VERSION, Commands.startChild("leg", ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON));
    TestBranch child = new TestBranch("leg");
    branch.deliverMessagesTo(child);

    assertThat(getDirective(child)).isEqualTo(OLD_VERSION);
  }

  @Test
  void continueAsNewDeclinesOrTakesAReportedUpgrade() {
    completePinnedTask(OLD_VERSION, Commands.continueAsNew());
    assertThat(isUpgradeReported()).isTrue();

    completePinnedTask(OLD_VERSION, Commands.continueAsNew());
    assertThat(getDirective(branch)).isEqualTo(OLD_VERSION);
    assertThat(isUpgradeReported()).isFalse();

    Command.Builder upgrade = Commands.continueAsNew().toBuilder();
    upgrade
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setInitialVersioningBehavior(CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_AUTO_UPGRADE);
    completePinnedTask(OLD_VERSION, upgrade.build());
    assertThat(branch.getTasks()).extracting(this::selectTarget).containsExactly(NEW_VERSION);
  }

  @Test
  void overrideSurvivesAResetAndContinueAsNew() {
    completePinnedTask(NEW_VERSION);
    setOverride(branch, createPinnedOverride(OLD_VERSION));
    branch.reset(4);
    assertThat(getDirective(branch)).isEqualTo(OLD_VERSION);

    branch.completeTask(Commands.continueAsNew());
    assertThat(getDirective(branch)).isEqualTo(OLD_VERSION);
  }

  @Test
  void autoUpgradeOverrideEndsWithItsRun() {
    completePinnedTask(OLD_VERSION);
    setOverride(branch, VersioningOverride.newBuilder().setAutoUpgrade(true).build());
    branch.signal("continue");

    completePinnedTask(NEW_VERSION, Commands.continueAsNew());

    assertThat(branch.getRun().getVersioning().getInfo().hasVersioningOverride()).isFalse();
  }

  @Test
  void oneTimeOverrideEndsWithATaskOfItsVersion() {
    VersioningOverride.Builder override = VersioningOverride.newBuilder();
    override.getOneTimeBuilder().setTargetDeploymentVersion(VersionIds.toVersion(OLD_VERSION));
    setOverride(branch, override.build());
    assertThat(getDirective(branch)).isEqualTo(OLD_VERSION);

    completePinnedTask(OLD_VERSION);
    assertThat(branch.getRun().getVersioning().getInfo().hasVersioningOverride()).isFalse();
  }

  @Test
  void lostOverrideIsDropped() {
    TestBranch winner = branch.fork();
    setOverride(branch, createPinnedOverride(NEW_VERSION));

    assertThat(winner.reinjectAfterLoss(branch))
        .containsExactly(InputDisposition.INPUT_DISPOSITION_REFUSED);
    assertThat(getDirective(winner)).isEqualTo(VersionRouter.UNPINNED);
  }

  @Test
  void overrideNeedsAKnownVersion() {
    TestBranch.assertFailsWith(
        Code.FAILED_PRECONDITION, () -> setOverride(branch, createPinnedOverride("shipping:3")));
    TestBranch.assertFailsWith(
        Code.INVALID_ARGUMENT, () -> setOverride(branch, createPinnedOverride("shipping:")));
  }

  private void completePinnedTask(String versionId, Command... commands) {
    branch.completeTask(
        request ->
            request
                .setDeploymentOptions(VersionIds.toOptions(versionId))
                .setVersioningBehavior(VERSIONING_BEHAVIOR_PINNED)
                .addAllCommands(List.of(commands)));
  }

  private boolean isUpgradeReported() {
    branch.startTask();
    return branch
        .getHistory()
        .getLast()
        .getWorkflowTaskStartedEventAttributes()
        .getTargetWorkerDeploymentVersionChanged();
  }

  private String selectTarget(DispatchableTask task) {
    return branch.decide(
        decision ->
            VersionRouter.selectTarget(
                decision, task.type(), task.taskQueue(), task.versionDirective()));
  }

  private static String getDirective(TestBranch target) {
    return target.getTasks().getFirst().versionDirective();
  }

  private static VersioningOverride createPinnedOverride(String versionId) {
    VersioningOverride.Builder override = VersioningOverride.newBuilder();
    override.getPinnedBuilder().setVersion(VersionIds.toVersion(versionId));
    return override.build();
  }

  private static void setOverride(TestBranch target, VersioningOverride override) {
    var request = UpdateWorkflowExecutionOptionsRequest.newBuilder();
    request.getUpdateMaskBuilder().addPaths("versioning_override");
    request.getWorkflowExecutionOptionsBuilder().setVersioningOverride(override);
    target.execute(decision -> OverrideHandler.updateOptions(decision, request.build()));
  }
}
