package dev.anabranch.cli;

import dev.anabranch.cli.admin.ArchiveCommand;
import dev.anabranch.cli.admin.NamespaceCommand;
import dev.anabranch.cli.admin.RollbackCommand;
import dev.anabranch.cli.admin.TaskQueueCommand;
import dev.anabranch.cli.admin.UpgradeCommand;
import dev.anabranch.cli.admin.WorkflowCommand;
import dev.anabranch.cli.backup.BackupCommand;
import dev.anabranch.cli.server.DevCommand;
import dev.anabranch.cli.server.NodeCommand;
import dev.anabranch.cli.server.SecurityCommand;
import dev.anabranch.cli.server.ServerCommand;
import dev.anabranch.cli.server.SiteCommand;
import dev.anabranch.cli.tool.BenchCommand;
import dev.anabranch.cli.tool.CheckCommand;
import dev.anabranch.cli.tool.ClusterCommand;
import dev.anabranch.cli.tool.DemoCommand;
import dev.anabranch.cli.tool.ScaleLoadCommand;
import dev.anabranch.cli.tool.TimeOperationsCommand;
import dev.anabranch.cli.tool.TimeQueriesCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The root command. Exit codes: 0 for success, 1 for a failure, 2 for invalid arguments. */
@Command(
    name = "anabranch",
    description = "A multi-site durable workflow engine, compatible with Temporal's API.",
    mixinStandardHelpOptions = true,
    versionProvider = AnabranchCommand.VersionProvider.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    synopsisSubcommandLabel = "COMMAND")
public final class AnabranchCommand {
  private static final String[] EXAMPLES = {
    "",
    "Examples:",
    "  anabranch demo                    Run shipments through a site failure",
    "  anabranch dev                     Start one node on 127.0.0.1:7233",
    "  anabranch cluster up --dir sites  Start three local sites",
    "  source <(anabranch completion)    Enable completion in bash or zsh",
  };

  private AnabranchCommand() {}

  public static void main(String[] arguments) {
    // The class path of these two commands lacks the classes that the others refer to.
    boolean runsNode = arguments.length > 0 && Set.of("server", "dev").contains(arguments[0]);
    CommandLine commandLine =
        runsNode
            ? createCommandLine(List.of(DevCommand.class, ServerCommand.class))
            : createCommandLine();
    System.exit(commandLine.execute(arguments));
  }

  /** Returns the parser with all subcommands, converters and error handlers. */
  public static CommandLine createCommandLine() {
    return createCommandLine(
        List.of(
            DemoCommand.class,
            DevCommand.class,
            ServerCommand.class,
            SiteCommand.class,
            NodeCommand.class,
            SecurityCommand.class,
            BackupCommand.class,
            UpgradeCommand.class,
            NamespaceCommand.class,
            ArchiveCommand.class,
            RollbackCommand.class,
            WorkflowCommand.class,
            TaskQueueCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            ScaleLoadCommand.class,
            TimeOperationsCommand.class,
            TimeQueriesCommand.class,
            CheckCommand.class,
            SimulateCommand.class,
            HelpCommand.class));
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new AnabranchCommand());
    subcommands.forEach(commandLine::addSubcommand);
    CommandLine completion = new CommandLine(new GenerateCompletion());
    completion
        .getCommandSpec()
        .usageMessage()
        .description("Print a bash and zsh completion script.");
    commandLine.addSubcommand("completion", completion);
    // Set after the subcommands are added, so that they do not inherit it.
    commandLine.getCommandSpec().usageMessage().footer(EXAMPLES);
    ErrorPrinter errorPrinter = new ErrorPrinter();
    return commandLine
        .registerConverter(Duration.class, new DurationConverter())
        .registerConverter(Path.class, new PathConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorPrinter)
        .setExecutionExceptionHandler(errorPrinter);
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = AnabranchCommand.class.getPackage().getImplementationVersion();
      return new String[] {"anabranch " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
