package dev.anabranch.cli.admin;

import dev.anabranch.protocol.admin.DropNamespaceRowsRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code namespace drop-rows} command. */
@Command(
    name = "drop-rows",
    description = {
      "Delete a namespace's rows at a site that is excluded from it, or has left it.",
      "An excluded site then copies the current rows. Its other namespaces stay."
    },
    footer = {"", "Example:", "  anabranch namespace drop-rows shipments --site west"})
final class DropRowsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The namespace.")
  private String name;

  @Option(
      names = "--site",
      required = true,
      paramLabel = "SITE",
      description = "The site that has the rows.")
  private String site;

  @Mixin private ConfirmationPrompt confirmation;
  @Mixin private AdminOptions admin;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter prompt = spec.commandLine().getErr();
    prompt
        .printf(
            "This deletes the workflows of namespace %s at site %s. History that only they have remains only in your backups.%n",
            name, site)
        .flush();
    if (!confirmation.requestConfirmation(prompt, site)) {
      return ExitCode.SOFTWARE;
    }
    DropNamespaceRowsRequest request =
        DropNamespaceRowsRequest.newBuilder().setNamespace(name).setSite(site).build();
    admin.callAndPrint(
        stub -> stub.dropNamespaceRows(request),
        (namespace, output) ->
            output.printf(
                "Dropped the rows of namespace %s at site %s.%s%n",
                name,
                site,
                namespace.getSitesList().contains(site)
                    ? " The site now copies the current ones."
                    : ""));
    return ExitCode.OK;
  }
}
