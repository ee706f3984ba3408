package dev.anabranch.server.objectstore;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.config.NodeConfig;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The stores of a server process. The S3 client is loaded by the first use of a bucket. */
public final class SystemObjectStores implements ObjectStores {
  static final int THREAD_COUNT = 64;
  static final int MAX_WAITING_CALL_COUNT = 10_000;

  private final NodeConfig.S3 config;
  private final Map<ObjectStoreUrl, Executor> executorsByUrl = new ConcurrentHashMap<>();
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
  public Executor getExecutor(ObjectStoreUrl url) {
    return executorsByUrl.computeIfAbsent(url, _ -> createExecutor());
  }

  /** A file operation of a virtual thread would block its carrier, which other stores need. */
  private static Executor createExecutor() {
    var executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_WAITING_CALL_COUNT),
            Thread.ofPlatform().name("object-store-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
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
