package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import dev.anabranch.server.objectstore.SystemObjectStores;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** URLs, the store in a directory, and a node without settings for S3. */
class ObjectStoreTest {
  private final ObjectStores stores =
      new SystemObjectStores(new NodeConfig.S3(null, null, null, false));

  @Test
  void directoryKeepsTheContract(@TempDir Path directory) {
    ObjectStoreContract.checkStore(
        stores.openStore(ObjectStoreUrl.parseUrl("file://" + directory)));
  }

  @Test
  void missingDirectoryIsNeitherEmptyNorCreated(@TempDir Path parent) {
    Path directory = parent.resolve("unmounted");
    ObjectStore store = stores.openStore(ObjectStoreUrl.parseUrl("file://" + directory));

    assertThatThrownBy(() -> store.listNames("a"))
        .hasMessageContaining(directory + " is not a directory");
    assertThatThrownBy(() -> store.createObject("a", ByteString.EMPTY))
        .isInstanceOf(ApiException.class);
    assertThat(directory).doesNotExist();
  }

  @Test
  void bucketNeedsSettings() {
    assertThatThrownBy(() -> stores.openStore(ObjectStoreUrl.parseUrl("s3://bucket")))
        .hasMessageContainingAll("s3.region", "s3.credentials-file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/mnt/archive",
        "file://archive",
        "file:///",
        "file:///a/../b",
        "file:///$HOME",
        "s3://",
        "s3://UPPER",
        "s3://bucket//a",
        "s3://bucket/a?b",
        "s3://key:secret@bucket",
        "gs://bucket"
      })
  void invalidUrlIsRefused(String url) {
    assertThatThrownBy(() -> ObjectStoreUrl.parseUrl(url))
        .hasMessageContaining("s3://BUCKET/PREFIX");
  }
}
