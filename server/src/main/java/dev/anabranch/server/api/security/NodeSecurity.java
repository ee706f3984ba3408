package dev.anabranch.server.api.security;

import dev.anabranch.cluster.transport.tcp.TcpOptions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallFilter;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.ConfigException;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.SecurityConfig;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts and access checks of a server process. */
public final class NodeSecurity implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);
  private static final String PEER_PROTOCOL = "TLSv1.3";

  private final FileReloader reloader;
  private final @Nullable TlsMaterial clientTls;
  private final @Nullable TlsMaterial peerTls;
  private final Authenticator authenticator;
  private final AuditLog auditLog = new AuditLog();

  private NodeSecurity(NodeConfig node, FileReloader reloader) throws IOException {
    SecurityConfig config = node.security();
    this.reloader = reloader;
    SecurityConfig.ClientTls client = config.clientTls();
    SecurityConfig.PeerTls peer = config.peerTls();
    clientTls =
        client == null
            ? null
            : reloader.watchFiles(
                new TlsMaterial(client.certificateFile(), client.keyFile(), null));
    peerTls =
        peer == null
            ? null
            : reloader.watchFiles(
                new TlsMaterial(
                    peer.certificateFile(),
                    peer.keyFile(),
                    new TlsMaterial.PeerIdentity(
                        peer.caFile(), node.getNodeId(), node.deployment())));
    JwtVerifier jwtVerifier =
        config.jwt() == null ? null : reloader.watchFiles(new JwtVerifier(config.jwt()));
    authenticator = new Authenticator(config.apiKeys(), jwtVerifier, Clock.systemUTC());
  }

  /**
   * Reads the certificates and keys.
   *
   * @throws ConfigException if a listener is unprotected beyond loopback, unless {@code insecure}
   */
  public static NodeSecurity loadSecurity(NodeConfig config, boolean insecure) throws IOException {
    checkExposure(config, insecure);
    FileReloader reloader = new FileReloader();
    try {
      return new NodeSecurity(config, reloader);
    } catch (IOException e) {
      reloader.close();
      throw e instanceof FileSystemException fileFailure
          ? new IOException(
              "security: " + fileFailure.getFile() + " does not exist or is not readable", e)
          : e;
    }
  }

  /** Reloads {@code security.api-keys} whenever {@code configFile} changes. */
  public void watchApiKeys(Path configFile, Map<String, String> environment) throws IOException {
    // A pipe, such as /dev/stdin, can be read only once.
    if (Files.isRegularFile(configFile)) {
      reloader.watchFiles(new ApiKeySource(configFile, environment, authenticator));
    }
  }

  public boolean isAuthenticationEnabled() {
    return authenticator.isEnabled();
  }

  /** Throws {@code UNAUTHENTICATED}, which the caller passes to {@link #recordRefusal}. */
  public Principal authenticateCaller(String authorization) {
    return authenticator.authenticateCaller(authorization);
  }

  /** Audits the refusal of a request for the HTTP route {@code target}. */
  public void recordRefusal(String target, ApiException refusal) {
    auditLog.recordRefusal(target, refusal);
  }

  public CallFilter getCallFilter() {
    return new AccessFilter(authenticator, auditLog);
  }

  /** Returns null for plaintext, as do the other two factories. */
  public @Nullable SslContext createGrpcContext() throws IOException {
    return clientTls == null
        ? null
        : GrpcSslContexts.configure(SslContextBuilder.forServer(clientTls.getKeyManager())).build();
  }

  public @Nullable SslContext createHttpContext() throws IOException {
    return clientTls == null
        ? null
        : SslContextBuilder.forServer(clientTls.getKeyManager()).build();
  }

  public TcpOptions.@Nullable MutualTls createPeerContexts() throws IOException {
    if (peerTls == null) {
      return null;
    }
    return new TcpOptions.MutualTls(
        SslContextBuilder.forServer(peerTls.getKeyManager())
            .trustManager(peerTls.getTrustManager())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PEER_PROTOCOL)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(peerTls.getKeyManager())
            .trustManager(peerTls.getTrustManager())
            .protocols(PEER_PROTOCOL)
            .build());
  }

  @Override
  public void close() {
    reloader.close();
  }

  private static void checkExposure(NodeConfig config, boolean insecure) {
    SecurityConfig security = config.security();
    boolean clientsProtected = security.clientTls() != null && security.isAuthenticationEnabled();
    String clientRequirement = "security.client-tls, and security.api-keys or security.jwt";
    List<String> problems = new ArrayList<>();
    checkListener(
        "listen.client", config.listen().client(), clientsProtected, clientRequirement, problems);
    checkListener(
        "listen.http", config.listen().http(), clientsProtected, clientRequirement, problems);
    checkListener(
        "listen.peer",
        config.listen().peer(),
        security.peerTls() != null,
        "security.peer-tls",
        problems);
    if (!problems.isEmpty() && !insecure) {
      throw new ConfigException(
          String.join("; ", problems) + ". On a trusted network, pass --insecure instead");
    }
    problems.forEach(problem -> LOG.warn("Running with --insecure: {}", problem));
  }

  private static void checkListener(
      String key, Address address, boolean isProtected, String requirement, List<String> problems) {
    InetSocketAddress resolved = address.resolveHost();
    if (resolved.isUnresolved()) {
      throw new ConfigException(key + ": cannot resolve the host name in " + address);
    }
    if (!isProtected && !resolved.getAddress().isLoopbackAddress()) {
      problems.add(
          "%s is %s, beyond loopback, which needs %s".formatted(key, address, requirement));
    }
  }
}
