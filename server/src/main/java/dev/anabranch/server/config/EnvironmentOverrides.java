package dev.anabranch.server.config;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Reads overrides from the environment. The variable for the key {@code listen.client} is {@code
 * ANABRANCH_LISTEN_CLIENT}. A list is written in YAML's flow style.
 */
final class EnvironmentOverrides {
  private static final String VARIABLE_PREFIX = "ANABRANCH_";

  private EnvironmentOverrides() {}

  static ConfigTree applyOverrides(ConfigTree tree, Map<String, String> environment) {
    return applyOverrides(tree, environment, NodeConfig.class, "");
  }

  private static ConfigTree applyOverrides(
      ConfigTree tree, Map<String, String> environment, Class<?> section, String keyPrefix) {
    ConfigTree result = tree;
    for (RecordComponent component : section.getRecordComponents()) {
      String keyPath = keyPrefix + ConfigBinder.getKey(component);
      String variable = VARIABLE_PREFIX + keyPath.replaceAll("[.-]", "_").toUpperCase(Locale.ROOT);
      String text = environment.get(variable);
      if (isSection(component.getType())) {
        result = applyOverrides(result, environment, component.getType(), keyPath + ".");
      } else if (text != null) {
        ConfigTree value =
            component.getType() == List.class
                ? YamlCodec.parseYaml(text, variable)
                : new ConfigTree.Scalar(text, variable);
        result = result.mergeWith(ConfigTree.createPath(keyPath, value, tree.origin()));
      }
    }
    return result;
  }

  private static boolean isSection(Class<?> type) {
    return type.isRecord() && type != Address.class && type != ByteSize.class;
  }
}
