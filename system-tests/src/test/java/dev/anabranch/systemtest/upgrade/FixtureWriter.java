package dev.anabranch.systemtest.upgrade;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Writes the fixture of {@link PreviousReleaseIT} with the servers of a given release: the data
 * directory and a backup of three one-node sites, and what each site's API showed.
 *
 * <p>Arguments: the release's directory, an empty working directory, and the ZIP file to create.
 * With a fourth, {@code unreconciled}, it writes the fixture of {@link UnreconciledReleaseIT}
 * instead, with {@code orphans} that of {@link FirstReleaseOrphansIT}, and with {@code
 * scheduled-orphans} that of {@link FirstReleaseScheduledOrphansIT}.
 */
final class FixtureWriter {
  static final String NAMESPACE = "fixture";
  static final int PARTITION_COUNT = 2;
  static final String ACTIVITY_TOKEN_FILE = "activity-token";

  private final LocalCluster cluster;
  private final Path outputDirectory;
  private final Map<String, SiteClient> clients = new HashMap<>();
  private final DeploymentReports reports =
      new DeploymentReports(ClusterOptions.SITE_NAMES, this::getClient, Duration.ofMinutes(2));

  private FixtureWriter(LocalCluster cluster, Path outputDirectory) {
    this.cluster = cluster;
    this.outputDirectory = outputDirectory;
  }

  public static void main(String[] arguments) throws IOException {
    Path release = Path.of(arguments[0]);
    Path workDirectory = Path.of(arguments[1]);
    String variant = arguments.length > 3 ? arguments[3] : "";
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setInitialRelease(release)
            .setSize(3, 1)
            .setPartitionCount(PARTITION_COUNT)
            .addDefaultSetting("resources.log-segment-size", "1MiB")
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    try (var archive = FileSystems.newFileSystem(Path.of(arguments[2]), Map.of("create", true));
        var cluster =
            LocalCluster.create(workDirectory, options, LocalCluster.Lifetime.THIS_PROCESS)) {
      FixtureWriter writer = new FixtureWriter(cluster, archive.getPath("/"));
      writer.connectClients();
      writer.createNamespace();
      switch (variant) {
        case "unreconciled" -> writer.writeUnreconciledFixture(release, workDirectory);
        case "orphans" -> writer.writeOrphanFixture();
        case "scheduled-orphans" -> writer.writeScheduledOrphanFixture();
        default -> writer.writeFixture(release, workDirectory);
      }
      writer.killAndCopySites();
    }
  }

