package dev.anabranch.cli.server;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.cli.AddressOptions;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.admin.DrainCommand;
import dev.anabranch.protocol.node.InitSiteRequest;
import dev.anabranch.protocol.node.InitSiteResponse;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code site} commands. */
@Command(
    name = "site",
    description = "Found a site, or drain it for maintenance.",
    subcommands = {DrainCommand.class, DrainCommand.Undrain.class},
    footer = {"", "Examples:", "  anabranch site init east --address east-1:7233"})
public final class SiteCommand {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  @Command(
      name = "init",
      description = {
        "Found a site on its running, empty nodes.",
        "Run it once for a new site, and again only if all disks of the site are lost. Never run it at every start: it declares that no other nodes have the site's data."
      })
  void initSite(
      @Parameters(paramLabel = "SITE", description = "The site of the node at --address.")
          String site,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "60s",
              description = "How long to wait for nodes that are starting. Default: 60s.")
          Duration timeout,
      @Mixin AddressOptions address,
      @Mixin OutputOptions output) {
    InitSiteRequest request = InitSiteRequest.newBuilder().setSite(site).build();
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        InitSiteResponse response =
            address.callSite(
                channel ->
                    NodeServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(CALL_TIMEOUT)
                        .initSite(request));
        output.print(response, writer -> printResponse(site, response, writer));
        return;
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNAVAILABLE
            || stopwatch.elapsed().compareTo(timeout) >= 0) {
          throw e;
        }
      }
      if (isFirstAttempt) {
        output.printProgress("Waiting for every node of site " + site + " to start");
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  private static void printResponse(String site, InitSiteResponse response, PrintWriter writer) {
    String nodes = String.join(", ", response.getNodeNamesList());
    if (!response.getFounded()) {
      writer.printf("Site %s already exists on %s. Nothing has changed.%n", site, nodes);
    } else if (response.getBackupId().isEmpty()) {
      writer.printf("Founded site %s on %s.%n", site, nodes);
    } else {
      writer.printf(
          "Founded site %s on %s, from backup %s.%n", site, nodes, response.getBackupId());
    }
  }
}
