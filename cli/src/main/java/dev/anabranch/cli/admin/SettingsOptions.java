package dev.anabranch.cli.admin;

import com.google.common.base.Splitter;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.ActivityTypeList;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.namespace.SiteList;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that set a namespace's settings. An absent option changes nothing. */
final class SettingsOptions {
  private final SettingsUpdate.Builder update = SettingsUpdate.newBuilder();

  @Option(names = "--description", paramLabel = "TEXT", description = "Shown by describe.")
  void setDescription(String description) {
    update.setDescription(description);
  }

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "How long a closed run is kept, such as 30d or 7y. Initially 3d. A shorter one takes effect after a grace period, 24h by default.")
  void setRetention(Duration retention) {
    update.setRetention(Durations.fromMillis(retention.toMillis()));
  }

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Copy each closed run to s3://BUCKET/PREFIX or file:///DIRECTORY before retention deletes it. '' stops that.")
  void setArchiveUrl(String url) {
    update.setArchiveUrl(url);
  }

  @Option(
      names = "--forward-writes",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "Whether a standby site relays writes to the active site. Initially false.")
  void setForwardWrites(Boolean forwardWrites) {
    update.setForwardWrites(forwardWrites);
  }

  @Option(
      names = "--keep-runs-closed",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description =
          "Whether a stranded signal becomes late instead of reopening a closed run. Initially false.")
  void setKeepRunsClosed(Boolean keepRunsClosed) {
    update.setKeepRunsClosed(keepRunsClosed);
  }

  @Option(
      names = "--automatic-failover",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "Whether another site takes over when the lease lapses. Initially true.")
  void setAutomaticFailover(Boolean automaticFailover) {
    update.setAutomaticFailover(automaticFailover);
  }

  @Option(
      names = "--preferred-sites",
      paramLabel = "SITE,...",
      description =
          "The order in which automatic failovers and drains consider sites. '' removes it.")
  void setPreferredSites(String sites) {
    update.setPreferredSites(
        SiteList.newBuilder()
            .addAllNames(Splitter.on(',').trimResults().omitEmptyStrings().split(sites)));
  }

  @Option(
      names = "--failover-delay",
      paramLabel = "DURATION",
      description = "The time from the lapse to an automatic failover. Initially 1s.")
  void setFailoverDelay(Duration delay) {
    update.setAutomaticFailoverDelay(Durations.fromMillis(delay.toMillis()));
  }

  @Option(
      names = "--unknown-workflow-timeout",
      paramLabel = "DURATION",
      description =
          "For how long after a forced failover a request to a workflow whose start can be stranded gets UNAVAILABLE instead of NOT_FOUND. Initially 0s, which means until the old site returns or is retired.")
  void setUnknownWorkflowTimeout(Duration timeout) {
    update.setUnknownWorkflowTimeout(Durations.fromMillis(timeout.toMillis()));
  }

  @Option(
      names = "--max-replication-lag",
      paramLabel = "DURATION",
      description =
          "Slow starts, then signals and tasks, so that a failover rolls back about this much at most. From 1s to 1d. Initially 0s, which means no limit.")
  void setMaxReplicationLag(Duration lag) {
    update.setMaxReplicationLag(Durations.fromMillis(lag.toMillis()));
  }

  @Option(
      names = "--salvage-by-input-activity-types",
      paramLabel = "TYPE[,TYPE]",
      description =
          "Activity types whose input identifies their side effect. A result that rolled back is used once for the same input, in any order. '' clears the list.")
  void setSalvageByInputActivityTypes(String names) {
    update.setSalvageByInputActivityTypes(parseActivityTypes(names));
  }

  @Option(
      names = "--multi-site-activity-types",
      paramLabel = "TYPE[,TYPE]",
      description =
          "Activity types that start, and are acknowledged, only after a second site has confirmed it. '' clears the list.")
  void setMultiSiteActivityTypes(String names) {
    update.setMultiSiteActivityTypes(parseActivityTypes(names));
  }

  @Option(
      names = "--durability",
      paramLabel = "single-site|multi-site",
      converter = DurabilityConverter.class,
      description =
          "With multi-site, every write is acknowledged only after a second site has confirmed it. Initially single-site.")
  void setDurability(Durability durability) {
    update.setDurability(durability);
  }

  SettingsUpdate buildUpdate() {
    return update.build();
  }

  private static ActivityTypeList parseActivityTypes(String names) {
    return ActivityTypeList.newBuilder()
        .addAllNames(Splitter.on(',').trimResults().omitEmptyStrings().split(names))
        .build();
  }

  static final class DurabilityConverter implements ITypeConverter<Durability> {
    @Override
    public Durability convert(String value) {
      return switch (value) {
        case "single-site" -> Durability.DURABILITY_SINGLE_SITE;
        case "multi-site" -> Durability.DURABILITY_MULTI_SITE;
        default ->
            throw new TypeConversionException(
                "expected single-site or multi-site, but was '" + value + "'");
      };
    }
  }
}
