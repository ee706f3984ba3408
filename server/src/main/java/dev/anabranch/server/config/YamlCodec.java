package dev.anabranch.server.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Parses YAML into a {@link ConfigTree} with line numbers, and formats records as YAML. */
final class YamlCodec {
  private static final int MAX_DEPTH = 16;
  private static final Pattern SEPARATING_SPACES =
      Pattern.compile("(?m)^\\p{Zs}+|(?<=[:,\\[{-])\\h+|\\h+(?=$|[#,\\]}])");
  private static final Pattern PASTED_CHARACTERS = Pattern.compile("[\\p{Cf}“”]|^[‘’]");
  private static final char REPLACEMENT_CHARACTER = 0xfffd;
  private static final ObjectMapper MAPPER = createMapper();

  private YamlCodec() {}

  /** Bytes of another encoding than UTF-8 or UTF-16 are refused only outside comments. */
  static ConfigTree parseYaml(byte[] bytes, String sourceName) {
    boolean hasUtf16Mark = bytes.length > 0 && (bytes[0] == (byte) 0xfe || bytes[0] == (byte) 0xff);
    return parseYaml(new String(bytes, hasUtf16Mark ? UTF_16 : UTF_8), sourceName);
  }

  static ConfigTree parseYaml(String text, String sourceName) {
    try {
      Node root = new Yaml().compose(new StringReader(normalizeSpaces(text)));
      return root == null
          ? new ConfigTree.Empty(sourceName)
          : convertNode(root, sourceName, formatOrigin(root, sourceName), 0);
    } catch (MarkedYAMLException e) {
      int line = e.getProblemMark().getLine() + 1;
      String context = e.getContext() == null ? "" : e.getContext() + ", ";
      throw new ConfigException(
          "%s:%d: invalid YAML: %s%s".formatted(sourceName, line, context, e.getProblem()), e);
    } catch (YAMLException e) {
      throw new ConfigException(sourceName + ": not YAML in UTF-8: " + e.getMessage(), e);
    }
  }

  /** Text that is copied from a web page can have no-break spaces or tabs around its values. */
  private static String normalizeSpaces(String text) {
    return SEPARATING_SPACES
        .matcher(text)
        .replaceAll(spaces -> " ".repeat(spaces.group().length()));
  }

  static String formatYaml(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot format " + value.getClass() + " as YAML", e);
    }
  }

  /** Omits each key of a top-level mapping that has the same value in {@code defaults}. */
  static String formatWithoutDefaults(Object value, Object defaults) {
    JsonNode tree = MAPPER.valueToTree(value);
    JsonNode defaultTree = MAPPER.valueToTree(defaults);
    for (Map.Entry<String, JsonNode> section : tree.properties()) {
      JsonNode defaultSection = defaultTree.path(section.getKey());
      section
          .getValue()
          .properties()
          .removeIf(entry -> entry.getValue().equals(defaultSection.get(entry.getKey())));
    }
    tree.properties()
        .removeIf(section -> section.getValue().isObject() && section.getValue().isEmpty());
    return formatYaml(tree);
  }

  private static ConfigTree convertNode(Node node, String sourceName, String origin, int depth) {
    if (depth > MAX_DEPTH) {
      throw new ConfigException(origin + ": values are nested deeper than " + MAX_DEPTH);
    }
    return switch (node) {
      case MappingNode mapping -> convertMapping(mapping, sourceName, origin, depth);
      case SequenceNode sequence ->
          new ConfigTree.Sequence(
              sequence.getValue().stream()
                  .map(
                      item ->
                          convertNode(item, sourceName, formatOrigin(item, sourceName), depth + 1))
                  .toList(),
              origin);
      case ScalarNode scalar when scalar.getValue().indexOf(REPLACEMENT_CHARACTER) >= 0 ->
          throw new ConfigException(origin + ": the value is not UTF-8; save the file as UTF-8");
      case ScalarNode scalar when !scalar.getTag().equals(Tag.NULL) ->
          convertScalar(scalar, origin);
      default -> new ConfigTree.Empty(origin);
    };
  }

  private static ConfigTree convertScalar(ScalarNode scalar, String origin) {
    Matcher match = PASTED_CHARACTERS.matcher(scalar.getValue());
    if (scalar.isPlain() && match.find()) {
      throw new ConfigException(
          "%s: the value has the invisible character or typographic quote U+%04X; remove it, or enclose the value in ASCII quotes"
              .formatted(origin, match.group().codePointAt(0)));
    }
    return new ConfigTree.Scalar(scalar.getValue(), origin);
  }

  private static ConfigTree convertMapping(
      MappingNode mapping, String sourceName, String origin, int depth) {
    Map<String, ConfigTree> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      String keyOrigin = formatOrigin(tuple.getKeyNode(), sourceName);
      if (!(tuple.getKeyNode() instanceof ScalarNode key)) {
        throw new ConfigException(keyOrigin + ": a key must be plain text");
      }
      ConfigTree value = convertNode(tuple.getValueNode(), sourceName, keyOrigin, depth + 1);
      ConfigTree previous = entries.put(key.getValue(), value);
      if (previous != null) {
        throw new ConfigException(
            "%s: %s: duplicate key, first set at %s"
                .formatted(keyOrigin, key.getValue(), previous.origin()));
      }
    }
    return new ConfigTree.Mapping(entries, origin);
  }

  private static String formatOrigin(Node node, String sourceName) {
    return sourceName + ":" + (node.getStartMark().getLine() + 1);
  }

  private static ObjectMapper createMapper() {
    SimpleModule scalars =
        new SimpleModule()
            .addSerializer(Address.class, ToStringSerializer.instance)
            .addSerializer(ByteSize.class, ToStringSerializer.instance)
            .addSerializer(Path.class, ToStringSerializer.instance)
            .addSerializer(Instant.class, ToStringSerializer.instance)
            .addSerializer(Duration.class, new DurationSerializer());
    return YAMLMapper.builder()
        .addModule(scalars)
        .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
        .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
        .defaultPropertyInclusion(
            JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
        .build();
  }

  private static final class DurationSerializer extends JsonSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      output.writeString(Durations.formatDuration(value));
    }
  }
}
