package dev.anabranch.cli.admin;

import picocli.CommandLine.Option;

/** The {@code --namespace} mixin of the commands that act inside one namespace. */
final class NamespaceOption {
  @Option(
      names = {"-n", "--namespace"},
      paramLabel = "NAME",
      defaultValue = "default",
      description = "The namespace. Default: default.")
  private String name;

  String getName() {
    return name;
  }
}
