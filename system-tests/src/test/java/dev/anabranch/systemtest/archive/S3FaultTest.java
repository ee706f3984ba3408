package dev.anabranch.systemtest.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.SystemObjectStores;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The S3 client against a server that sends one fixed response and closes the connection. */
class S3FaultTest {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Path credentialsFile;
  private final ObjectStore store;
  private volatile String response = "";
  private volatile String lastRequest = "";

  S3FaultTest(@TempDir Path directory) throws IOException {
    credentialsFile = directory.resolve("credentials");
    writeCredentials("first-key");
    URI endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
    store =
        new SystemObjectStores(new NodeConfig.S3("us-east-1", endpoint, credentialsFile, false))
            .openStore(ObjectStoreUrl.parseUrl("s3://bucket"));
    Thread.startVirtualThread(this::serveRequests);
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void responseThatEndsWithinItsHeadersIsNotAnEmptyResult() {
    response = "HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\n";

    assertThatThrownBy(() -> store.listNames("a")).hasMessageContaining("Cannot list");
    assertThatThrownBy(() -> store.readObject("a")).hasMessageContaining("Cannot read");
  }

  @Test
  void credentialsFileIsReloadedWhateverItsModificationTime() throws IOException {
    response = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\na";
    store.readObject("a");
    assertThat(lastRequest).contains("Credential=first-key/");

    writeCredentials("second-key");
    store.readObject("a");
    assertThat(lastRequest).contains("Credential=second-key/");
  }

  private void writeCredentials(String keyId) throws IOException {
    Files.writeString(
        credentialsFile,
        "[default]\naws_access_key_id = " + keyId + "\naws_secret_access_key = secret\n");
    Files.setLastModifiedTime(credentialsFile, FileTime.fromMillis(0));
  }

  private void serveRequests() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        lastRequest =
            reader.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
        socket.getOutputStream().write(response.getBytes(UTF_8));
      } catch (IOException _) {
        // The test has closed the server.
      }
    }
  }
}
