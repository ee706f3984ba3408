package dev.anabranch.simulator.scenario;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object store for all machines. Its calls take up to 50 ms, and can fail. */
public final class VirtualObjectStore {
  private static final int MAX_DELAY_MILLIS = 50;

  private final NavigableMap<String, ByteString> objectsByUrl = new TreeMap<>();
  private boolean isReachable = true;
  private boolean losesWriteReplies;
  private boolean truncatesBatches;
  private boolean hasEmptyListings;
  private Duration extraDelay = Duration.ZERO;
  private long callCount;
  private int maxReadBytes;

  /** Returns the modifiable objects, by URL. */
  public NavigableMap<String, ByteString> getObjects() {
    return objectsByUrl;
  }

  public long getCallCount() {
    return callCount;
  }

  /** Returns the greatest length of a ranged read. */
  public int getMaxReadBytes() {
    return maxReadBytes;
  }

  public void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  /** If true, the creation of an object succeeds, and reports a failure. */
  public void setLosesWriteReplies(boolean losesWriteReplies) {
    this.losesWriteReplies = losesWriteReplies;
  }

  /** If true, a new batch loses its last byte, and its creation reports success. */
  public void setTruncatesBatches(boolean truncatesBatches) {
    this.truncatesBatches = truncatesBatches;
  }

  public void setHasEmptyListings(boolean hasEmptyListings) {
    this.hasEmptyListings = hasEmptyListings;
  }

  /** Delays the tasks that are submitted from now on. */
  public void setExtraDelay(Duration extraDelay) {
    this.extraDelay = extraDelay;
  }

  /** Returns the view of the process {@code runtime}. */
  public ObjectStores connectProcess(NodeRuntime runtime) {
    return new ObjectStores() {
      @Override
      public ObjectStore openStore(ObjectStoreUrl url) {
        return VirtualObjectStore.this.openStore(url);
      }

      @Override
      public Executor getExecutor(ObjectStoreUrl url) {
        return task ->
            runtime
                .getControlLoop()
                .schedule(
                    extraDelay.plusMillis(runtime.getRandom().nextInt(MAX_DELAY_MILLIS)),
                    () -> runtime.getBackgroundExecutor().execute(task));
      }
    };
  }

  public ObjectStore openStore(ObjectStoreUrl url) {
    return new Prefix(url);
  }

  private final class Prefix implements ObjectStore {
    private final ObjectStoreUrl url;

    Prefix(ObjectStoreUrl url) {
      this.url = url;
    }

    @Override
    public String formatUrl(String key) {
      return url + "/" + key;
    }

    @Override
    public @Nullable ByteString readRange(String key, long offset, int length) {
      maxReadBytes = Math.max(maxReadBytes, length);
      ByteString object = objectsByUrl.get(beginCall("read", key));
      return object == null
          ? null
          : object.substring(
              (int) Math.min(offset, object.size()),
              (int) Math.min(offset + length, object.size()));
    }

    @Override
    public @Nullable ByteString readObject(String key) {
      return objectsByUrl.get(beginCall("read", key));
    }

    @Override
    public boolean createObject(String key, ByteSource content) {
      ByteString bytes = readContent(key, content);
      if (truncatesBatches && key.endsWith(".binpb")) {
        bytes = bytes.substring(0, bytes.size() - 1);
      }
      boolean isCreated = objectsByUrl.putIfAbsent(beginCall("write", key), bytes) == null;
      if (losesWriteReplies) {
        throw url.createStoreError("write", key, "the reply has timed out");
      }
      return isCreated;
    }

    @Override
    public boolean updateObject(String key, Supplier<ByteSource> edit) {
      objectsByUrl.replace(beginCall("write", key), readContent(key, edit.get()));
      return true;
    }

    @Override
    public List<String> listNames(String directory) {
      String start = beginCall("list", directory) + "/";
      if (hasEmptyListings) {
        return List.of();
      }
      return objectsByUrl.subMap(start, start + Character.MAX_VALUE).keySet().stream()
          .map(objectUrl -> objectUrl.substring(start.length()).replaceFirst("/.*", ""))
          .distinct()
          .toList();
    }

    private ByteString readContent(String key, ByteSource content) {
      try {
        return UnsafeByteOperations.unsafeWrap(content.read());
      } catch (IOException failure) {
        throw url.createStoreError("write", key, failure.toString());
      }
    }

    private String beginCall(String operation, String key) {
      callCount++;
      if (!isReachable) {
        throw url.createStoreError(operation, key, "the store is unreachable");
      }
      return formatUrl(key);
    }
  }
}
