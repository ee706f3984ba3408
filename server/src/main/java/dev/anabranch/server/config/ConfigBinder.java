package dev.anabranch.server.config;

import com.google.common.base.CaseFormat;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts a {@link ConfigTree} to records, and remembers where each key was written. A key is
 * required unless its record component is {@link Nullable}.
 */
final class ConfigBinder {
  private final Map<Type, Function<String, ?>> scalarParsers;
  private final Map<String, String> originsByKeyPath = new HashMap<>();

  /** Relative paths are resolved against {@code baseDirectory}. */
  ConfigBinder(Path baseDirectory) {
    scalarParsers =
        Map.of(
            String.class, text -> text,
            int.class, ConfigBinder::parseInteger,
            boolean.class, ConfigBinder::parseBoolean,
            Address.class, Address::parseAddress,
            ByteSize.class, ByteSize::parseSize,
            Duration.class, Durations::parseDuration,
            Instant.class, ConfigBinder::parseInstant,
            URI.class, ConfigBinder::parseEndpoint,
            Path.class, text -> baseDirectory.resolve(LocalPaths.parsePath(text)).normalize());
  }

  static String getKey(RecordComponent component) {
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_HYPHEN, component.getName());
  }

  NodeConfig bindConfig(ConfigTree tree) {
    return (NodeConfig) bindValue(tree, NodeConfig.class, "");
  }

  /** Creates the error for {@code keyPath}, such as {@code sites[0].name}, of the bound tree. */
  ConfigException createError(String keyPath, String problem) {
    String location = keyPath.isEmpty() ? "" : keyPath + ": ";
    return new ConfigException(originsByKeyPath.get(keyPath) + ": " + location + problem);
  }

  private Object bindValue(ConfigTree tree, Type type, String keyPath) {
    originsByKeyPath.put(keyPath, tree.origin());
    if (type instanceof ParameterizedType listType) {
      return bindList(tree, listType.getActualTypeArguments()[0], keyPath);
    }
    Class<?> valueClass = (Class<?>) type;
    Function<String, ?> parser =
        valueClass.isEnum() ? text -> parseConstant(text, valueClass) : scalarParsers.get(type);
    return parser == null
        ? bindRecord(tree, valueClass, keyPath)
        : bindScalar(tree, parser, keyPath);
  }

  private Object bindScalar(ConfigTree tree, Function<String, ?> parser, String keyPath) {
    if (!(tree instanceof ConfigTree.Scalar scalar) || scalar.text().isBlank()) {
      throw createError(keyPath, "expected a single value");
    }
    try {
      return parser.apply(scalar.text().strip());
    } catch (IllegalArgumentException e) {
      throw createError(keyPath, "invalid value '" + scalar.text() + "': " + e.getMessage());
    }
  }

  private List<Object> bindList(ConfigTree tree, Type itemType, String keyPath) {
    if (tree instanceof ConfigTree.Empty) {
      return List.of();
    }
    if (!(tree instanceof ConfigTree.Sequence sequence)) {
      throw createError(keyPath, "expected a list");
    }
    List<Object> items = new ArrayList<>();
    for (ConfigTree item : sequence.items()) {
      items.add(bindValue(item, itemType, keyPath + "[" + items.size() + "]"));
    }
    return List.copyOf(items);
  }

  private Object bindRecord(ConfigTree tree, Class<?> recordClass, String keyPath) {
    RecordComponent[] components = recordClass.getRecordComponents();
    List<String> keys = Arrays.stream(components).map(ConfigBinder::getKey).toList();
    if (!(tree instanceof ConfigTree.Mapping mapping)) {
      throw createError(keyPath, "expected a mapping with the keys " + String.join(", ", keys));
    }
    String prefix = keyPath.isEmpty() ? "" : keyPath + ".";
    mapping.entries().forEach((key, value) -> originsByKeyPath.put(prefix + key, value.origin()));
    for (String key : mapping.entries().keySet()) {
      if (!keys.contains(key)) {
        throw createError(prefix + key, "unknown key; expected one of " + String.join(", ", keys));
      }
    }
    @Nullable Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      ConfigTree value = mapping.entries().get(keys.get(index));
      boolean optional = components[index].getAnnotatedType().isAnnotationPresent(Nullable.class);
      if (value == null && !optional) {
        throw createError(keyPath, "the required key '" + keys.get(index) + "' is missing");
      }
      if (value != null && !(optional && value instanceof ConfigTree.Empty)) {
        Type type = components[index].getGenericType();
        arguments[index] = bindValue(value, type, prefix + keys.get(index));
      }
    }
    return createRecord(recordClass, arguments);
  }

  private static Object createRecord(Class<?> recordClass, @Nullable Object[] arguments) {
    Class<?>[] parameterTypes =
        Arrays.stream(recordClass.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return recordClass.getConstructor(parameterTypes).newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot construct " + recordClass, e);
    }
  }

  private static int parseInteger(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected an integer", e);
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static URI parseEndpoint(String text) {
    if (!text.matches("https?://[^/@\\s]+/?")) {
      throw new IllegalArgumentException("expected a URL such as https://HOST:PORT");
    }
    return URI.create(text);
  }

  private static Instant parseInstant(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("expected a time such as 2030-01-31T00:00:00Z", e);
    }
  }

  private static Object parseConstant(String text, Class<?> enumClass) {
    List<?> constants = List.of(enumClass.getEnumConstants());
    for (Object constant : constants) {
      if (constant.toString().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw new IllegalArgumentException(
        "expected one of " + constants.toString().toLowerCase(Locale.ROOT));
  }
}
