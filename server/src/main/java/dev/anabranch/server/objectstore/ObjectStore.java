package dev.anabranch.server.objectstore;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects under one URL. A key is a relative path with slashes. Every method blocks, is atomic
 * and thread-safe, and throws {@code UNAVAILABLE} with the URL and the cause if the store fails.
 */
public interface ObjectStore {
  /** Returns the URL of the object {@code key}, for messages. */
  String formatUrl(String key);

  /** Returns up to {@code length} bytes from {@code offset}, or null if there is no such object. */
  @Nullable ByteString readRange(String key, long offset, int length);

  default @Nullable ByteString readObject(String key) {
    return readRange(key, 0, Integer.MAX_VALUE);
  }

  /**
   * Durably stores a new object. Returns false if {@code key} exists, which this call can cause.
   */
  boolean createObject(String key, ByteSource content);

  default boolean createObject(String key, ByteString content) {
    return createObject(key, ByteSources.wrapBytes(content));
  }

  /**
   * Replaces an object with the result of {@code edit}. Both can read the object. Returns false if
   * it has changed since the call of {@code edit}.
   */
  boolean updateObject(String key, Supplier<ByteSource> edit);

  /** Returns the names of the objects and directories in {@code directory}, in any order. */
  List<String> listNames(String directory);
}
