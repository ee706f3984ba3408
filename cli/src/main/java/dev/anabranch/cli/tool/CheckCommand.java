package dev.anabranch.cli.tool;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.server.config.Address;
import dev.anabranch.testkit.check.CheckReport;
import dev.anabranch.testkit.check.Checker;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.scenario.BacklogScenario;
import dev.anabranch.testkit.check.scenario.FailoverAtPeakScenario;
import dev.anabranch.testkit.check.scenario.FailoverScenario;
import dev.anabranch.testkit.check.scenario.MultiSiteScenario;
import dev.anabranch.testkit.check.scenario.NodeFault;
import dev.anabranch.testkit.check.scenario.NodeFaultScenario;
import dev.anabranch.testkit.check.scenario.OverloadScenario;
import dev.anabranch.testkit.check.scenario.PaymentScenario;
import dev.anabranch.testkit.check.scenario.ResizeScenario;
import dev.anabranch.testkit.check.scenario.SalvageScenario;
import dev.anabranch.testkit.check.scenario.SiteOutage;
import dev.anabranch.testkit.check.scenario.SlowNodeScenario;
import dev.anabranch.testkit.check.scenario.SoakScenario;
import dev.anabranch.testkit.check.scenario.StarvationScenario;
import dev.anabranch.testkit.check.scenario.StrandedStormScenario;
import dev.anabranch.testkit.check.scenario.ThinLinkScenario;
import dev.anabranch.testkit.check.scenario.UpgradeScenario;
import dev.anabranch.testkit.check.scenario.VersioningScenario;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.RemoteCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "check",
    description = "Inject faults under load, and check what clients saw against each promise.",
    footer = {
      "",
      "Examples:",
      "  anabranch check --scenario failover --seed 7",
      "  anabranch check --scenario stranded-storm --scale 1",
      "  anabranch check --scenario soak --duration 1h",
      "  anabranch check --scenario external --duration 5m \\",
      "      --site east=e1:7233,e2:7233 --site central=c1:7233 --site west=w1:7233"
    })
public final class CheckCommand implements Callable<Integer> {
  private static final int DEFAULT_NODES_PER_SITE = 3;
  private static final int PARTITIONS_PER_NODE = 2;

