package dev.anabranch.server.config;

import dev.anabranch.server.config.NodeConfig.InitialNamespace;
import dev.anabranch.server.config.NodeConfig.Site;
import dev.anabranch.server.config.NodeConfig.SiteNode;
import dev.anabranch.server.config.SecurityConfig.ApiKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks the ranges of a bound configuration's values, and the references between them. */
final class ConfigValidator {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");
  private static final Pattern SHA_256 = Pattern.compile("\\p{XDigit}{64}");

  private static final int MAX_PARTITIONS = 4096;
  private static final int MAX_SITES = 9;
  private static final int MAX_THREADS = 1024;

  private final NodeConfig config;
  private final ConfigBinder binder;

  private ConfigValidator(NodeConfig config, ConfigBinder binder) {
    this.config = config;
    this.binder = binder;
  }

  static void validateConfig(NodeConfig config, ConfigBinder binder) {
    ConfigValidator validator = new ConfigValidator(config, binder);
    validator.validateSites();
    validator.validateIdentity();
    validator.validateListeners();
    validator.validateNamespaces();
    validator.validateResources();
    validator.validateArchive();
    validator.validateApiKeys();
  }

  private void validateSites() {
    checkRange("sites", "the site count", config.sites().size(), 1, MAX_SITES);
    Set<String> siteNames = new HashSet<>();
    Set<Address> addresses = new HashSet<>();
    for (Site site : config.sites()) {
      String sitePath = "sites[" + siteNames.size() + "]";
      checkName(sitePath + ".name", site.name());
      checkUnique(sitePath + ".name", site.name(), siteNames);
      checkCondition(
          !site.nodes().isEmpty(), sitePath + ".nodes", "a site needs at least one node");
      Set<String> nodeNames = new HashSet<>();
      for (SiteNode node : site.nodes()) {
        String nodePath = sitePath + ".nodes[" + nodeNames.size() + "]";
        checkName(nodePath + ".name", node.name());
        checkUnique(nodePath + ".name", node.name(), nodeNames);
        checkUnique(nodePath + ".peer-address", node.peerAddress(), addresses);
      }
    }
  }

  private void validateIdentity() {
    checkName("deployment", config.deployment());
    checkListed("site", config.site(), "sites", config.getSiteNames());
    Site site = config.sites().get(config.getSiteNames().indexOf(config.site()));
    List<String> nodeNames = site.nodes().stream().map(SiteNode::name).toList();
    checkListed("node", config.node(), "nodes of site " + site.name(), nodeNames);
    checkRange("partitions", "the value", config.partitions(), 1, MAX_PARTITIONS);
    checkCondition(
        List.of(1, 3, 5).contains(config.replicas()),
        "replicas",
        "expected 1, 3 or 5, found " + config.replicas());
    // A node that lists only itself takes the loss of its disk for the first start of its site.
    checkCondition(
        config.replicas() == 1 || nodeNames.size() > 1,
        "node",
        "site %s lists no other node, but replicas is %d; list its other nodes, or set replicas: 1"
            .formatted(site.name(), config.replicas()));
  }

  private void validateListeners() {
    Set<Address> addresses = new HashSet<>();
    checkListener("listen.client", config.listen().client(), addresses);
    checkListener("listen.peer", config.listen().peer(), addresses);
    checkListener("listen.http", config.listen().http(), addresses);
  }

  private void validateNamespaces() {
    Set<String> names = new HashSet<>();
    for (InitialNamespace namespace : config.namespaces()) {
      String path = "namespaces[" + names.size() + "]";
      checkUnique(path + ".name", namespace.name(), names);
      checkListed(path + ".active-site", namespace.activeSite(), "sites", config.getSiteNames());
    }
  }

