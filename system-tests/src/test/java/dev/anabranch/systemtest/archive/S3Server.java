package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import dev.anabranch.server.objectstore.SystemObjectStores;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import dev.anabranch.testkit.cluster.Subprocesses;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A SeaweedFS process on the loopback address, with one bucket and one key. */
final class S3Server implements AutoCloseable {
  static final String BUCKET_URL = "s3://records";
  private static final String REGION = "us-east-1";
  private static final String SECRET = "test-secret";
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  private final Path directory;
  private final URI endpoint;
  private final Process process;

  S3Server(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    int port = Ports.findFreeRange(2 * SERVICES.size());
    endpoint = URI.create("http://" + Ports.formatAddress(port));
    Path identities =
        Files.writeString(
            directory.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"],
              "credentials": [{"accessKey": "test", "secretKey": "%s"}]}]}
            """
                .formatted(SECRET));
    List<String> command =
        Lists.newArrayList(
            "weed",
            "server",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-dir=" + directory,
            "-s3",
            "-s3.config=" + identities,
            "-s3.port.iceberg=0",
            "-volume.max=100",
            "-master.volumeSizeLimitMB=256",
            "-master.telemetry=false");
    for (String service : SERVICES) {
      command.add("-%s.port=%d".formatted(service, port++));
      command.add("-%s.port.grpc=%d".formatted(service, port++));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
  }

  /** The first write of an administrator creates the bucket. */
  void waitUntilWritable() throws IOException {
    ObjectStore store = openStore(BUCKET_URL);
    Polling.waitUntil(
        "the S3 server",
        Duration.ofMinutes(1),
        () ->
            catchThrowable(() -> store.createObject("probe", ByteString.copyFromUtf8("1")))
                == null);
  }

  /** Returns the keys of a node's configuration. */
  Map<String, String> getSettings() throws IOException {
    return Map.of(
        "s3.region", REGION,
        "s3.endpoint", endpoint.toString(),
        "s3.credentials-file", writeCredentials(SECRET).toString());
  }

  ObjectStore openStore(String url) throws IOException {
    return connect(SECRET).openStore(ObjectStoreUrl.parseUrl(url));
  }

  ObjectStores connect() throws IOException {
    return connect(SECRET);
  }

  ObjectStores connect(String secret) throws IOException {
    return new SystemObjectStores(
        new NodeConfig.S3(REGION, endpoint, writeCredentials(secret), false));
  }

  /** A paused server accepts requests, and serves them after their clients have timed out. */
  void setPaused(boolean isPaused) throws IOException {
    String script = "kill -%s %d".formatted(isPaused ? "STOP" : "CONT", process.pid());
    Subprocesses.runCommand(new ProcessBuilder("sh", "-c", script));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Path writeCredentials(String secret) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "credentials", ""),
        "[default]\naws_access_key_id = test\naws_secret_access_key = " + secret + "\n");
  }
}
