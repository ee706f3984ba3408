package dev.anabranch.cli.admin;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import java.time.Duration;
import picocli.CommandLine.Option;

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
      description = "How long a closed run is kept. Initially 3d.")
  void setRetention(Duration retention) {
    update.setRetention(Durations.fromMillis(retention.toMillis()));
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
      names = "--automatic-failover",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "Whether another site takes over when the lease lapses. Initially true.")
  void setAutomaticFailover(Boolean automaticFailover) {
    update.setAutomaticFailover(automaticFailover);
  }

  @Option(
      names = "--failover-delay",
      paramLabel = "DURATION",
      description = "The time from the lapse to an automatic failover. Initially 1s.")
  void setFailoverDelay(Duration delay) {
    update.setAutomaticFailoverDelay(Durations.fromMillis(delay.toMillis()));
  }

  SettingsUpdate buildUpdate() {
    return update.build();
  }
}