  private void validateResources() {
    NodeConfig.Resources resources = config.resources();
    checkRange("resources.event-loops", "the value", resources.eventLoops(), 0, MAX_THREADS);
    checkRange(
        "resources.background-threads", "the value", resources.backgroundThreads(), 0, MAX_THREADS);
    checkRange(
        "resources.network-threads", "the value", resources.networkThreads(), 0, MAX_THREADS);
    checkRange(
        "resources.replication-connections",
        "the value",
        resources.replicationConnections(),
        1,
        64);
    checkCondition(
        resources.minLoopCycle().compareTo(Duration.ofMillis(50)) <= 0,
        "resources.min-loop-cycle",
        "expected at most 50ms, found " + Durations.formatDuration(resources.minLoopCycle()));
    checkSize("resources.store-memory", resources.storeMemory(), "8MiB", "1TiB");
    checkSize("resources.log-segment-size", resources.logSegmentSize(), "1MiB", "1GiB");
    checkSize(
        "resources.retained-log-size",
        resources.retainedLogSize(),
        resources.logSegmentSize().toString(),
        "1TiB");
    checkSize("resources.transfer-rate", resources.transferRate(), "1MiB", "1TiB");

    Duration deadNodeTimeout = config.membership().deadNodeTimeout();
    checkCondition(
        deadNodeTimeout.compareTo(Duration.ofSeconds(5)) >= 0,
        "membership.dead-node-timeout",
        "expected at least 5s, found " + Durations.formatDuration(deadNodeTimeout));
  }

  private void validateArchive() {
    Duration interval = config.archive().interval();
    checkCondition(
        interval.compareTo(Duration.ofSeconds(1)) >= 0
            && interval.compareTo(Duration.ofMinutes(10)) <= 0,
        "archive.interval",
        "expected 1s to 10m, found " + Durations.formatDuration(interval));
    checkCondition(
        config.s3().credentialsFile() == null || !config.s3().useDefaultCredentials(),
        "s3.use-default-credentials",
        "expected false, because s3.credentials-file is set");
  }

  private void validateApiKeys() {
    Set<String> names = new HashSet<>();
    for (ApiKey key : config.security().apiKeys()) {
      String path = "security.api-keys[" + names.size() + "]";
      checkUnique(path + ".name", key.name(), names);
      // The value is not repeated, because it can be the key itself.
      checkCondition(
          SHA_256.matcher(key.sha256()).matches(),
          path + ".sha256",
          "expected the key's SHA-256 digest as 64 hexadecimal digits");
      for (int index = 0; index < key.permissions().size(); index++) {
        String permission = key.permissions().get(index);
        checkCondition(
            SecurityConfig.isValidPermission(permission),
            path + ".permissions[" + index + "]",
            "invalid value '%s': expected %s"
                .formatted(permission, SecurityConfig.PERMISSION_FORMAT));
      }
    }
  }

  private void checkListener(String keyPath, Address address, Set<Address> addresses) {
    if (address.port() != 0) {
      checkUnique(keyPath, address, addresses);
    }
  }

  private void checkSize(String keyPath, ByteSize size, String minimum, String maximum) {
    checkCondition(
        size.bytes() >= ByteSize.parseSize(minimum).bytes()
            && size.bytes() <= ByteSize.parseSize(maximum).bytes(),
        keyPath,
        "the size must be from %s to %s, found %s".formatted(minimum, maximum, size));
  }

  private void checkName(String keyPath, String name) {
    checkCondition(
        NAME.matcher(name).matches(),
        keyPath,
        "invalid value '" + name + "': expected up to 63 letters, digits, '-' and '_'");
  }

  private <T> void checkUnique(String keyPath, T value, Set<T> earlierValues) {
    checkCondition(earlierValues.add(value), keyPath, "duplicate value '" + value + "'");
  }

  private void checkListed(String keyPath, String name, String listName, List<String> names) {
    checkCondition(
        names.contains(name),
        keyPath,
        "'%s' is not among the %s: %s".formatted(name, listName, names));
  }

  private void checkRange(String keyPath, String subject, int value, int minimum, int maximum) {
    checkCondition(
        value >= minimum && value <= maximum,
        keyPath,
        "%s must be from %d to %d, found %d".formatted(subject, minimum, maximum, value));
  }

  private void checkCondition(boolean condition, String keyPath, String problem) {
    if (!condition) {
      throw binder.createError(keyPath, problem);
    }
  }
}
