package dev.anabranch.server.api.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.reconciliation.StepInstance;
import dev.anabranch.engine.reconciliation.StepMatcher;
import dev.anabranch.engine.reconciliation.StepOrigin;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.StartedChild;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Matches the steps of one forked workflow, the root, and of the descendants that it started after
 * its first fork. The tree of an orphan need not have a fork, so only the root shows which of their
 * steps exclude each other.
 *
 * <p>It reads the orphans first. Their steps then select what it reads of the winning branch. If
 * the root is a lost child, that includes what its parent does after the loss.
 */
final class DescendantStepReport {
  private static final int MAX_CONCURRENT_CALLS = 4;

  private final StepReader reader;
  private final String rootId;
  private final Queue<Chain> pendingChains = new ArrayDeque<>();

  /** By workflow ID, position and occurrences, because a descendant can have the root's ID. */
  private final Map<List<?>, StepInstance> instances = new LinkedHashMap<>();

  private final List<ScheduledStep> lostSteps = new ArrayList<>();

  /** The lost instances, by input key, that no read step of the same workflow ID has repeated. */
  private final ListMultimap<Long, StepInstance> unmatchedInstances = ArrayListMultimap.create();

  private long unreadWorkflowCount;
  private int lostLocalActivityCount;

  /** The runs of one start of a child. {@code origins} lead from the root to it. */
  private record Chain(StartedChild start, List<StepOrigin> origins, long nominalTimeMillis) {
    boolean isOrphaned() {
      return !origins.stream().allMatch(StepOrigin::isWinning);
    }

    Chain createChild(StartedChild child) {
      List<StepOrigin> childOrigins = new ArrayList<>(origins);
      childOrigins.add(StepOrigin.parseOccurrences(start.getWorkflowId(), child.getOccurrences()));
      return new Chain(
          child,
          childOrigins,
          origins.isEmpty() ? child.getNominalTimeMillis() : nominalTimeMillis);
    }
  }

  DescendantStepReport(StepReader reader, String rootId) {
    this.reader = reader;
    this.rootId = rootId;
  }

  /** Returns the rows that no single history tree shows, and the counts of what can lack a row. */
  CompletableFuture<ListRepeatedStepsResponse> readReport() {
    Chain root = new Chain(StartedChild.newBuilder().setWorkflowId(rootId).build(), List.of(), 0);
    return readChain(root)
        .thenCompose(
            steps -> {
              List<Chain> children =
                  steps.getChildrenList().stream().map(root::createChild).toList();
              if (children.isEmpty()) {
                return completedFuture(null);
              }
              addSteps(root, steps);
              children.stream().filter(Chain::isOrphaned).forEach(pendingChains::add);
              return readPendingChains().thenCompose(_ -> readWinner(root, children));
            })
        .thenApply(_ -> buildReport());
  }

  private CompletableFuture<Void> readWinner(Chain root, List<Chain> children) {
    List<StepInstance> lostInstances =
        instances.values().stream().filter(StepInstance::isLost).toList();
    if (lostInstances.isEmpty()) {
      return completedFuture(null);
    }
    Set<StepOrigin> lostOrigins = new LinkedHashSet<>();
    Set<String> lostWorkflowIds = new HashSet<>();
    for (StepInstance instance : lostInstances) {
      lostOrigins.add(instance.origins().getFirst());
      lostWorkflowIds.add(instance.getWorkflowId());
      unmatchedInstances.put(instance.step().getInputKey(), instance);
      lostSteps.add(
          ScheduledStep.newBuilder()
              .setActivityType(instance.step().getActivityType())
              .setInputKey(instance.step().getInputKey())
              .build());
    }
    children.stream()
        .filter(child -> !child.isOrphaned())
        .filter(child -> lostOrigins.stream().anyMatch(child.origins().getFirst()::excludesOrigin))
        .sorted(
            Comparator.comparing(child -> !lostWorkflowIds.contains(child.start().getWorkflowId())))
        .forEach(pendingChains::add);
    return readChain(root)
        .thenAccept(steps -> addSteps(root, steps))
        .thenCompose(_ -> readPendingChains());
  }

