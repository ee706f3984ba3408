package dev.anabranch.server.config;

import dev.anabranch.cluster.transport.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Creates a {@link NodeConfig} in code, with the defaults and the validation of a file. */
public final class NodeConfigBuilder {
  private static final String ORIGIN = "generated configuration";

  private ConfigTree tree = new ConfigTree.Mapping(Map.of(), ORIGIN);

  public NodeConfigBuilder(
      String deployment, NodeId node, Path dataDirectory, List<NodeConfig.Site> sites) {
    setValue("deployment", deployment);
    setValue("site", node.site());
    setValue("node", node.name());
    setValue("data-directory", dataDirectory);
    setValue("sites", sites);
  }

  /**
   * Sets the dotted {@code keyPath}, such as {@code resources.event-loops}. The value is text as in
   * a file, or has the type of the key's record component.
   */
  public NodeConfigBuilder setValue(String keyPath, Object value) {
    ConfigTree valueTree = YamlCodec.parseYaml(YamlCodec.formatYaml(value), ORIGIN);
    tree = tree.mergeWith(ConfigTree.createPath(keyPath, valueTree, ORIGIN));
    return this;
  }

  public NodeConfig build() {
    return ConfigFile.bindConfig(tree, Path.of("").toAbsolutePath());
  }
}
