package dev.anabranch.cli.admin;

import com.google.protobuf.util.Durations;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.DrainSiteRequest;
import dev.anabranch.protocol.admin.DrainSiteResponse;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.NamespaceTargets;
import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves every namespace away from a site, and keeps failovers from choosing it. */
@Command(
    name = "drain",
    description = {
      "Move a site's namespaces away gracefully, and keep it from becoming active.",
      "The site keeps replicating and voting. Repeat the command if a namespace could not move."
    },
    footer = {"", "Example:", "  anabranch site drain east --address west-1:7233"})
public final class DrainCommand implements Callable<Integer> {
  private static final int CONCURRENT_FAILOVER_COUNT = 8;

  @Parameters(paramLabel = "SITE", description = "The site to empty.")
  private String site;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description =
          "Limits each namespace's wait for low lag, and then its write pause. Default: 5s.")
  private Duration timeout;

  @Mixin private AdminOptions admin;

  /** {@code activeSite} is the drained site if the namespace has not moved. */
  record Move(String namespace, String activeSite, List<String> failures) {}

  record Result(List<Move> moves) {}

  /** Ends a drain. */
  @Command(
      name = "undrain",
      description = "Let a drained site become active again. No namespace moves back by itself.")
  public static final class Undrain implements Runnable {
    @Parameters(paramLabel = "SITE", description = "The drained site.")
    private String site;

    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.callAndPrint(
          stub ->
              stub.drainSite(DrainSiteRequest.newBuilder().setSite(site).setUndrain(true).build()),
          (_, output) -> output.printf("Site %s can become active again.%n", site));
    }
  }

  @Override
  public Integer call() {
    Result result = admin.openStub(this::moveNamespaces);
    long remainingCount =
        result.moves().stream().filter(move -> move.activeSite().equals(site)).count();
    admin.printResult(result, (_, output) -> printMoves(result.moves(), remainingCount, output));
    return remainingCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Result moveNamespaces(AdminServiceBlockingStub stub) {
    DrainSiteResponse response =
        stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT)
            .drainSite(DrainSiteRequest.newBuilder().setSite(site).build());
    return new Result(
        response.getNamespacesList().stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_FAILOVER_COUNT, targets -> moveNamespace(stub, targets)))
            .toList());
  }

  private Move moveNamespace(AdminServiceBlockingStub stub, NamespaceTargets targets) {
    List<String> failures = new ArrayList<>();
    for (String targetSite : targets.getTargetSitesList()) {
      try {
        stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT.plus(timeout.multipliedBy(2)))
            .failoverNamespace(
                FailoverNamespaceRequest.newBuilder()
                    .setNamespace(targets.getNamespace())
                    .setTargetSite(targetSite)
                    .setTimeout(Durations.fromMillis(timeout.toMillis()))
                    .setReason("the drain of site " + site)
                    .build());
        return new Move(targets.getNamespace(), targetSite, failures);
      } catch (StatusRuntimeException e) {
        failures.add(targetSite + ": " + e.getStatus().getDescription());
      }
    }
    return new Move(
        targets.getNamespace(),
        site,
        failures.isEmpty() ? List.of("It has no other site in service.") : failures);
  }

  private void printMoves(List<Move> moves, long remainingCount, PrintWriter output) {
    if (!moves.isEmpty()) {
      TextTable table = new TextTable("NAMESPACE", "ACTIVE SITE", "FAILURES");
      moves.forEach(
          move ->
              table.addRow(move.namespace(), move.activeSite(), String.join(" ", move.failures())));
      table.print(output);
    }
    output.printf(
        "Site %s is drained. Namespaces that are still active there: %d.%n", site, remainingCount);
  }
}
