package dev.anabranch.server.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An untyped configuration value. {@code origin} says where it was written, such as {@code
 * node.yaml:12} or the name of an environment variable.
 */
sealed interface ConfigTree {
  String origin();

  /** Returns this value with the keys of {@code overrides} replaced. Only mappings are merged. */
  default ConfigTree mergeWith(ConfigTree overrides) {
    if (!(this instanceof Mapping base)) {
      return overrides;
    }
    if (overrides instanceof Empty) {
      return base;
    }
    if (!(overrides instanceof Mapping overriding)) {
      return overrides;
    }
    Map<String, ConfigTree> entries = new LinkedHashMap<>(base.entries());
    overriding.entries().forEach((key, value) -> entries.merge(key, value, ConfigTree::mergeWith));
    return new Mapping(entries, overriding.origin());
  }

  /** Returns a tree that has only {@code value}, at the dotted {@code keyPath}. */
  static ConfigTree createPath(String keyPath, ConfigTree value, String mappingOrigin) {
    ConfigTree tree = value;
    for (String key : List.of(keyPath.split("\\.")).reversed()) {
      tree = new Mapping(Map.of(key, tree), mappingOrigin);
    }
    return tree;
  }

  /** The text as it was written, so that {@code no} and {@code 010} stay names. */
  record Scalar(String text, String origin) implements ConfigTree {}

  record Sequence(List<ConfigTree> items, String origin) implements ConfigTree {}

  record Mapping(Map<String, ConfigTree> entries, String origin) implements ConfigTree {}

  record Empty(String origin) implements ConfigTree {}
}
