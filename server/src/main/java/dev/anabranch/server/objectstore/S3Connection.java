package dev.anabranch.server.objectstore;

import static java.util.Objects.requireNonNull;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The S3 client of a node. */
final class S3Connection {
  static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final S3Client client;

  S3Connection(NodeConfig.S3 config) {
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(requireNonNull(config.region())))
            .credentialsProvider(createCredentialsProvider(config.credentialsFile()))
            .defaultsMode(DefaultsMode.STANDARD)
            // The checksum is then a header. SeaweedFS rejects some concurrent uploads with a
            // trailer.
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .overrideConfiguration(overrides -> overrides.apiCallTimeout(CALL_TIMEOUT))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(READ_TIMEOUT));
    if (config.endpoint() != null) {
      builder.endpointOverride(config.endpoint()).forcePathStyle(true);
    }
    client = builder.build();
  }

  ObjectStore openBucket(ObjectStoreUrl url) {
    return new S3ObjectStore(client, url);
  }

  private static AwsCredentialsProvider createCredentialsProvider(@Nullable Path file) {
    if (file == null) {
      return DefaultCredentialsProvider.builder().build();
    }
    if (!Files.isReadable(file)) {
      throw Errors.createFailedPrecondition("Cannot read s3.credentials-file %s.", file);
    }
    return new CredentialsFile(file);
  }
}
