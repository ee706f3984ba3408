package dev.anabranch.cli.admin;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.admin.ListNamespacesRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code namespace} commands. */
@Command(
    name = "namespace",
    description = "Create, inspect and fail over namespaces.",
    subcommands = {
      NamespaceCommand.CreateCommand.class,
      NamespaceCommand.ListCommand.class,
      NamespaceCommand.DescribeCommand.class,
      NamespaceCommand.UpdateCommand.class,
      NamespaceCommand.FailoverCommand.class,
      NamespaceCommand.RetireSiteCommand.class,
      DeclareLostCommand.class,
      DropRowsCommand.class,
    })
public final class NamespaceCommand {
  private NamespaceCommand() {}

  @Command(
      name = "create",
      description = "Create a namespace.",
      footer = {"", "Example:", "  anabranch namespace create shipments --active-site west"})
  static final class CreateCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    private String name;

    @Option(
        names = "--active-site",
        paramLabel = "SITE",
        description = "Default: the site at --address.")
    private String activeSite = "";

    @Option(
        names = "--sites",
        split = ",",
        paramLabel = "SITE",
        description = "The sites that store it. Default: all.")
    private List<String> sites = new ArrayList<>();

    @Mixin private SettingsOptions settings;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      CreateNamespaceRequest request =
          CreateNamespaceRequest.newBuilder()
              .setNamespace(name)
              .setActiveSite(activeSite)
              .addAllSites(sites)
              .setSettings(settings.buildUpdate())
              .build();
      admin.callAndPrint(stub -> stub.createNamespace(request), NamespacePrinter::printRecord);
    }
  }

  @Command(name = "list", description = "List the namespaces and their active sites.")
  static final class ListCommand implements Runnable {
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.callAndPrint(
          stub -> stub.listNamespaces(ListNamespacesRequest.getDefaultInstance()),
          NamespacePrinter::printList);
    }
  }

  @Command(
      name = "describe",
      description = "Show a namespace's lease, replication lag, failovers and lag windows.",
      footer = {"", "Example:", "  anabranch namespace describe default --partitions"})
  static final class DescribeCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    private String name;

    @Option(names = "--partitions", description = "Also show each partition.")
    private boolean includePartitions;

    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      DescribeNamespaceRequest request =
          DescribeNamespaceRequest.newBuilder()
              .setNamespace(name)
              .setIncludePartitions(includePartitions)
              .build();
      admin.callAndPrint(
          stub -> stub.describeNamespace(request), NamespacePrinter::printDescription);
    }
  }

  @Command(
      name = "update",
      description = "Change a namespace's settings or sites.",
      footer = {"", "Example:", "  anabranch namespace update default --forward-writes=true"})
  static final class UpdateCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    private String name;

    @Option(
        names = "--sites",
        split = ",",
        paramLabel = "SITE",
        description = "All sites that must store it. The change completes in the background.")
    private List<String> sites = new ArrayList<>();

    @Mixin private SettingsOptions settings;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      UpdateNamespaceRequest request =
          UpdateNamespaceRequest.newBuilder()
              .setNamespace(name)
              .addAllSites(sites)
              .setSettings(settings.buildUpdate())
              .build();
      admin.callAndPrint(
          stub -> stub.updateNamespace(request),
          (namespace, output) -> {
            NamespacePrinter.printRecord(namespace, output);
            if (request.getSettings().hasRetention()
                && namespace.getSettings().hasPreviousRetention()) {
              RetentionPrinter.printDeletions(namespace, admin, output);
            }
          });
    }
  }

  @Command(
      name = "failover",
      description = "Move a namespace to another site. Without --force, nothing rolls back.",
      footer = {"", "Example:", "  anabranch namespace failover default --to west"})
  static final class FailoverCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The namespace.")
    private String name;

    @Option(names = "--to", required = true, paramLabel = "SITE", description = "The target site.")
    private String targetSite;

    @Option(
        names = "--force",
        description = "Do not wait for replication. Events that the target lacks can roll back.")
    private boolean force;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        defaultValue = "5s",
        description = "Limits the wait for low lag, and then the write pause. Default: 5s.")
    private Duration timeout;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Kept in the failover record.")
    private String reason = "";

    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      FailoverNamespaceRequest request =
          FailoverNamespaceRequest.newBuilder()
              .setNamespace(name)
              .setTargetSite(targetSite)
              .setForce(force)
              .setTimeout(Durations.fromMillis(timeout.toMillis()))
              .setReason(reason)
              .build();
      Duration callTimeout = AdminOptions.CALL_TIMEOUT.plus(timeout.multipliedBy(2));
      FailoverNamespaceResponse response =
          admin.openStub(stub -> stub.withDeadlineAfter(callTimeout).failoverNamespace(request));
      admin.printResult(response, NamespacePrinter::printFailover);
    }
  }

  @Command(
      name = "retire-site",
      description = {
        "Remove a site that is lost for good from all namespaces.",
        "What only that site stored is lost. It rejoins after 'site init' on empty disks."
      })
  static final class RetireSiteCommand implements Runnable {
    @Parameters(paramLabel = "SITE", description = "The lost site.")
    private String site;

    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.callAndPrint(
          stub -> stub.retireSite(RetireSiteRequest.newBuilder().setSite(site).build()),
          (record, output) -> output.println("Site " + record.getName() + " is retired."));
    }
  }
}
