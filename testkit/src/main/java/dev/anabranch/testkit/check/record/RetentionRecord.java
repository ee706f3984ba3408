package dev.anabranch.testkit.check.record;

import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What clients saw of the runs of a namespace with a short retention.
 *
 * @param views every description of a run by its ID, of which the last ones follow convergence
 * @param closeMillisByRunId when the first request to terminate each run was sent
 */
public record RetentionRecord(
    Duration retention,
    List<RunView> views,
    Map<String, Long> closeMillisByRunId,
    ImmutableListMultimap<String, SiteRollback> rollbacksByWorkflowId) {
  public static final RetentionRecord EMPTY =
      new RetentionRecord(Duration.ZERO, List.of(), Map.of(), ImmutableListMultimap.of());

  /** A site's answer for one run. {@code exists} is false for NOT_FOUND. */
  public record RunView(Call call, String workflowId, String runId, boolean exists) {}
}
