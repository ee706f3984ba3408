package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.namespace.CreateNamespaceCommand;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.config.NodeConfig.InitialNamespace;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectoryStore;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.SiteDrains;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import dev.anabranch.server.namespace.TaskQueueEditor;
import dev.anabranch.server.namespace.WorkerDeploymentEditor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the directory's commands during one session of the global metadata group. */
final class GlobalMetadataLeader implements GroupLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(GlobalMetadataLeader.class);

  private final FailoverContext context;
  private final DirectoryWriter writer;
  private final NamespaceEditor namespaceEditor;
  private final SiteEditor siteEditor;
  private final EpochEditor epochEditor;
  private final FailoverRequests failoverRequests;
  private final SettingsEnforcer settingsEnforcer;
  private final RecordPacer pacer;

  private GlobalMetadataLeader(
      FailoverContext context, LeaderSession session, DirectoryStore store) {
    this.context = context;
    List<String> sites = context.topology().getSites();
    EventLoop loop = session.getLoop();
    VoterMonitor monitor = new VoterMonitor(context, loop);
    FailoverEditor failoverEditor = new FailoverEditor(context.runtime().getClock(), sites);
    ReplicationProbe probe = new ReplicationProbe(context);
    writer = new DirectoryWriter(context, session, store);
    namespaceEditor = new NamespaceEditor(sites);
    pacer = new RecordPacer(context.runtime().getClock());
    settingsEnforcer =
        new SettingsEnforcer(context.runtime().getControlLoop(), session, monitor, probe);
    siteEditor = new SiteEditor(context.runtime().getClock(), sites, failoverEditor, monitor);
    epochEditor = new EpochEditor(context.runtime().getClock(), siteEditor, failoverEditor);
    failoverRequests =
        new FailoverRequests(
            context.runtime().getControlLoop(), writer, monitor, failoverEditor, probe);
    loop.execute(new FormatUpgrader(context, loop, writer)::pollNodes);
    if (context.isMultiSite()) {
      SiteChangeCoordinator siteChanges = new SiteChangeCoordinator(context, loop, writer);
      SiteDetacher detacher = new SiteDetacher(sites, probe, writer, monitor, siteChanges);
      PartitionOutages outages = new PartitionOutages(context, loop);
      loop.execute(outages::start);
      loop.execute(
          new FailoverCoordinator(
                  loop, writer, monitor, failoverEditor, probe, siteChanges, detacher, outages)
              ::runTick);
    }
  }

  static void hostService(
      FailoverContext context, DirectoryCopies copies, List<InitialNamespace> initialNamespaces) {
    context
        .router()
        .hostService(
            GroupKind.GLOBAL_METADATA,
            session ->
                context
                    .runtime()
                    .getClock()
                    .awaitComparison(context.runtime().getControlLoop())
                    .thenComposeAsync(
                        _ -> DirectoryRecovery.loadStore(context, session, copies.getStoredCopy()),
                        session.getLoop())
                    .thenApply(
                        store -> {
                          GlobalMetadataLeader leader =
                              new GlobalMetadataLeader(context, session, store);
                          leader.initializeDirectory(initialNamespaces);
                          return leader;
                        }))
        .register(DirectoryClient.EXECUTE, GlobalMetadataLeader::executeCommand);
  }

  @Override
  public void close() {
    // Requests wait only for the session's futures and for calls with a timeout.
  }

  /** Creates each configured namespace whose name has never been used, in one revision. */
  private void initializeDirectory(List<InitialNamespace> initialNamespaces) {
    writer.stageChange(
        change -> {
          if (change.getBase().getRevision() == 0) {
            // Nodes become ready at the first revision, also if no namespace is configured.
            change.putSite(change.getBase().getSite(context.getLocalSite()));
            change.raiseFormatVersion(context.maxFormatVersion());
          }
          initialNamespaces.forEach(namespace -> createInitialNamespace(change, namespace));
        });
    writer.publishDirectory();
  }

  private void createInitialNamespace(DirectoryChange change, InitialNamespace initial) {
    if (change.getBase().listNamespaces().stream()
        .anyMatch(namespace -> namespace.getName().equals(initial.name()))) {
      return;
    }
    try {
      namespaceEditor.createNamespace(
          change,
          CreateNamespaceCommand.newBuilder()
              .setNamespaceId(NamespaceEditor.createNamespaceId(context.runtime().getRandom()))
              .setName(initial.name())
              .setActiveSite(initial.activeSite())
              .build());
    } catch (ApiException error) {
      LOGGER.error("Cannot create the namespace {}: {}", initial.name(), error.getMessage());
    }
  }

  /** Answers, also with an error, only once this node is confirmed to have the latest directory. */
  private CompletableFuture<DirectoryDelta> executeCommand(DirectoryCommand command) {
    EventLoop controlLoop = context.runtime().getControlLoop();
    CompletableFuture<Boolean> staging =
        Futures.callOnLoop(controlLoop, () -> stageCommand(command).thenApply(_ -> true));
    return staging
        .handle((_, _) -> true)
        .thenComposeAsync(_ -> writer.readLinearizably(), controlLoop)
        .thenCompose(
            directory ->
                staging
                    .thenCompose(
                        _ ->
                            settingsEnforcer.awaitEnforcement(
                                command.getUpdateNamespace(), directory))
                    .thenApply(_ -> directory.createDelta(command.getKnownRevision())));
  }

  private CompletableFuture<?> stageCommand(DirectoryCommand command) {
    return switch (command.getKindCase()) {
      case CREATE_NAMESPACE ->
          stageChange(
              change -> namespaceEditor.createNamespace(change, command.getCreateNamespace()));
      case UPDATE_NAMESPACE ->
          stagePacedChange(
              command.getUpdateNamespace().getNamespaceId(),
              change ->
                  namespaceEditor.updateNamespace(
                      change,
                      command.getUpdateNamespace(),
                      context.runtime().getClock().getWallClockMillis(),
                      context.retentionGracePeriod()));
      case DELETE_NAMESPACE ->
          stageChange(
              change ->
                  namespaceEditor.deleteNamespace(
                      change, command.getDeleteNamespace().getNamespaceId()));
      case START_FAILOVER -> failoverRequests.startFailover(command.getStartFailover());
      case REGISTER_SITE ->
          stageChange(change -> siteEditor.registerSite(change, command.getRegisterSite()));
      case RECORD_VOTERS ->
          stageChange(
              change -> MetadataVoterRecords.recordVoters(change, command.getRecordVoters()));
      case BEGIN_EPOCH ->
          stageChange(change -> epochEditor.beginEpoch(change, command.getBeginEpoch()));
      case EXCLUDE_SITE ->
          stageChange(change -> epochEditor.excludeSite(change, command.getExcludeSite()));
      case READMIT_SITE ->
          stageChange(change -> epochEditor.readmitSite(change, command.getReadmitSite()));
      case RENEW_VERSIONS ->
          stageChange(change -> siteEditor.renewVersions(change, command.getRenewVersions()));
      case RAISE_VERSION ->
          stageChange(change -> siteEditor.raiseVersion(change, command.getRaiseVersion()));
      case RETIRE_SITE ->
          stageChange(change -> siteEditor.retireSite(change, command.getRetireSite().getSite()));
      case COMMIT_DECLARATION ->
          stageChange(
              change ->
                  SurvivorDeclarations.commitDeclaration(change, command.getCommitDeclaration()));
      case CHANGE_WORKER_DEPLOYMENT ->
          stagePacedChange(
              command.getChangeWorkerDeployment().getNamespaceId(),
              change ->
                  WorkerDeploymentEditor.applyCommand(
                      change,
                      command.getChangeWorkerDeployment(),
                      context.runtime().getClock().getWallClockMillis()));
      case DRAIN_SITE ->
          stageChange(
              change ->
                  SiteDrains.applyCommand(
                      change, command.getDrainSite(), context.topology().getSites()));
      case UPDATE_TASK_QUEUE ->
          stagePacedChange(
              command.getUpdateTaskQueue().getNamespaceId(),
              change ->
                  TaskQueueEditor.applyCommand(
                      change,
                      command.getUpdateTaskQueue(),
                      context.runtime().getClock().getWallClockMillis()));
      case KIND_NOT_SET -> {
        UnknownKinds.checkKindAbsent(command);
        yield CompletableFuture.completedFuture(true);
      }
    };
  }

  private CompletableFuture<?> stagePacedChange(
      String namespaceId, Consumer<DirectoryChange> editor) {
    pacer.checkChange(namespaceId);
    return stageChange(
        editor.andThen(
            change -> {
              if (!change.isEmpty()) {
                pacer.recordChange(
                    namespaceId, change.getNamespace(namespaceId).getSerializedSize());
              }
            }));
  }

  private CompletableFuture<?> stageChange(Consumer<DirectoryChange> editor) {
    writer.stageChange(editor);
    return CompletableFuture.completedFuture(true);
  }
}
