package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A site that cannot confirm that it is active refuses writes (R1). Each version has one writer,
 * and a transition that commits after a later version has begun starts no task. Its site
 * acknowledges it only after becoming active again, from the winning branch.
 *
 * <p>A site that renews its own version keeps its lease, and its partitions activate the new
 * version independently. Such a version begins separately in each partition, within one lease
 * duration.
 */
final class SingleActiveSiteInvariant implements Invariant {
  private static final Duration MAX_RENEWAL_OVERLAP = Duration.ofSeconds(5);

  private final TransitionLedger ledger;
  private final RelayLog relays;
  private final ActivationLog activations;
  private final List<String> sites;

  /** For each namespace ID, the first transition of each failover version. */
  private final Map<String, NavigableMap<Long, StoredTransition>> firstTransitions =
      new HashMap<>();

  /** The transitions that hold each signal payload, activity result or start request ID. */
  private final ListMultimap<String, StoredTransition> transitionsByWrite =
      MultimapBuilder.hashKeys().arrayListValues().build();

  SingleActiveSiteInvariant(
      TransitionLedger ledger, RelayLog relays, ActivationLog activations, List<String> sites) {
    this.ledger = ledger;
    this.relays = relays;
    this.activations = activations;
    this.sites = sites;
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    String owner = sites.get(FailoverVersions.getSiteIndex(transition.getVersion()));
    verify(
        owner.equals(transition.getOriginSite()),
        "%s wrote %s under a version of %s",
        transition.getOriginSite(),
        transition,
        owner);
    getFirstTransitions(transition).putIfAbsent(transition.getVersion(), transition);
    for (TransitionRecord record : transition.getRecords()) {
      HistoryEvent event = StoredTransition.getRecordedEvent(record);
      if (record.hasRunStarted()) {
        transitionsByWrite.put(record.getRunStarted().getRequestId(), transition);
      } else if (record.hasInput()) {
        Payloads input = event.getWorkflowExecutionSignaledEventAttributes().getInput();
        transitionsByWrite.put(TextPayloads.decodeText(input), transition);
      } else if (record.hasStep()) {
        Payloads result = event.getActivityTaskCompletedEventAttributes().getResult();
        transitionsByWrite.put(TextPayloads.decodeText(result), transition);
      }
    }
  }

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    activations.observeRow(site, key, value);
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.error() != null) {
      return;
    }
    for (DispatchedTask task : DispatchedTask.extractTasks(call, ledger)) {
      checkNoSuccessor(task.startTransition(), call, "dispatched a task of");
    }
    String write =
        switch (call.request()) {
          case StartWorkflowExecutionRequest start -> start.getRequestId();
          case SignalWorkflowExecutionRequest signal -> TextPayloads.decodeText(signal.getInput());
          case RespondActivityTaskCompletedRequest step ->
              TextPayloads.decodeText(step.getResult());
          default -> "";
        };
    if (!write.isEmpty()) {
      checkAcknowledgement(call, write);
    }
  }

  /** Checks the site that served the call: its own, unless another site answered a relay of it. */
  private void checkAcknowledgement(CallRecord call, String write) {
    String site = relays.listAnsweringSites(call).getLast();
    transitionsByWrite.get(write).reversed().stream()
        .filter(transition -> transition.getOriginSite().equals(site))
        .filter(transition -> transition.getCommitNanos() >= call.startNanos())
        .findFirst()
        .filter(transition -> !isConfirmedByLaterVersion(transition, write, call))
        .ifPresent(transition -> checkNoSuccessor(transition, call, "acknowledged"));
  }

  /**
   * Returns whether the origin of {@code transition} could answer {@code call} as a duplicate: its
   * partition has since activated a later version of its own, that version had no successor yet,
   * and the winning branch there held {@code write}, possibly from an attempt at another site.
   */
  private boolean isConfirmedByLaterVersion(
      StoredTransition transition, String write, CallRecord call) {
    String site = transition.getOriginSite();
    for (var activation : activations.getLaterActivations(transition).entrySet()) {
      long version = activation.getKey();
      long sinceNanos = Math.max(activation.getValue(), call.startNanos());
      if (sites.get(FailoverVersions.getSiteIndex(version)).equals(site)
          && transition.getCommitNanos() <= activation.getValue()
          && getFirstTransitions(transition).tailMap(version, false).values().stream()
              .allMatch(successor -> sinceNanos < successor.getCommitNanos())
          && transition.getTree().getTipsSince(site, sinceNanos).stream()
              .anyMatch(
                  tip -> transitionsByWrite.get(write).stream().anyMatch(tip::descendsFrom))) {
        return true;
      }
    }
    return false;
  }

  private void checkNoSuccessor(StoredTransition transition, CallRecord call, String action) {
    long timeNanos = Math.max(transition.getCommitNanos(), call.startNanos());
    for (StoredTransition successor :
        getFirstTransitions(transition).tailMap(transition.getVersion(), false).values()) {
      verify(
          timeNanos < successor.getCommitNanos()
              || isPendingRenewal(transition, successor, timeNanos),
          "%s %s %s after the commit of %s",
          transition.getOriginSite(),
          action,
          transition,
          successor);
    }
  }

  /**
   * Returns whether {@code successor} has a later version of the same site, no other site activated
   * a version between the two, and the partition of {@code transition} had no later version at
   * {@code timeNanos}.
   */
  private boolean isPendingRenewal(
      StoredTransition transition, StoredTransition successor, long timeNanos) {
    String site = transition.getOriginSite();
    return successor.getOriginSite().equals(site)
        && timeNanos - successor.getCommitNanos() <= MAX_RENEWAL_OVERLAP.toNanos()
        && successor.getTree().getPartitionIndex() != transition.getTree().getPartitionIndex()
        && activations.getVersionsBetween(transition, successor).stream()
            .allMatch(version -> sites.get(FailoverVersions.getSiteIndex(version)).equals(site))
        && activations.getLaterActivations(transition).values().stream()
            .allMatch(activationNanos -> timeNanos < activationNanos);
  }

  private NavigableMap<Long, StoredTransition> getFirstTransitions(StoredTransition transition) {
    return firstTransitions.computeIfAbsent(
        transition.getTree().getKey().namespaceId(), _ -> new TreeMap<>());
  }
}
