package dev.anabranch.testkit.check.record;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Everything that the rules judge.
 *
 * @param finalRunsBySite every run that a client, a worker or another run has named, except those
 *     that the site does not have or reports as rolled back
 * @param clockTolerance the largest difference between the checker's clock and a server's
 */
public record CheckRecord(
    List<Observation> observations,
    List<Isolation> isolations,
    ImmutableListMultimap<String, FinalRun> finalRunsBySite,
    PublishedReports reports,
    RetentionRecord retention,
    ControlRecord control,
    Duration clockTolerance) {

  public <T extends Observation> List<T> getObservations(Class<T> type) {
    return observations.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the first site's final runs. {@code ConvergenceRule} compares the other sites'. */
  public List<FinalRun> getFinalRuns() {
    return finalRunsBySite.keySet().stream()
        .findFirst()
        .map(finalRunsBySite::get)
        .orElse(ImmutableList.of());
  }

  /**
   * Omits what a site that never returns has shown or acknowledged inside the reported lag window.
   * No site can list that in a rollback record. The record of control operations stays complete.
   */
  public CheckRecord omitLostWindow() {
    Outage outage = control.outage();
    if (outage == null || !outage.isPermanent()) {
      return this;
    }
    long windowStartMillis =
        reports.namespace().getWindowsList().stream()
            .max(Comparator.comparingLong(LagWindow::getTargetVersion))
            .map(window -> Timestamps.toMillis(window.getStartTime()) - clockTolerance.toMillis())
            .orElse(Long.MAX_VALUE);
    List<Observation> remaining =
        observations.stream()
            .filter(
                observation ->
                    observation.call().endMillis() < windowStartMillis
                        || !isLostInOutage(observation, outage))
            .toList();
    return new CheckRecord(
        remaining, isolations, finalRunsBySite, reports, retention, control, clockTolerance);
  }

  private static boolean isLostInOutage(Observation observation, Outage outage) {
    boolean isAtLostSite = observation.call().site().equals(outage.site());
    return switch (observation) {
      case Observation.Confirmation _ -> false;
      // A standby relays a completion.
      case Observation.SavedStep step -> step.call().startMillis() <= outage.killMillis();
      case Observation.Write write ->
          isAtLostSite
              && (write.kind() == Observation.WriteKind.START
                  || write.kind() == Observation.WriteKind.SIGNAL);
      default -> isAtLostSite;
    };
  }

  public List<PublishedReports.SiteRollback> getRollbacks(String workflowId) {
    return reports.rollbacksByWorkflowId().get(workflowId);
  }
}
