package dev.anabranch.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConfigFileTest {
  private static final String MINIMAL_CONFIG =
      """
      deployment: example
      site: east
      node: east-1
      data-directory: data
      sites:
        - name: east
          nodes:
            - {name: east-1, peer-address: 127.0.0.1:7234, zone: no}
            - {name: east-2, peer-address: 127.0.0.2:7234}
      """;

  @TempDir private Path directory;

  @Test
  void appliesDefaultsAndResolvesPathsAgainstTheFile() throws IOException {
    NodeConfig config = readConfig(MINIMAL_CONFIG, Map.of());

    assertThat(config.partitions()).isEqualTo(128);
    assertThat(config.listen().client()).isEqualTo(new Address("127.0.0.1", 7233));
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.sites().getFirst().nodes().getFirst().zone()).isEqualTo("no");
  }

  @Test
  void writesNoDefaultThatAnOlderReleaseCouldRefuse() throws IOException {
    NodeConfig config = readConfig(MINIMAL_CONFIG + "resources: {event-loops: 3}", Map.of());
    Path file = directory.resolve("written.yaml");

    ConfigFile.writeConfig(file, config);

    assertThat(file)
        .content()
        .contains("event-loops: 3")
        .doesNotContain("log-segment-size", "retention");
  }

  @Test
  void readsWhatItWrites() throws IOException {
    NodeConfig.SiteNode node = new NodeConfig.SiteNode("n1", new Address("::1", 9), null);
    SecurityConfig.ApiKey key =
        new SecurityConfig.ApiKey("ci", "0".repeat(64), List.of("*:admin"), Instant.EPOCH);
    NodeConfig config =
        new NodeConfigBuilder(
                "d",
                new NodeId("s", "n1"),
                directory,
                List.of(new NodeConfig.Site("s", List.of(node))))
            .setValue("replicas", 1)
            .setValue("namespaces", List.of(new NodeConfig.InitialNamespace("default", "s")))
            .setValue("security.api-keys", List.of(key))
            .setValue("membership.dead-node-timeout", Duration.ofSeconds(90))
            .build();

    assertThat(config.security().apiKeys()).containsExactly(key);
    assertThat(readConfig(ConfigFile.formatConfig(config), Map.of())).isEqualTo(config);
  }

  @Test
  void environmentOverridesTheFile() throws IOException {
    NodeConfig config =
        readConfig(
            MINIMAL_CONFIG + "listen: {client: 127.0.0.1:1, http: 127.0.0.1:2}",
            Map.of(
                "ANABRANCH_LISTEN_CLIENT", "[::1]:9000",
                "ANABRANCH_RESOURCES_STORE_MEMORY", "1.5 GiB",
                "ANABRANCH_NAMESPACES", "[{name: a, active-site: east}]"));

    assertThat(config.listen().client()).isEqualTo(new Address("::1", 9000));
    assertThat(config.listen().http().port()).isEqualTo(2);
    assertThat(config.resources().storeMemory().bytes()).isEqualTo(3L << 29);
    assertThat(config.namespaces()).containsExactly(new NodeConfig.InitialNamespace("a", "east"));
  }

  @Test
  void aNodeThatListsOnlyItselfCannotPromiseReplicas() {
    assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG.replaceFirst(".*east-2.*", ""), Map.of()))
        .hasMessageContaining(":3: node: site east lists no other node, but replicas is 3");
  }

  @Test
  void invalidOverrideNamesTheVariable() {
    assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG, Map.of("ANABRANCH_PARTITIONS", "many")))
        .hasMessage("ANABRANCH_PARTITIONS: partitions: invalid value 'many': expected an integer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitons: 8                              | :10: partitons: unknown key
          partitions: 0                             | :10: partitions: the value must be from 1 to
          partitions:                               | :10: partitions: expected a single value
          replicas: 2                               | :10: replicas: expected 1, 3 or 5, found 2
          site: west                                | :10: site: duplicate key, first set at
          listen: {client: localhost}               | :10: listen.client: invalid value 'localhost'
          listen: {client: 127.0.0.1:7234}          | listen.peer: duplicate value
          membership: {dead-node-timeout: 30}       | :10: membership.dead-node-timeout: invalid
          log: {format: xml}                        | :10: log.format: invalid value 'xml'
          namespaces: [{name: a, active-site: west}]| :10: namespaces[0].active-site: 'west' is not
          namespaces: [{name: a}]                   | :10: namespaces[0]: the required key 'active-
          log: [                                    | :10: invalid YAML
          log: &cycle [*cycle]                      | :10: values are nested deeper
          """)
  void errorNamesTheKeyAndTheLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG + line, Map.of()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "~/x",
        "~ann/x",
        "${DIR}/x",
        "/srv/$NODE",
        "$(pwd)/x",
        "%DIR%/x",
        "/srv/{{ node }}",
        "s3://bucket/east",
        "file:///srv/x",
        "nas:/export",
        "ann@10.0.0.1:data",
        "C:\\data",
        "\"/srv/x\""
      })
  void refusesAPathThatNeedsInterpretation(String path) {
    assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG, Map.of("ANABRANCH_DATA_DIRECTORY", path)))
        .hasMessageContaining("data-directory: invalid value '" + path + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"my data", "./~", "./s3:", "x~1", "backup-2030-01-31T12:30:00", "a@b", "ann's"})
  void acceptsAnUnusualLocalPath(String path) throws IOException {
    assertThat(readConfig(MINIMAL_CONFIG, Map.of("ANABRANCH_DATA_DIRECTORY", path)).dataDirectory())
        .isEqualTo(directory.resolve(path).normalize());
  }

  @Test
  void readsNoBreakSpacesAsSeparators() throws IOException {
    assertThat(readConfig(MINIMAL_CONFIG.replace(' ', (char) 0xa0), Map.of()))
        .isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));
  }

  @Test
  void ignoresTabsAndNoBreakSpacesAroundValues() throws IOException {
    String text = MINIMAL_CONFIG.replace(": ", ":\t").replace("\n", (char) 0xa0 + "\r\n");

    assertThat(readConfig(text, Map.of())).isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));
  }

  @Test
  void ignoresTabsAndNoBreakSpacesInsideBraces() throws IOException {
    for (char space : new char[] {'\t', 0xa0}) {
      String text =
          MINIMAL_CONFIG
              .replace("{", "{" + space)
              .replace(",", space + ",")
              .replace("}", space + "}");

      assertThat(text).isNotEqualTo(MINIMAL_CONFIG);
      assertThat(readConfig(text, Map.of())).isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));
    }
  }

  @Test
  void refusesAnInvisibleCharacterOrATypographicQuoteInAnUnquotedValue() {
    assertThatThrownBy(() -> readConfig("data-directory: data" + (char) 0x200b, Map.of()))
        .hasMessageContainingAll(":1: ", "U+200B");
    assertThatThrownBy(() -> readConfig("data-directory: “data”", Map.of()))
        .hasMessageContainingAll(":1: ", "U+201C");
  }

  @Test
  void keepsATypographicQuoteInAQuotedValue() throws IOException {
    String text = MINIMAL_CONFIG.replaceFirst("data-directory: .*", "data-directory: \"“data”\"");

    assertThat(YamlCodec.parseYaml(text, "node.yaml").toString()).contains("“data”");
  }

  @Test
  void readsUtf8WithAByteOrderMark() throws IOException {
    assertThat(readConfig((char) 0xfeff + MINIMAL_CONFIG, Map.of()))
        .isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));
  }

  @Test
  void refusesWindows1252OnlyInAValueAndNamesItsLine() throws IOException {
    Path file = directory.resolve("windows.yaml");
    Charset charset = Charset.forName("windows-1252");
    Files.writeString(file, "# Zürich\n" + MINIMAL_CONFIG, charset);
    assertThat(ConfigFile.readConfig(file, Map.of()))
        .isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));

    Files.writeString(file, "# Zürich\ndata-directory: /srv/zürich\n", charset);

    assertThatThrownBy(() -> ConfigFile.readConfig(file, Map.of()))
        .hasMessageContaining("windows.yaml:2: the value is not UTF-8");
  }

  @Test
  void readsUtf16WithWindowsLineEndings() throws IOException {
    Path file = directory.resolve("windows.yaml");
    Files.writeString(file, MINIMAL_CONFIG.replace("\n", "\r\n"), StandardCharsets.UTF_16);

    assertThat(ConfigFile.readConfig(file, Map.of()))
        .isEqualTo(readConfig(MINIMAL_CONFIG, Map.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "500ms, PT0.5S",
    "1h30m, PT1H30M",
    "5 minutes, PT5M",
    "1.5s, PT1.5S",
    "0, PT0S",
    "2w, P14D",
    "7y, P2555D"
  })
  void parsesDurations(String text, Duration expected) {
    assertThat(Durations.parseDuration(text)).isEqualTo(expected);
    assertThat(Durations.parseDuration(Durations.formatDuration(expected))).isEqualTo(expected);
  }

  private NodeConfig readConfig(String text, Map<String, String> environment) throws IOException {
    return ConfigFile.readConfig(Files.writeString(directory.resolve("n.yaml"), text), environment);
  }
}
