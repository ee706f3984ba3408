package dev.anabranch.server.config;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;

/** Reads and writes the YAML configuration file of a node. */
public final class ConfigFile {
  private static final ConfigTree DEFAULTS = readDefaults();

  private ConfigFile() {}

  /**
   * Reads {@code file}, applies the overrides in {@code environment} and validates the result.
   * Relative paths are resolved against the file's directory.
   *
   * @throws ConfigException naming the file, line and key of the first problem
   */
  public static NodeConfig readConfig(Path file, Map<String, String> environment) {
    try {
      ConfigTree tree = YamlCodec.parseYaml(Files.readAllBytes(file), file.toString());
      return bindConfig(
          EnvironmentOverrides.applyOverrides(tree, environment),
          file.toAbsolutePath().resolveSibling(""));
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": the configuration file does not exist", e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read the configuration file: " + e, e);
    }
  }

  public static void writeConfig(Path file, NodeConfig config) throws IOException {
    // Defaults are omitted, because an older release refuses a key that it does not know.
    NodeConfig defaults =
        new NodeConfigBuilder(
                config.deployment(), config.getNodeId(), config.dataDirectory(), config.sites())
            .setValue("replicas", config.replicas())
            .build();
    Files.writeString(file, YamlCodec.formatWithoutDefaults(config, defaults));
  }

  /** Formats a {@link NodeConfig}, or a part of one. */
  public static String formatConfig(Object config) {
    return YamlCodec.formatYaml(config);
  }

  static NodeConfig bindConfig(ConfigTree tree, Path baseDirectory) {
    if (tree instanceof ConfigTree.Empty) {
      throw new ConfigException(tree.origin() + ": the configuration is empty");
    }
    ConfigBinder binder = new ConfigBinder(baseDirectory);
    NodeConfig config = binder.bindConfig(DEFAULTS.mergeWith(tree));
    ConfigValidator.validateConfig(config, binder);
    return config;
  }

  private static ConfigTree readDefaults() {
    try {
      String text =
          Resources.toString(
              Resources.getResource(ConfigFile.class, "defaults.yaml"), StandardCharsets.UTF_8);
      return YamlCodec.parseYaml(text, "defaults.yaml");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read defaults.yaml from the class path", e);
    }
  }
}
