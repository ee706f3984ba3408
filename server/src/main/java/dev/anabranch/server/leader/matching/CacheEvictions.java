package dev.anabranch.server.leader.matching;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.matching.EvictionConfirmation;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Makes a worker drop a cached run, and then starts the run's task for that same worker. The leader
 * asks for this by returning an eviction task instead of starting the real one. Thread-safe.
 *
 * <p>Safety: a worker gets an eviction epoch only by failing an eviction task, and it does that
 * only when the run has left its cache (see {@link EvictionTaskKind}). Without the epoch the leader
 * starts nothing, so a lost task or confirmation only causes another eviction.
 */
public final class CacheEvictions {
  private static final String TOKEN_PREFIX = "cache-eviction/";
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_POLL_CHECK_COUNT = 25;

  private final MatchingContext context;
  private final BiConsumer<PollClaim, TaskHint> taskStarter;
  private final EvictionLedger ledger = new EvictionLedger();
  private final Counter evictionCount;
  private final Counter timeoutCount;

  CacheEvictions(MatchingContext context, BiConsumer<PollClaim, TaskHint> taskStarter) {
    this.context = context;
    this.taskStarter = taskStarter;
    this.evictionCount =
        context.runtime().getMeterRegistry().counter("anabranch.matching.evictions");
    this.timeoutCount =
        context.runtime().getMeterRegistry().counter("anabranch.matching.eviction.timeouts");
    context
        .transport()
        .subscribe(
            MatchingMethods.CONFIRM_EVICTION,
            (source, confirmation) -> receiveConfirmation(confirmation));
  }

  /** Returns whether a task token or workflow ID has the form of an eviction task's token. */
  public static boolean isEvictionToken(String token) {
    return token.startsWith(TOKEN_PREFIX);
  }

  /** Passes a worker's failure report to the node that sent the eviction task. */
  public void confirmEviction(String namespaceId, String token) {
    var confirmation =
        EvictionConfirmation.newBuilder().setNamespaceId(namespaceId).setToken(token).build();
    findSender(token)
        .ifPresent(
            node -> context.transport().send(node, MatchingMethods.CONFIRM_EVICTION, confirmation));
  }

  /**
   * Returns the serialized history response for {@code workflowId}, if that is the token of an
   * eviction task. After an error instead, older workers would evict the run without a report, and
   * could by then have begun the real task.
   */
  public Optional<ByteString> findHistory(String workflowId) {
    return isEvictionToken(workflowId)
        ? findSender(workflowId).map(_ -> EvictionTaskKind.HISTORY_BEFORE_GAP.toByteString())
        : Optional.empty();
  }

  private Optional<NodeId> findSender(String token) {
    return context.topology().getLiveNodes().stream()
        .filter(node -> token.startsWith(getTokenPrefix(node)))
        .findFirst();
  }

  /** Returns the epoch of the worker's last eviction of the workflow, or the empty string. */
  String getEvictionEpoch(Poller poller, TaskHint hint) {
    return poller.getCacheKey().isEmpty()
        ? ""
        : ledger.getConfirmedEpoch(CachedWorkflow.fromPoller(poller, hint));
  }

  void beginEviction(PollClaim claim, TaskHint hint, StartedTask template) {
    Poller poller = claim.getPoller();
    String token = getTokenPrefix(context.topology().getLocalNode()) + poller.getClaimId();
    EvictionTaskKind kind = ledger.selectKind(CachedWorkflow.fromPoller(poller, hint));
    Eviction eviction = new Eviction(token, kind, claim, hint, template.getEvictionEpoch());
    ledger.addEviction(eviction);
    StartedTask task =
        template.toBuilder().setResponse(kind.buildResponse(template.getResponse(), token)).build();
    if (claim.offerTask(task)) {
      evictionCount.increment();
      getLoop(claim).schedule(CONFIRMATION_TIMEOUT, () -> handleTimeout(eviction));
    }
  }

  private static String getTokenPrefix(NodeId node) {
    return TOKEN_PREFIX + node + "/";
  }

  private void receiveConfirmation(EvictionConfirmation confirmation) {
    Eviction eviction =
        ledger.confirmEviction(confirmation.getNamespaceId(), confirmation.getToken());
    if (eviction != null) {
      startTask(eviction, 1);
    }
  }

  /** Without an eviction epoch, the leader answers the start with another eviction task. */
  private void handleTimeout(Eviction eviction) {
    if (ledger.isLastUnconfirmed(eviction)) {
      timeoutCount.increment();
      startTask(eviction, 1);
    }
  }

  /** If the worker does not poll again, the leader's next offer finds another worker. */
  private void startTask(Eviction eviction, int checkCount) {
    PollClaim nextClaim = eviction.claim().claimPollOfSameWorker();
    if (nextClaim != null) {
      taskStarter.accept(nextClaim, eviction.hint());
    } else if (checkCount < MAX_POLL_CHECK_COUNT) {
      scheduleStart(eviction, checkCount + 1);
    }
  }

  private void scheduleStart(Eviction eviction, int checkCount) {
    getLoop(eviction.claim()).schedule(POLL_CHECK_INTERVAL, () -> startTask(eviction, checkCount));
  }

  private EventLoop getLoop(PollClaim claim) {
    return context.getLoop(claim.getPoll().getRequest().queue());
  }
}
