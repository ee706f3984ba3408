package dev.anabranch.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.testkit.link.LinkProfile;
import dev.anabranch.testkit.link.NetworkConfig.SiteLink;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param basePort the first port, which is the client address of the first site; 0 picks a free
 *     range
 * @param shortestLink the link between the first two sites
 * @param maxRoundTripMicros the round trip between the first and the third site
 * @param relayNodeLinks whether the emulator also relays inside a site, which node cuts require
 * @param emulateDisks whether each node runs with a {@link DiskEmulator}
 * @param firstSiteCores the cores that the nodes of the first site divide among them, or none for
 *     no limit
 * @param initialRelease the directory of the release that the nodes run at first, or null for this
 *     one
 * @param settings values for each node's configuration file, by dotted key
 */
public record ClusterOptions(
    int siteCount,
    int nodesPerSite,
    int basePort,
    int partitionCount,
    LinkProfile shortestLink,
    long maxRoundTripMicros,
    boolean relayNodeLinks,
    boolean emulateDisks,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> firstSiteCores,
    List<String> jvmOptions,
    @Nullable String initialRelease,
    Map<String, String> settings) {
  public static final List<String> SITE_NAMES = List.of("east", "central", "west");

  /** For runs of a few minutes, in which the optimizing compiler costs more than it saves. */
  public static final List<String> SHORT_RUN_JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

  public ClusterOptions {
    checkArgument(
        siteCount == 1 || siteCount == 3, "the site count is %s, expected 1 or 3", siteCount);
    checkArgument(
        nodesPerSite >= 1 && nodesPerSite <= 100,
        "the node count per site is %s, expected 1 to 100",
        nodesPerSite);
    checkArgument(
        firstSiteCores.size() % nodesPerSite == 0,
        "%s cores cannot be divided among %s nodes",
        firstSiteCores.size(),
        nodesPerSite);
    checkArgument(basePort >= 0 && basePort < 65536, "the base port %s is out of range", basePort);
    checkArgument(
        partitionCount >= 1, "the partition count is %s, expected 1 or more", partitionCount);
    checkArgument(
        maxRoundTripMicros >= shortestLink.roundTripMicros(),
        "the maximum round trip is below the minimum");
  }

  /** Starts from three sites of three nodes on free ports, with no delay. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Returns the options that {@code bin/anabranch} gives a server. */
  static List<String> readServerJvmOptions() throws IOException {
    return Resources.readLines(Resources.getResource(ClusterOptions.class, "server.options"), UTF_8)
        .stream()
        .filter(line -> line.startsWith("-"))
        .toList();
  }

  List<SiteLink> createSiteLinks() {
    if (siteCount == 1) {
      return List.of();
    }
    long meanMicros = (shortestLink.roundTripMicros() + maxRoundTripMicros) / 2;
    LinkProfile meanLink = shortestLink.withRoundTripMicros(meanMicros);
    LinkProfile longestLink = shortestLink.withRoundTripMicros(maxRoundTripMicros);
    return List.of(
        new SiteLink(SITE_NAMES.get(0), SITE_NAMES.get(1), shortestLink),
        new SiteLink(SITE_NAMES.get(1), SITE_NAMES.get(2), meanLink),
        new SiteLink(SITE_NAMES.get(0), SITE_NAMES.get(2), longestLink));
  }

  /** See {@link ClusterOptions} for the meaning of each value. */
  public static final class Builder {
    private int siteCount = 3;
    private int nodesPerSite = 3;
    private int basePort;
    private int partitionCount = 6;
    private LinkProfile link = LinkProfile.IDEAL;
    private Duration minRoundTrip = Duration.ZERO;
    private Duration maxRoundTrip = Duration.ZERO;
    private boolean relayNodeLinks;
    private boolean emulateDisks;
    private @Nullable String initialRelease;
    private List<Integer> firstSiteCores = List.of();
    private final List<String> jvmOptions = new ArrayList<>();
    private final Map<String, String> settings = new TreeMap<>();

    private Builder() {}

    @CanIgnoreReturnValue
    public Builder setSize(int newSiteCount, int newNodesPerSite) {
      siteCount = newSiteCount;
      nodesPerSite = newNodesPerSite;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setBasePort(int port) {
      basePort = port;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setPartitionCount(int count) {
      partitionCount = count;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRoundTrips(Duration min, Duration max) {
      minRoundTrip = min;
      maxRoundTrip = max;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setLinkQuality(Duration jitter, double lossRate, long bitsPerSecond) {
      link = new LinkProfile(0, jitter.toNanos() / 1000, lossRate, bitsPerSecond);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRelayNodeLinks(boolean enabled) {
      relayNodeLinks = enabled;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setEmulateDisks(boolean enabled) {
      emulateDisks = enabled;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setFirstSiteCores(List<Integer> cores) {
      firstSiteCores = List.copyOf(cores);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setInitialRelease(Path directory) {
      initialRelease = directory.toAbsolutePath().toString();
      return this;
    }

    @CanIgnoreReturnValue
    public Builder addDefaultSetting(String key, String value) {
      settings.putIfAbsent(key, value);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder addJvmOptions(List<String> options) {
      jvmOptions.addAll(options);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder addSettings(Map<String, String> valuesByKey) {
      settings.putAll(valuesByKey);
      return this;
    }

    public ClusterOptions build() {
      return new ClusterOptions(
          siteCount,
          nodesPerSite,
          basePort,
          partitionCount,
          link.withRoundTripMicros(minRoundTrip.toNanos() / 1000),
          maxRoundTrip.toNanos() / 1000,
          relayNodeLinks,
          emulateDisks,
          firstSiteCores,
          List.copyOf(jvmOptions),
          initialRelease,
          new TreeMap<>(settings));
    }
  }
}