  /**
   * Omits RocksDB's diagnostic logs and native library. The two directories can be on different
   * file systems.
   */
  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = file.getFileName().toString();
        if (!name.startsWith("LOG") && !name.startsWith("librocksdbjni")) {
          Path copy = target.resolve(source.relativize(file).toString());
          MoreFiles.createParentDirectories(copy);
          Files.copy(file, copy);
        }
      }
    }
  }

  private void writeFixture(Path release, Path workDirectory) throws IOException {
    writeFork();
    writeWorkflows();
    createSchedule();
    restartSites("east");
    startWorkflow("due-timer").startTimer(Durations.fromSeconds(60));
    startWorkflow("running-workflow-task").startWorkflowTask();
    reports.waitUntilReplicated();
    for (String site : reports.sites()) {
      createBackup(release, site, workDirectory.resolve("backup-" + site));
      Files.writeString(
          outputDirectory.resolve(site, "expected.json"),
          ApiSnapshot.readSnapshot(getClient(site)).toPrettyString());
    }

    // After SIGKILL, this workflow is only in the write-ahead log of east.
    cluster.holdReplication("east");
    startWorkflow("log-tail").sendSignal("unflushed");
  }

  /** Central wins and dies before east's tail arrives, so no site re-injects its inputs. */
  private void writeUnreconciledFixture(Path release, Path workDirectory) throws IOException {
    if (release.toString().endsWith("0.3.0")) {
      // Lets a losing branch start a child, as the earlier releases always do.
      Path config = cluster.getDataDirectory("west").resolveSibling("node.yaml");
      Files.writeString(
          config,
          Files.readString(config)
              .replaceFirst(
                  "(?m)^reconciliation:.*", "reconciliation:\n  confirm-messages: false"));
      restartSites("west");
    }
    writeOrphanAndLostSteps();
    List<String> workflowIds = List.of("signaled", "updated", "canceled", "terminated");
    workflowIds.forEach(this::startWorkflow);
    reports.waitUntilReplicated();
    cluster.holdReplication("east");
    getWorkflow("east", "signaled").sendSignal("losing");
    getWorkflow("east", "updated").sendAndAcceptUpdate("update input");
    getWorkflow("east", "canceled").cancelWorkflow("cancel reason");
    getWorkflow("east", "terminated").terminateWorkflow();
    failOverByForce("central");
    workflowIds.forEach(workflowId -> getWorkflow("central", workflowId).sendSignal("winning"));
    Polling.waitUntil(
        "west to have the winning branches",
        reports.timeout(),
        () ->
            reports.describeNamespace("central").getLagsList().stream()
                .anyMatch(lag -> lag.getSite().equals("west") && lag.getEntryCount() == 0));
    cluster.kill("central");
    cluster.heal();
    for (String site : List.of("east", "west")) {
      Polling.waitUntil(
          "the pending inputs of " + site,
          reports.timeout(),
          () ->
              reports.describeNamespace(site).getReconciliation().getPendingInputCount()
                  >= workflowIds.size());
    }
    createBackup(release, "west", workDirectory.resolve("backup-west"));
  }

  private void writeOrphanAndLostSteps() throws IOException {
    List<String> workflowIds = List.of("parent", "lost-failure");
    workflowIds.forEach(workflowId -> getWorkflow("west", workflowId).startWorkflow());
    reports.waitUntilReplicated();
    cluster.holdReplication("west");
    getWorkflow("west", "parent").startChild("orphan");
    getWorkflow("west", "orphan").scheduleActivity();
    FixtureWorkflow losing = getWorkflow("west", "lost-failure");
    losing.scheduleActivity();
    losing.completeActivity(losing.startActivity().getTaskToken());
    losing.scheduleActivity();
    losing.failActivity(losing.startActivity().getTaskToken());
    failOverByForce("east");
    workflowIds.forEach(workflowId -> getWorkflow("east", workflowId).sendSignal("winning"));
    cluster.heal();
    reports.waitUntilReconciled();
    // No call shows the delivery of the orphan's suspension.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
  }

  /** East repeats the start of one schedule, and is too late for that of the other. */
  private void writeOrphanFixture() throws IOException {
    List<String> parentIds = List.of("adopting", "closing");
    parentIds.forEach(parentId -> getWorkflow("west", parentId).startWorkflow());
    Instant dueTime = Instant.now().plusSeconds(15);
    createSingleActionSchedule("skipped", dueTime, Duration.ofSeconds(10));
    createSingleActionSchedule("repeated", dueTime, Duration.ofDays(1));
    reports.waitUntilReplicated();
    cluster.holdReplication("west");
    for (String parentId : parentIds) {
      getWorkflow("west", parentId).startChild(parentId + "-child");
      FixtureWorkflow child = getWorkflow("west", parentId + "-child");
      child.startChild(parentId + "-grandchild", ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
      getWorkflow("west", parentId + "-grandchild").scheduleActivity();
      child.continueAsNew();
      child.scheduleActivity();
    }
    Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), dueTime.plusSeconds(15)));
    getWorkflow("west", "skipped").scheduleActivity();
    failOverByForce("east");
    parentIds.forEach(parentId -> getWorkflow("east", parentId).sendSignal("winning"));
    getWorkflow("east", "repeated").scheduleActivity();
    cluster.heal();
    reports.waitUntilReconciled();
  }

  /** East's branches of the schedules lack the starts that west has made since the hold. */
  private void writeScheduledOrphanFixture() throws IOException {
    List<String> scheduleIds =
        List.of("triggered", "backfilled", "continued", "replicated", "retried");
    scheduleIds.forEach(id -> getSchedule("west", id).createIdleSchedule(id));
    Instant dueTime = Instant.now().plusSeconds(15);
    getSchedule("west", "overlapping")
        .createSchedule(
            "overlapping", dueTime, Duration.ofSeconds(10), SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    getSchedule("west", "replicated").triggerAction();
    getWorkflow("west", "replicated").continueAsNew();
    List<String> parentIds = List.of("unforked", "forked");
    parentIds.forEach(parentId -> getWorkflow("west", parentId).startWorkflow());
    startAbandonedChild("unforked");
    reports.waitUntilReplicated();
    cluster.holdReplication("west");

    startAbandonedChild("forked");
    getSchedule("west", "recreated").createIdleSchedule("losing");
    getSchedule("west", "replicated").pauseSchedule("losing");
    getSchedule("west", "backfilled").backfillAction();
    List.of("triggered", "continued", "retried", "recreated")
        .forEach(id -> getSchedule("west", id).triggerAction());
    getWorkflow("west", "continued").continueAsNew();
    Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), dueTime.plusSeconds(15)));
    List.of("triggered", "backfilled", "continued", "replicated", "overlapping", "recreated")
        .forEach(id -> getWorkflow("west", id).scheduleActivity());
    failOverByForce("east");

    getSchedule("east", "recreated").createIdleSchedule("winning");
    getSchedule("east", "retried").triggerAction();
    getWorkflow("east", "retried").scheduleActivity();
    scheduleIds.forEach(id -> getSchedule("east", id).pauseSchedule("winning"));
    parentIds.forEach(parentId -> getWorkflow("east", parentId).sendSignal("winning"));
    cluster.heal();
    reports.waitUntilReconciled();
    parentIds.forEach(parentId -> getWorkflow("east", parentId).deleteWorkflow());
    // No call shows the purge of a deleted run.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(45));
  }

  private void startAbandonedChild(String parentId) {
    getWorkflow("west", parentId)
        .startChild(parentId + "-child", ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
    getWorkflow("west", parentId + "-child").scheduleActivity();
  }

  private void createSingleActionSchedule(
      String scheduleId, Instant dueTime, Duration catchUpWindow) {
    getSchedule("west", scheduleId)
        .createSchedule(scheduleId, dueTime, catchUpWindow, SCHEDULE_OVERLAP_POLICY_SKIP);
  }

  private FixtureSchedule getSchedule(String site, String scheduleId) {
    return new FixtureSchedule(getClient(site), scheduleId);
  }

  private FixtureWorkflow getWorkflow(String site, String workflowId) {
    return new FixtureWorkflow(getClient(site), workflowId);
  }

  private void killAndCopySites() throws IOException {
    for (String site : reports.sites()) {
      cluster.kill(site);
      copyDirectory(cluster.getDataDirectory(site), outputDirectory.resolve(site, "data"));
    }
    clients.values().forEach(SiteClient::close);
  }

  private void createNamespace() throws IOException {
    var settings =
        SettingsUpdate.newBuilder()
            .setRetention(FixtureWorkflow.LONG_DURATION)
            .setAutomaticFailover(false);
    var request =
        CreateNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setActiveSite("west")
            .setSettings(settings);
    getClient("west").getAdminService().createNamespace(request.build());
    reports.waitForActiveSite(List.of("west"));
  }

  private void writeFork() throws IOException {
    FixtureWorkflow losing = new FixtureWorkflow(getClient("west"), "forked");
    losing.startWorkflow();
    FixtureWorkflow late = new FixtureWorkflow(getClient("west"), "late");
    late.startWorkflow();
    reports.waitUntilReplicated();
    cluster.holdReplication("west");
    losing.scheduleActivity();
    losing.completeActivity(losing.startActivity().getTaskToken());
    losing.sendSignal("losing");
    late.sendSignal("late");
    failOverByForce("east");
    new FixtureWorkflow(getClient("east"), "forked").sendSignal("winning");
    new FixtureWorkflow(getClient("east"), "late").terminateWorkflow();
    cluster.heal();
    reports.waitUntilReconciled();
  }

  private void failOverByForce(String site) throws IOException {
    var request =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTargetSite(site)
            .setForce(true);
    getClient(site).getAdminService().failoverNamespace(request.build());
    reports.waitForActiveSite(List.of(site));
  }

  private void writeWorkflows() throws IOException {
    FixtureWorkflow completed = startWorkflow("completed");
    completed.scheduleActivity();
    completed.completeActivity(completed.startActivity().getTaskToken());
    completed.completeWorkflow();
    startWorkflow("parent").startChild("child");
    startWorkflow("continued").continueAsNew();
    startWorkflow("pending-timer").startTimer(FixtureWorkflow.LONG_DURATION);
    startWorkflow("scheduled-activity").scheduleActivity();

    // Release 0.4.0 deletes the backlog row of the first activity.
    FixtureWorkflow overlapping = startWorkflow("overlapping");
    overlapping.scheduleActivity("first");
    overlapping.sendSignal("next");
    overlapping.scheduleActivity("second");

    FixtureWorkflow signaled = startWorkflow("signaled");
    for (int index = 0; index < 300; index++) {
      signaled.sendSignal("signal-" + index);
    }

    FixtureWorkflow running = startWorkflow("running-activity");
    running.scheduleActivity();
    Files.write(
        outputDirectory.resolve(ACTIVITY_TOKEN_FILE),
        running.startActivity().getTaskToken().toByteArray());
  }

  private void createSchedule() {
    var request =
        CreateScheduleRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setScheduleId("hourly")
            .setRequestId("hourly");
    var schedule = request.getScheduleBuilder();
    schedule.getSpecBuilder().addIntervalBuilder().setInterval(Durations.fromHours(1));
    schedule.getStateBuilder().setPaused(true);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId("scheduled")
        .setWorkflowType(WorkflowType.newBuilder().setName("Scheduled"))
        .setTaskQueue(TaskQueue.newBuilder().setName("scheduled"));
    getClient("east").getWorkflowService().createSchedule(request.build());
  }

  /** A graceful stop flushes the rows to the store's files. */
  private void restartSites(String activeSite) throws IOException {
    for (String site : reports.sites()) {
      cluster.stop(site);
      cluster.start(site);
      cluster.waitUntilReady(site);
    }
    connectClients();
    reports.waitForActiveSite(List.of(activeSite));
  }

  private void createBackup(Path release, String site, Path directory) throws IOException {
    Process process =
        new ProcessBuilder(
                release.resolve("bin/anabranch").toString(),
                "backup",
                "create",
                "--address=" + cluster.getAddress(site),
                "--dir=" + directory)
            .inheritIO()
            .start();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("the backup of " + site + " exited with code " + process.exitValue());
    }
    copyDirectory(directory, outputDirectory.resolve(site, "backup"));
  }

  private FixtureWorkflow startWorkflow(String workflowId) {
    FixtureWorkflow workflow = new FixtureWorkflow(getClient("east"), workflowId);
    workflow.startWorkflow();
    return workflow;
  }

  private void connectClients() throws IOException {
    clients.values().forEach(SiteClient::close);
    for (String site : reports.sites()) {
      clients.put(site, new SiteClient(cluster.getAddress(site), NAMESPACE));
    }
  }

  private SiteClient getClient(String site) {
    return Objects.requireNonNull(clients.get(site));
  }
}