  enum ScenarioName {
    FAILOVER,
    FAILOVER_AT_PEAK,
    STRANDED_STORM,
    PAYMENTS,
    SALVAGE,
    VERSIONING,
    MULTI_SITE_STEPS,
    MULTI_SITE_WRITES,
    NODE_FAULTS,
    SLOW_NODE,
    SINGLE_SITE,
    RESIZE,
    UPGRADE,
    OVERLOAD,
    BACKLOG,
    STARVATION,
    THIN_LINK,
    SOAK,
    EXTERNAL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = "--scenario",
      required = true,
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}.")
  private ScenarioName scenario;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the faults and the traffic. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--load",
      paramLabel = "N",
      description = "Workflows, and client calls per second and site. Default: ${DEFAULT-VALUE}.")
  private int workflowCount = 40;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Data, logs and the record. Default: temporary, and kept after a failure.")
  private @Nullable Path directory;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: free ports.")
  private int basePort;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "failover, versioning, upgrade, stranded-storm, backlog, starvation, thin-link, payments, salvage, multi-site-*: nodes per site. Default: ${DEFAULT-VALUE}.")
  private int nodesPerSite = DEFAULT_NODES_PER_SITE;

  @Mixin private NodeOptions nodeOptions;

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "NAME",
      description = "node-faults, single-site: only these of ${COMPLETION-CANDIDATES}.")
  private List<NodeFault> nodeFaults = new ArrayList<>();

  @Option(
      names = "--kills",
      paramLabel = "N",
      description = "payments, multi-site-*: the number of site faults. Default: ${DEFAULT-VALUE}.")
  private int killCount = 20;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description =
          "stranded-storm: 1 strands 1.2 million events. backlog: 1 queues 150,000 activities. Default: ${DEFAULT-VALUE}.")
  private double scale = 0.02;

  @Option(
      names = "--site",
      paramLabel = "NAME=ADDRESS[,ADDRESS]",
      description =
          "external, failover-at-peak, overload, stranded-storm: a site and its client addresses.")
  private Map<String, String> sites = new LinkedHashMap<>();

  @Option(
      names = "--peers",
      paramLabel = "NAME=ADDRESS[,ADDRESS]",
      description = "stranded-storm with --site: a site and the peer addresses of its nodes.")
  private Map<String, String> peers = new LinkedHashMap<>();

  @Option(
      names = "--relay",
      paramLabel = "HOST:PORT",
      description =
          "stranded-storm with --site: the first address on which the checker relays between the sites.")
  private @Nullable String relayAddress;

  @Option(names = "--namespace", paramLabel = "NAME", description = "external: default 'default'.")
  private String namespace = LocalCluster.NAMESPACE;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "1m",
      description =
          "external, overload, slow-node, soak, starvation, thin-link: the time with faults. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      defaultValue = "100ms",
      description = "external: the largest clock error of a server. Default: ${DEFAULT-VALUE}.")
  private Duration clockTolerance;

  @Option(
      names = "--pollers",
      paramLabel = "N",
      description =
          "backlog, failover-at-peak, overload, starvation, thin-link: concurrent polls per node and task kind. Default: ${DEFAULT-VALUE}.")
  private int pollerCount = 128;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "failover-at-peak, slow-node, starvation, thin-link: steps per second. Default: ${DEFAULT-VALUE}.")
  private int stepsPerSecond = 500;

  @Option(
      names = "--previous-release",
      paramLabel = "DIR",
      description = "upgrade: the unpacked archive or built source tree to upgrade from.")
  private @Nullable Path previousRelease;

  @Option(
      names = "--outage",
      paramLabel = "DURATION",
      description =
          "failover: also hold replication for 20 s, and kill the active site for this long.")
  private @Nullable Duration outage;

  @Option(
      names = "--retire",
      description = "failover: retire the killed site after --outage, instead of restarting it.")
  private boolean isOutagePermanent;

  @Option(
      names = "--variant",
      paramLabel = "NAME",
      description = "overload on a local cluster: plain (default), slow-disk or after-failover.")
  private OverloadScenario.Variant variant = OverloadScenario.Variant.PLAIN;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    LoadGeneratorHeap.setSoftLimit();
    checkArgument(workflowCount > 0, "--load is %s, expected at least 1", workflowCount);
    checkArgument(
        scenario == ScenarioName.OVERLOAD
            || scenario == ScenarioName.FAILOVER_AT_PEAK
            || scenario == ScenarioName.STRANDED_STORM
            || sites.isEmpty() != (scenario == ScenarioName.EXTERNAL),
        "--site is required for the scenario external, optional for failover-at-peak, overload and stranded-storm, and not allowed for the others");
    boolean usesRelay = scenario == ScenarioName.STRANDED_STORM && !sites.isEmpty();
    checkArgument(
        (relayAddress != null) == usesRelay && peers.isEmpty() != usesRelay,
        "--peers and --relay are required for the scenario stranded-storm with --site, and not allowed otherwise");

    checkArgument(
        nodesPerSite == DEFAULT_NODES_PER_SITE
            || scenario == ScenarioName.FAILOVER
            || scenario == ScenarioName.BACKLOG
            || scenario == ScenarioName.STARVATION
            || scenario == ScenarioName.THIN_LINK
            || scenario == ScenarioName.FAILOVER_AT_PEAK
            || scenario == ScenarioName.SLOW_NODE
            || scenario == ScenarioName.UPGRADE
            || scenario == ScenarioName.PAYMENTS
            || scenario == ScenarioName.SALVAGE
            || scenario == ScenarioName.VERSIONING
            || scenario == ScenarioName.MULTI_SITE_STEPS
            || scenario == ScenarioName.MULTI_SITE_WRITES
            || scenario == ScenarioName.STRANDED_STORM,
        "--nodes applies only to the scenarios failover, failover-at-peak, slow-node, versioning, upgrade, stranded-storm, backlog, starvation, thin-link, payments, salvage and multi-site-*");
    checkArgument(
        (previousRelease != null) == (scenario == ScenarioName.UPGRADE),
        "--previous-release is required for the scenario upgrade, and not allowed for the others");
    checkArgument(
        outage == null || scenario == ScenarioName.FAILOVER,
        "--outage applies only to the scenario failover");
    checkArgument(
        variant == OverloadScenario.Variant.PLAIN
            || (scenario == ScenarioName.OVERLOAD && sites.isEmpty()),
        "--variant applies only to the scenario overload without --site");
    checkArgument(outage != null || !isOutagePermanent, "--retire requires --outage");
    WorkDirectory workDirectory = WorkDirectory.create(directory, "check");
    CheckReport report =
        runScenario(
            new Checker(
                seed, workflowCount, workDirectory.path(), new ProgressLog(output::printProgress)));
    output.print(report, writer -> printReport(report, writer));
    if (!report.hasPassed()) {
      output.printProgress("The logs and the record are in " + workDirectory.path());
      return ExitCode.SOFTWARE;
    }
    workDirectory.deleteIfTemporary();
    return ExitCode.OK;
  }

  private CheckReport runScenario(Checker checker) throws IOException {
    List<NodeFault> faults = nodeFaults.isEmpty() ? List.of(NodeFault.values()) : nodeFaults;
    return switch (scenario) {
      case FAILOVER ->
          checkLocally(
              checker,
              new FailoverScenario(
                  outage == null ? null : new SiteOutage(outage, isOutagePermanent)));
      case FAILOVER_AT_PEAK -> {
        FailoverAtPeakScenario failover = new FailoverAtPeakScenario(stepsPerSecond, pollerCount);
        yield sites.isEmpty()
            ? checkLocally(checker, failover)
            : checker.runCheck(
                failover.getName(), parseDeployment(), clockTolerance, failover::applyLoad);
      }
      case SLOW_NODE ->
          checkLocally(checker, new SlowNodeScenario(nodesPerSite, stepsPerSecond, duration));
      case STRANDED_STORM -> checkStorm(checker, new StrandedStormScenario(scale));
      case PAYMENTS -> checkLocally(checker, new PaymentScenario(killCount, checker.directory()));
      case SALVAGE -> checkLocally(checker, new SalvageScenario(checker.directory()));
      case MULTI_SITE_STEPS -> checkDurability(checker, Durability.DURABILITY_SINGLE_SITE);
      case MULTI_SITE_WRITES -> checkDurability(checker, Durability.DURABILITY_MULTI_SITE);
      case VERSIONING -> checkLocally(checker, new VersioningScenario());
      case NODE_FAULTS -> checkLocally(checker, new NodeFaultScenario(3, faults));
      case SINGLE_SITE -> checkLocally(checker, new NodeFaultScenario(1, faults));
      case RESIZE -> checkLocally(checker, new ResizeScenario());
      case UPGRADE -> checkLocally(checker, new UpgradeScenario(requireNonNull(previousRelease)));
      case BACKLOG ->
          checkLocally(checker, new BacklogScenario((int) Math.ceil(150_000 * scale), pollerCount));
      case STARVATION ->
          checkLocally(checker, new StarvationScenario(duration, stepsPerSecond, pollerCount));
      case THIN_LINK ->
          checkLocally(checker, new ThinLinkScenario(duration, stepsPerSecond, pollerCount));
      case SOAK -> checkLocally(checker, new SoakScenario(duration));
      case OVERLOAD -> {
        OverloadScenario overload = new OverloadScenario(duration, pollerCount, variant);
        yield sites.isEmpty()
            ? checkLocally(checker, overload)
            : checker.runCheck(
                overload.getName(), parseDeployment(), clockTolerance, overload::applyLoad);
      }
      case EXTERNAL -> checker.checkDeployment(parseDeployment(), duration, clockTolerance);
    };
  }

  private CheckReport checkDurability(Checker checker, Durability durability) throws IOException {
    return checkLocally(checker, new MultiSiteScenario(durability, killCount, checker.directory()));
  }

  private CheckReport checkStorm(Checker checker, StrandedStormScenario storm) throws IOException {
    if (relayAddress == null) {
      return checkLocally(checker, storm);
    }
    ClusterOptions.Builder options = ClusterOptions.newBuilder();
    storm.configureCluster(options);
    var addresses =
        new RemoteCluster.Addresses(
            parseAddresses(sites), parseAddresses(peers), Address.parseAddress(relayAddress));
    try (RemoteCluster cluster =
        RemoteCluster.startRelay(addresses, options.build(), output::printProgress)) {
      return checker.runCheck(
          storm.getName(),
          parseDeployment(),
          clockTolerance,
          run -> {
            run.startExpiringWorkflows();
            storm.injectSiteFaults(cluster, run);
          });
    }
  }

  private static ListMultimap<String, Address> parseAddresses(Map<String, String> textsBySite) {
    ImmutableListMultimap.Builder<String, Address> addresses = ImmutableListMultimap.builder();
    textsBySite.forEach(
        (site, text) ->
            addresses.putAll(
                site, Lists.transform(Splitter.on(',').splitToList(text), Address::parseAddress)));
    return addresses.build();
  }

  private Deployment parseDeployment() {
    Map<String, List<String>> addresses = new LinkedHashMap<>();
    sites.forEach((site, text) -> addresses.put(site, Splitter.on(',').splitToList(text)));
    return new Deployment(namespace, addresses);
  }

  private CheckReport checkLocally(Checker checker, Scenario localScenario) throws IOException {
    ClusterOptions.Builder options =
        ClusterOptions.newBuilder()
            .setBasePort(basePort)
            .setSize(ClusterOptions.SITE_NAMES.size(), nodesPerSite)
            .setPartitionCount(PARTITIONS_PER_NODE * nodesPerSite);
    nodeOptions.applyTo(options);
    return checker.checkLocalCluster(localScenario, options);
  }

  private static void printReport(CheckReport report, PrintWriter writer) {
    writer.println();
    TextTable evidence = new TextTable("OBSERVED", "");
    report.counts().forEach(evidence::addRow);
    for (CheckReport.Measurement measurement : report.measurements()) {
      String value = String.format(Locale.ROOT, "%.1f", measurement.value()).replace(".0", "");
      evidence.addRow(measurement.name(), value + " " + measurement.unit());
    }
    evidence.print(writer);
    writer.println();
    for (CheckReport.Verdict verdict : report.verdicts()) {
      int count = verdict.violationCount();
      String outcome = count == 0 ? "ok" : count + " violations";
      writer.printf("%-54s%s%n", verdict.promise().getStatement(), outcome);
      verdict.examples().forEach(example -> writer.println("     " + example));
    }
    report.errors().forEach(error -> writer.println("error: " + error));
    writer.printf(
        "%n%s: scenario %s, seed %d%n",
        report.hasPassed() ? "PASSED" : "FAILED", report.scenario(), report.seed());
  }
}
