package dev.anabranch.server.objectstore;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.config.NodeConfig;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The stores of a server process. The S3 client is loaded by the first use of a bucket. */
public final class SystemObjectStores implements ObjectStores {
  private final NodeConfig.S3 config;
  private final Map<ObjectStoreUrl, ObjectStore> storesByUrl = new ConcurrentHashMap<>();
  private @Nullable S3Connection connection;

  public SystemObjectStores(NodeConfig.S3 config) {
    this.config = config;
  }

  @Override
  public ObjectStore openStore(ObjectStoreUrl url) {
    return storesByUrl.computeIfAbsent(
        url, _ -> url.isDirectory() ? new DirectoryObjectStore(url) : openBucket(url));
  }

  @Override
  public Executor getExecutor() {
    return task -> Thread.ofVirtual().name("object-store").start(task);
  }

  private synchronized ObjectStore openBucket(ObjectStoreUrl url) {
    if (config.region() == null
        || (config.credentialsFile() != null) == config.useDefaultCredentials()) {
      throw Errors.createFailedPrecondition(
          "To use %s, configure every node with s3.region, and with either s3.credentials-file or s3.use-default-credentials.",
          url);
    }
    if (connection == null) {
      connection = new S3Connection(config);
    }
    return connection.openBucket(url);
  }
}
