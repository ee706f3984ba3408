package dev.anabranch.cli.tool;

import dev.anabranch.testkit.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that apply to each node of a new local cluster. */
final class NodeOptions {
  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      showDefaultValue = Visibility.NEVER,
      description = "A JVM option for each node, such as --jvm-option=-Xmx2g.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A value for each node's configuration, such as log.level=debug.")
  private Map<String, String> settings = new LinkedHashMap<>();

  void applyTo(ClusterOptions.Builder options) {
    options.addJvmOptions(jvmOptions).addSettings(settings);
  }
}
