package dev.anabranch.tools.check.record;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import java.time.Duration;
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

  public List<PublishedReports.SiteRollback> getRollbacks(String workflowId) {
    return reports.rollbacksByWorkflowId().get(workflowId);
  }
}
