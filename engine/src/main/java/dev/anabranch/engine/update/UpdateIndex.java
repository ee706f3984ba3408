package dev.anabranch.engine.update;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;

import com.google.protobuf.Empty;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.request.RequestReceipts;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.CompletedUpdate;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.AncestorOrigin;
import dev.anabranch.protocol.transition.RequestScope;
import dev.anabranch.protocol.transition.RunStarted;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in the request table, the updates that the predecessors of a run have taken.
 *
 * <p>An update has an entry under the origin of the run that accepted it, and another under each
 * reset run that inherited or reapplied it. A reset run sees the entries from before its base run.
 * So what a reset excludes needs no list, and a later reset of an abandoned run brings it back.
 */
public final class UpdateIndex {
  private UpdateIndex() {}

  /** Returns the keys that {@link #findDelivery} reads. */
  public static List<String> listKeys(RunState run, String updateId) {
    return listOriginRunIds(run, updateId).stream()
        .flatMap(originRunId -> listKeysOfOrigin(originRunId, updateId).stream())
        .toList();
  }

  /** Returns the keys that {@link #findDeliveryOfOrigin} reads. */
  public static List<String> listKeysOfOrigin(String originRunId, String updateId) {
    return List.of(
        InputIds.forResetUpdate(originRunId, updateId), InputIds.forUpdate(originRunId, updateId));
  }

  /** Returns the newest entry of the update that is valid for {@code run}, if there is one. */
  public static @Nullable UpdateDelivery findDelivery(
      RunState run, String updateId, RequestTable table) {
    List<String> originRunIds = listOriginRunIds(run, updateId);
    List<AncestorOrigin> ancestors = run.getOrigin().getRequestScope().getAncestorsList();
    for (int index = 0; index < originRunIds.size(); index++) {
      UpdateDelivery delivery = findDeliveryOfOrigin(originRunIds.get(index), updateId, table);
      if (delivery == null) {
        continue;
      }
      if (index > ancestors.size()) {
        // The reset of an earlier release wrote no entry for the updates that it reapplied.
        return new UpdateDelivery(
            delivery.originRunId(), delivery.transitionId(), originRunIds.subList(0, index));
      }
      if (index == 0
          || !TransitionIds.isAfter(
              delivery.transitionId(), ancestors.get(index - 1).getLastTransitionId())) {
        return delivery;
      }
    }
    return null;
  }

  /** Returns the entry of the update if the run {@code originRunId} or a successor has taken it. */
  public static @Nullable UpdateDelivery findDeliveryOfOrigin(
      String originRunId, String updateId, RequestTable table) {
    InputOccurrence copy = table.findInput(InputIds.forResetUpdate(originRunId, updateId));
    if (copy != null) {
      return new UpdateDelivery(originRunId, copy.getTransitionId(), List.of(originRunId));
    }
    InputOccurrence acceptance = table.findInput(InputIds.forUpdate(originRunId, updateId));
    return acceptance != null && acceptance.getDisposition() == INPUT_DISPOSITION_DELIVERED
        ? new UpdateDelivery(originRunId, acceptance.getTransitionId(), List.of())
        : null;
  }

  /** Makes the reset run {@code origin} see the updates of the predecessors of {@code baseRun}. */
  public static void inheritScope(RunStarted.Builder origin, RunState baseRun) {
    RunStarted base = baseRun.getOrigin();
    RequestScope.Builder scope = origin.getRequestScopeBuilder();
    if (base.getLineage().getRunIndex() > 0) {
      scope
          .addAncestorsBuilder()
          .setOriginRunId(base.getLineage().getOriginRunId())
          .setLastTransitionId(baseRun.getFirstTransitionId());
    }
    scope.addAllAncestors(base.getRequestScope().getAncestorsList());
    origin
        .addAllEarlierOriginRunIds(base.getEarlierOriginRunIdsList())
        .addAllExcludedUpdateHashes(base.getExcludedUpdateHashesList());
    if (!base.hasRequestScope()
        && base.getLineage().getRunIndex() == 0
        && base.getEarlierOriginRunIdsCount() > 0) {
      // An earlier release reset the base run, whose updates have entries only under those origins.
      for (String updateId : listUpdateIds(baseRun)) {
        origin.addExcludedUpdateHashes(hashKey(base.getEarlierOriginRunIds(0), updateId));
      }
    }
  }

  /** Writes an entry for each update of the current run, which a reset has just created. */
  public static void recordUpdatesOfResetRun(Decision decision) {
    RunState run = decision.getRun();
    for (String updateId : listUpdateIds(run)) {
      RequestReceipts.recordResult(
          decision, InputIds.forResetUpdate(run.getRunId(), updateId), Empty.getDefaultInstance());
    }
  }

  private static List<String> listUpdateIds(RunState run) {
    return Stream.concat(
            run.getCompletedUpdatesList().stream().map(CompletedUpdate::getUpdateId),
            run.getUpdatesList().stream().map(PendingUpdate::getUpdateId))
        .toList();
  }

  /** Newest first. The state of a chain's first run has all its updates, so it needs no lookup. */
  private static List<String> listOriginRunIds(RunState run, String updateId) {
    if (run.getRunId().equals(Runs.getFirstRunId(run))) {
      return List.of();
    }
    RunStarted origin = run.getOrigin();
    List<String> runIds = new ArrayList<>(List.of(origin.getLineage().getOriginRunId()));
    origin.getRequestScope().getAncestorsList().forEach(each -> runIds.add(each.getOriginRunId()));
    origin.getEarlierOriginRunIdsList().stream()
        .takeWhile(id -> !origin.getExcludedUpdateHashesList().contains(hashKey(id, updateId)))
        .forEach(runIds::add);
    return runIds;
  }

  private static long hashKey(String originRunId, String updateId) {
    String key = InputIds.forUpdate(originRunId, updateId);
    return Fingerprints.putString(Fingerprints.createHasher(), key).hash().asLong();
  }
}
