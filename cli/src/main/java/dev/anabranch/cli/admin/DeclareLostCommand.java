package dev.anabranch.cli.admin;

import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostResponse;
import dev.anabranch.protocol.admin.ListNamespacesResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code namespace declare-lost} command. */
@Command(
    name = "declare-lost",
    description = "Resume writes at the site at --address while all other sites are down.",
    footer = {
      "",
      "Example:",
      "  anabranch namespace declare-lost east central --address west-1:7233"
    })
final class DeclareLostCommand implements Callable<Integer> {
  private static final String RISKS =
      """
      At risk:
      - What this site has not received rolls back, even if it was confirmed or multi-site. Its steps can
        run again. Its signals are delivered if a lost site returns with its disks.
      - If the other sites run without a link to this one, two sites write and dispatch at once. Keep
        them stopped, and later start one at a time with a link to this site.
      - New writes are stored at this site alone. Multi-site writes and steps wait for a second site.
      """;

  @Parameters(
      paramLabel = "SITE",
      arity = "1..*",
      description = "Every other site that is not retired.")
  private List<String> lostSites = new ArrayList<>();

  @Option(names = "--reason", paramLabel = "TEXT", description = "Kept in the failover records.")
  private String reason = "";

  @Mixin private ConfirmationPrompt confirmation;

  @Mixin private AdminOptions admin;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    DeclareSitesLostResponse preview = sendRequest(false);
    String site = preview.getSurvivingSite();
    PrintWriter prompt = spec.commandLine().getErr();
    prompt.println("Site " + site + " will become active, without a lease, for these namespaces:");
    NamespacePrinter.printList(
        ListNamespacesResponse.newBuilder().addAllNamespaces(preview.getNamespacesList()).build(),
        prompt);
    prompt.println(RISKS);
    if (!confirmation.requestConfirmation(prompt, site)) {
      return ExitCode.SOFTWARE;
    }
    admin.printResult(
        sendRequest(true),
        (response, output) ->
            output.println(
                "The sites "
                    + lostSites
                    + " are declared lost. Site "
                    + response.getSurvivingSite()
                    + " is active."));
    return ExitCode.OK;
  }

  private DeclareSitesLostResponse sendRequest(boolean confirmed) {
    DeclareSitesLostRequest request =
        DeclareSitesLostRequest.newBuilder()
            .addAllLostSites(lostSites)
            .setReason(reason)
            .setConfirmed(confirmed)
            .build();
    return admin.openStub(
        stub -> stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).declareSitesLost(request));
  }
}
