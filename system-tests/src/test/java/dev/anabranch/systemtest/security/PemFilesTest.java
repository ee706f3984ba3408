package dev.anabranch.systemtest.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfig.Site;
import dev.anabranch.server.config.NodeConfig.SiteNode;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.config.SecurityConfig;
import dev.anabranch.testkit.certificate.TestAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PEM files as editors, templates and CAs write them. */
final class PemFilesTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"key.pem", "node.pem", "ca.pem"})
  void acceptsAByteOrderMark(String fileName) throws Exception {
    assertFilesLoad(fileName, text -> "\uFEFF" + text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key.pem", "node.pem", "ca.pem"})
  void acceptsTrailingWhitespace(String fileName) throws Exception {
    assertFilesLoad(fileName, text -> text.replace("\n", " \t\r\n"));
  }

  @ParameterizedTest
  @CsvSource({
    "east-1.east.example, true, false, true, TLS client authentication",
    "east-1.east.example, false, true, true, TLS server authentication",
    "east-2.east.example, true, true, true, lacks the DNS name east-1.east.example",
    "east-1.east.example, true, true, false, PKIX path"
  })
  void refusesAPeerCertificateThatNoPeerAccepts(
      String name,
      boolean allowsServer,
      boolean allowsClient,
      boolean isTrusted,
      String expectedCause)
      throws Exception {
    var files =
        new SecurityConfig.PeerTls(
            directory.resolve("node.pem"),
            directory.resolve("key.pem"),
            directory.resolve("ca.pem"));
    TestAuthority issuer = new TestAuthority();
    issuer.issueCertificate(
        List.of(name), files.certificateFile(), files.keyFile(), allowsServer, allowsClient);
    (isTrusted ? issuer : new TestAuthority()).writeAuthorityCertificate(files.caFile());

    assertThatIOException()
        .isThrownBy(
            () -> NodeSecurity.loadSecurity(createConfig("security.peer-tls", files), false))
        .withMessageContainingAll("node.pem", expectedCause);
  }

  @Test
  void refusesAClientCertificateThatAllowsNoServer() throws Exception {
    var files =
        new SecurityConfig.ClientTls(directory.resolve("node.pem"), directory.resolve("key.pem"));
    new TestAuthority()
        .issueCertificate(
            List.of("127.0.0.1"),
            files.certificateFile(),
            files.keyFile(),
            /* allowsServer= */ false,
            /* allowsClient= */ true);

    assertThatIOException()
        .isThrownBy(
            () -> NodeSecurity.loadSecurity(createConfig("security.client-tls", files), false))
        .withMessageContaining("lacks server authentication");
  }

  private NodeConfig createConfig(String key, Object value) {
    var node = new SiteNode("east-1", new Address("127.0.0.1", 7234), null);
    return new NodeConfigBuilder(
            "example", SecureSite.NODE, directory, List.of(new Site("east", List.of(node))))
        .setValue("replicas", 1)
        .setValue(key, value)
        .build();
  }

  private void assertFilesLoad(String editedFileName, UnaryOperator<String> edit)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve("node.pem");
    Path keyFile = directory.resolve("key.pem");
    Path caFile = directory.resolve("ca.pem");
    TestAuthority authority = new TestAuthority();
    authority.writeAuthorityCertificate(caFile);
    authority.issueCertificate(List.of("east-1.east.example"), certificateFile, keyFile);
    Path editedFile = directory.resolve(editedFileName);
    Files.writeString(editedFile, edit.apply(Files.readString(editedFile)));
    NodeConfig config =
        createConfig(
            "security.peer-tls", new SecurityConfig.PeerTls(certificateFile, keyFile, caFile));

    try (NodeSecurity security = NodeSecurity.loadSecurity(config, false)) {
      assertThat(security.createPeerContexts()).isNotNull();
    }
  }
}
