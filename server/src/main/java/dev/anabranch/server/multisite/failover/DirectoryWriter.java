package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.DirectoryStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Commits changes to the directory on the global leader, and sends each committed revision to every
 * site's metadata leader. A site that the leader cannot reach gets it with its grants instead.
 */
final class DirectoryWriter {
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final FailoverContext context;
  private final LeaderSession session;
  private final DirectoryStore store;
  private final Map<String, Long> storedRevisionsBySite = new HashMap<>();
  private final Set<String> sitesInFlight = new HashSet<>();

  DirectoryWriter(FailoverContext context, LeaderSession session, DirectoryStore store) {
    this.context = context;
    this.session = session;
    this.store = store;
  }

  DirectorySnapshot getStaged() {
    return store.getStaged();
  }

  DirectorySnapshot getCommitted() {
    return store.getCommitted();
  }

  /** Stages what {@code editor} changes. If it throws, nothing is staged. */
  void stageChange(Consumer<DirectoryChange> editor) {
    DirectoryChange change = new DirectoryChange(store.getStaged());
    editor.accept(change);
    if (!change.isEmpty()) {
      store.stageDelta(change.buildDelta());
      // The commit fails only when the session closes, and then the next leader takes over.
      Futures.handleOnLoop(
          session.getLoop(), store.awaitCommit(), _ -> publishDirectory(), _ -> {});
    }
  }

  /** Returns the staged directory, once it has committed and this node is confirmed to lead. */
  CompletableFuture<DirectorySnapshot> readLinearizably() {
    DirectorySnapshot staged = store.getStaged();
    return session.confirmLeadership().thenApply(_ -> staged);
  }

  void publishDirectory() {
    long cachedRevision = context.cache().getSnapshot().getRevision();
    context.cache().mergeDelta(store.getCommitted().createDelta(cachedRevision));
    context.topology().getSites().forEach(this::sendToSite);
  }

  private void sendToSite(String site) {
    DirectorySnapshot directory = store.getCommitted();
    Long storedRevision = storedRevisionsBySite.get(site);
    if ((storedRevision != null && storedRevision >= directory.getRevision())
        || !sitesInFlight.add(site)) {
      return;
    }
    // The first call is empty, and only asks for the site's revision.
    DirectoryDelta delta =
        directory.createDelta(storedRevision == null ? directory.getRevision() : storedRevision);
    Runnable sendNext =
        () -> {
          sitesInFlight.remove(site);
          sendToSite(site);
        };
    Futures.handleOnLoop(
        session.getLoop(),
        context
            .router()
            .callLeader(
                site, GroupId.SITE_METADATA, DirectoryClient.STORE_AT_SITE, delta, SEND_TIMEOUT),
        response -> {
          storedRevisionsBySite.put(site, response.getRevision());
          sendNext.run();
        },
        _ -> session.getLoop().schedule(RETRY_INTERVAL, sendNext));
  }
}
