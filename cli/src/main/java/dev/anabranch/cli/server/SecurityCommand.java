package dev.anabranch.cli.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.server.api.security.Authenticator;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.SecurityConfig;
import dev.anabranch.testkit.certificate.TestAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates test certificates and API keys. */
@Command(
    name = "security",
    description = "Create test certificates and API keys.",
    footer = {
      "",
      "Examples:",
      "  anabranch security create-certificates --config node.yaml --dir tls",
      "  anabranch security create-api-key workers --permission default:writer"
    })
public final class SecurityCommand {
  private static final int API_KEY_BYTES = 32;

  @Command(
      name = "create-certificates",
      description = "Create a test CA, and a certificate and key for each site of a configuration.")
  void createCertificates(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The configuration of any node.")
          Path configFile,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The output directory.")
          Path outputDirectory,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "A further name or IP address that clients dial. Repeatable.")
          @Nullable List<String> extraHosts,
      @Mixin OutputOptions output)
      throws IOException, GeneralSecurityException {
    NodeConfig config = ConfigFile.readConfig(configFile, System.getenv());
    List<Path> files =
        new ArrayList<>(List.of(Files.createDirectories(outputDirectory).resolve("ca.pem")));
    checkArgument(
        !Files.exists(files.getFirst()),
        "%s already exists; use an empty directory",
        files.getFirst());
    TestAuthority authority = new TestAuthority();
    authority.writeAuthorityCertificate(files.getFirst());
    for (NodeConfig.Site site : config.sites()) {
      Set<String> hosts =
          new LinkedHashSet<>(
              List.of("*." + site.name() + "." + config.deployment(), "localhost", "127.0.0.1"));
      site.nodes().forEach(node -> hosts.add(node.peerAddress().host()));
      hosts.addAll(Objects.requireNonNullElse(extraHosts, List.of()));
      Path certificateFile = outputDirectory.resolve(site.name() + "-certificate.pem");
      Path keyFile = outputDirectory.resolve(site.name() + "-key.pem");
      authority.issueCertificate(List.copyOf(hosts), certificateFile, keyFile);
      files.addAll(List.of(certificateFile, keyFile));
    }
    output.print(
        files.stream().map(Path::toString).toList(),
        writer -> files.forEach(file -> writer.println("Created " + file)));
  }

  @Command(
      name = "create-api-key",
      description = "Create an API key, and print it with its entry for the configuration.")
  void createApiKey(
      @Parameters(paramLabel = "NAME", description = "The caller's name in the audit log.")
          String name,
      @Option(
              names = "--permission",
              required = true,
              paramLabel = "NAMESPACE:ROLE",
              description =
                  "The role is reader, writer or admin. The namespace '*' is all. Repeatable.")
          List<String> permissions,
      @Mixin OutputOptions output) {
    for (String permission : permissions) {
      checkArgument(
          SecurityConfig.isValidPermission(permission),
          "--permission is '%s', expected %s",
          permission,
          SecurityConfig.PERMISSION_FORMAT);
    }
    byte[] randomBytes = new byte[API_KEY_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    String key = "anbr_" + HexFormat.of().formatHex(randomBytes);
    SecurityConfig.ApiKey entry =
        new SecurityConfig.ApiKey(name, Authenticator.computeDigest(key), permissions, null);
    output.print(
        ImmutableMap.of(
            "key", key, "name", name, "sha256", entry.sha256(), "permissions", permissions),
        writer ->
            writer.printf(
                "The key, which is stored nowhere:%n%n  %s%n%nAdd this to security.api-keys on every node:%n%n%s",
                key, ConfigFile.formatConfig(List.of(entry)).indent(2)));
  }
}
