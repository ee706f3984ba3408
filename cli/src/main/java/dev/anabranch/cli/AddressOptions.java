package dev.anabranch.cli;

import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The address and credential options of every command that calls one site. */
public final class AddressOptions {
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:ANABRANCH_ADDRESS:-127.0.0.1:7233}",
      description = "A client address of the site. Default: ANABRANCH_ADDRESS, or 127.0.0.1:7233.")
  private String address;

  @Option(
      names = "--api-key",
      paramLabel = "KEY",
      defaultValue = "${env:ANABRANCH_API_KEY}",
      description = "An API key or JWT. Prefer ANABRANCH_API_KEY, which other users cannot see.")
  private @Nullable String apiKey;

  @Option(
      names = "--tls-ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:ANABRANCH_TLS_CA_FILE}",
      description = "The CAs to trust. Default: ANABRANCH_TLS_CA_FILE, or those of the JDK.")
  private @Nullable Path caFile;

  @Option(
      names = "--tls",
      negatable = true,
      description = "Use TLS. Default: if there is an API key or a CA file.")
  private @Nullable Boolean tls;

  public String getAddress() {
    return address;
  }

  /** Runs {@code calls} on a new channel to the site, then closes the channel. */
  public <T> T callSite(Function<Channel, T> calls) {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget("dns:///" + address, createCredentials())
            .intercept(MetadataUtils.newAttachHeadersInterceptor(createHeaders()))
            .maxInboundMessageSize(MAX_RESPONSE_BYTES)
            .build();
    try {
      return calls.apply(channel);
    } catch (StatusRuntimeException failure) {
      throw explainClosedConnection(failure);
    } finally {
      channel.shutdownNow();
    }
  }

  private boolean usesTls() {
    return Objects.requireNonNullElse(tls, apiKey != null || caFile != null);
  }

  /** A TLS listener closes a plaintext connection without an answer. */
  private StatusRuntimeException explainClosedConnection(StatusRuntimeException failure) {
    String details = failure.getMessage() + failure.getCause();
    if (usesTls() || !(details.contains("reset by peer") || details.contains("Network closed"))) {
      return failure;
    }
    return Status.UNAVAILABLE
        .withDescription(
            address
                + " closed the connection. If its nodes are down, pass another site's --address. If it uses TLS, pass --tls or --tls-ca-file")
        .asRuntimeException();
  }

  private ChannelCredentials createCredentials() {
    if (!usesTls()) {
      return InsecureChannelCredentials.create();
    }
    TlsChannelCredentials.Builder credentials = TlsChannelCredentials.newBuilder();
    if (caFile != null) {
      try {
        credentials.trustManager(caFile.toFile());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return credentials.build();
  }

  private Metadata createHeaders() {
    Metadata headers = new Metadata();
    if (apiKey != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + apiKey);
    }
    return headers;
  }
}
