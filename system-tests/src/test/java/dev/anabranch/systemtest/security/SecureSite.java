package dev.anabranch.systemtest.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.api.security.Authenticator;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfig.Site;
import dev.anabranch.server.config.NodeConfig.SiteNode;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.config.SecurityConfig;
import dev.anabranch.server.config.SecurityConfig.ApiKey;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.server.node.ServerProcess;
import dev.anabranch.testkit.certificate.TestAuthority;
import dev.anabranch.testkit.cluster.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A site of one node in this JVM, with TLS, API keys and JWT. A key equals its name. */
final class SecureSite implements Closeable {
  static final NodeId NODE = new NodeId("east", "east-1");

  final Path directory;
  final TestAuthority authority = new TestAuthority();
  final ECKey signingKey = createSigningKey();
  final int peerPort = Ports.findFreeRange(1);
  final ServerProcess server;

  SecureSite(Path directory) throws IOException, GeneralSecurityException, JOSEException {
    this.directory = directory;
    authority.writeAuthorityCertificate(getCaFile());
    issueNodeCertificate(authority);
    Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString());
    ConfigFile.writeConfig(getConfigFile(), createConfig());
    server =
        ServerProcess.start(
            createConfig(), new ServerOptions(false, false, null, false, getConfigFile()));
    server.initSite().thenCompose(_ -> server.getReadiness()).orTimeout(2, TimeUnit.MINUTES).join();
  }

  static ECKey createSigningKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).generate();
  }

  static JWTClaimsSet.Builder createClaims(String permission) {
    return new JWTClaimsSet.Builder()
        .issuer("issuer")
        .audience("anabranch")
        .subject("tester")
        .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))))
        .claim("permissions", List.of(permission));
  }

  static String signToken(JWTClaimsSet.Builder claims, ECKey key) throws JOSEException {
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  Path getConfigFile() {
    return directory.resolve("node.yaml");
  }

  Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  void issueNodeCertificate(TestAuthority issuer) throws IOException, GeneralSecurityException {
    issuer.issueCertificate(
        List.of("east-1.east.example", "127.0.0.1"),
        directory.resolve("node.pem"),
        directory.resolve("node-key.pem"));
  }

  NodeConfig createConfig() {
    Address peerAddress = new Address("127.0.0.1", peerPort);
    Path certificateFile = directory.resolve("node.pem");
    Path keyFile = directory.resolve("node-key.pem");
    return new NodeConfigBuilder(
            "example",
            NODE,
            directory.resolve("data"),
            List.of(new Site("east", List.of(new SiteNode("east-1", peerAddress, null)))))
        .setValue("partitions", 1)
        .setValue("replicas", 1)
        .setValue(
            "listen",
            new NodeConfig.Listen(
                new Address("127.0.0.1", 0), peerAddress, new Address("127.0.0.1", 0)))
        .setValue(
            "namespaces",
            List.of(
                new NodeConfig.InitialNamespace("default", "east"),
                new NodeConfig.InitialNamespace("other", "east")))
        .setValue("resources.event-loops", 1)
        .setValue("resources.store-memory", "16MiB")
        .setValue("security.client-tls", new SecurityConfig.ClientTls(certificateFile, keyFile))
        .setValue(
            "security.peer-tls", new SecurityConfig.PeerTls(certificateFile, keyFile, getCaFile()))
        .setValue(
            "security.jwt",
            new SecurityConfig.Jwt("issuer", "anabranch", directory.resolve("jwks.json")))
        .setValue(
            "security.api-keys",
            List.of(
                createKey("root", "*:admin", null),
                createKey("expired", "*:admin", Instant.EPOCH),
                createKey("monitor", "*:reader", null),
                createKey("reader", "default:reader", null),
                createKey("writer", "default:writer", null),
                createKey("owner", "default:admin", null),
                createKey("other-owner", "other:admin", null)))
        .build();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private static ApiKey createKey(String name, String permission, Instant expiryTime) {
    return new ApiKey(name, Authenticator.computeDigest(name), List.of(permission), expiryTime);
  }
}
