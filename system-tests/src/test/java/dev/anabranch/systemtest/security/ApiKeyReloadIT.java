package dev.anabranch.systemtest.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.api.security.Authenticator;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.temporal.api.workflowservice.v1.GetSystemInfoRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class ApiKeyReloadIT {
  @Test
  @Timeout(180)
  void keysFollowTheConfigurationFileWithoutARestart(@TempDir Path directory) throws Exception {
    try (SecureSite site = new SecureSite(directory)) {
      var tls = TlsChannelCredentials.newBuilder().trustManager(site.getCaFile().toFile()).build();
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress("127.0.0.1", site.server.getClientPort(), tls).build();
      try {
        checkReloads(site, channel);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static void checkReloads(SecureSite site, ManagedChannel channel) throws Exception {
    String config = Files.readString(site.getConfigFile());
    assertThat(isAdmitted(channel, "writer")).isTrue();
    assertThat(isAdmitted(channel, "rotated")).isFalse();

    replaceConfig(
        site,
        config.replace(
            Authenticator.computeDigest("writer"), Authenticator.computeDigest("rotated")));
    waitUntil(() -> isAdmitted(channel, "rotated"));
    assertThat(isAdmitted(channel, "writer")).as("a removed key that was cached").isFalse();

    replaceConfig(site, "security: [");
    Thread.sleep(Duration.ofMillis(2_500));
    assertThat(isAdmitted(channel, "rotated")).as("a key after an invalid file").isTrue();

    // Removes the whole security section.
    replaceConfig(site, config.replaceAll("(?m)^security:\\n( .*\\n)+", ""));
    waitUntil(() -> !isAdmitted(channel, "rotated"));
    assertThat(isAdmitted(channel, "root")).isFalse();
  }

  private static void replaceConfig(SecureSite site, String config) throws IOException {
    Path temporaryFile = Files.writeString(site.directory.resolve("node.yaml.new"), config);
    Files.move(temporaryFile, site.getConfigFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  private static boolean isAdmitted(ManagedChannel channel, String apiKey) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + apiKey);
    try {
      var _ =
          WorkflowServiceGrpc.newBlockingStub(channel)
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
              .getSystemInfo(GetSystemInfoRequest.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException refusal) {
      assertThat(refusal.getStatus().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
      return false;
    }
  }
}