  /** Reads the pending chains and their descendants, breadth first. */
  private CompletableFuture<Void> readPendingChains() {
    if (!lostSteps.isEmpty() && unmatchedInstances.isEmpty()) {
      pendingChains.clear();
    }
    if (pendingChains.isEmpty() || reader.isExhausted()) {
      return completedFuture(null);
    }
    List<Chain> batch = new ArrayList<>();
    while (batch.size() < MAX_CONCURRENT_CALLS && !pendingChains.isEmpty()) {
      batch.add(pendingChains.remove());
    }
    return Futures.collectAll(batch.stream().map(this::readChain).toList())
        .thenCompose(
            replies -> {
              Streams.forEachPair(batch.stream(), replies.stream(), this::addDescendant);
              return readPendingChains();
            });
  }

  private CompletableFuture<WorkflowSteps> readChain(Chain chain) {
    ReadStepsRequest.Builder request =
        ReadStepsRequest.newBuilder()
            .setWorkflowId(chain.start().getWorkflowId())
            .setStartId(chain.start().getStartId())
            .setOrphaned(chain.isOrphaned())
            .setInitiationTimeMillis(chain.start().getInitiationTimeMillis())
            .addAllLostSteps(lostSteps);
    if (chain.start().hasChildLoss()) {
      request.setChildLoss(chain.start().getChildLoss());
    }
    return reader.readSteps(request);
  }

  private void addDescendant(Chain chain, WorkflowSteps steps) {
    addSteps(chain, steps);
    steps.getChildrenList().forEach(child -> pendingChains.add(chain.createChild(child)));
    if (canBeDeleted(chain.start(), steps)) {
      unreadWorkflowCount++;
    }
    if (!chain.origins().getFirst().isWinning()) {
      lostLocalActivityCount += steps.getWinningLocalActivityCount();
    }
  }

  /** A chain that is not stored has been deleted, or has never started. */
  private static boolean canBeDeleted(StartedChild start, WorkflowSteps steps) {
    if (start.hasChildLoss()) {
      return !steps.getChainFound() || steps.getMayHaveDeletedRuns();
    }
    return !steps.getChainFound()
        && (start.getAcknowledged() || (!start.getRefused() && steps.getMayHaveDeletedRuns()));
  }

  private void addSteps(Chain chain, WorkflowSteps steps) {
    String workflowId = chain.start().getWorkflowId();
    for (StepInstance instance :
        StepInstance.listInstances(
            workflowId, steps.getStepsList(), chain.origins(), chain.nominalTimeMillis())) {
      ScheduledStep step = instance.step();
      List<?> key = List.of(workflowId, step.getPositionKey(), step.getOccurrences().getPaths(0));
      if (instances.putIfAbsent(key, instance) == null && !instance.isLost()) {
        removeMatchedInstance(instance);
      }
    }
    if (steps.getTruncated()) {
      unreadWorkflowCount++;
    }
  }

  private void removeMatchedInstance(StepInstance winning) {
    List<StepInstance> candidates = unmatchedInstances.get(winning.step().getInputKey());
    candidates.stream()
        .filter(lost -> lost.getWorkflowId().equals(winning.getWorkflowId()))
        .filter(winning::excludesInstance)
        .findFirst()
        .ifPresent(candidates::remove);
  }

  private ListRepeatedStepsResponse buildReport() {
    List<TrackedStep> steps =
        StepMatcher.matchInstances(instances.values()).stream()
            .filter(TrackedStep::isMatchedThroughAncestor)
            .toList();
    return ListRepeatedStepsResponse.newBuilder()
        .addAllSteps(TrackedStep.listRows(steps))
        .setUnreadWorkflowCount(unreadWorkflowCount + pendingChains.size())
        .setLostLocalActivityCount(lostLocalActivityCount)
        .build();
  }
}
