package dev.anabranch.server.objectstore;

import static java.util.Objects.requireNonNullElse;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The URL {@code s3://BUCKET/PREFIX} or {@code file:///DIRECTORY}.
 *
 * @param bucket empty for a directory
 * @param path empty, or segments that each start with a slash
 */
public record ObjectStoreUrl(String bucket, String path) {
  private static final int MAX_LENGTH = 512;
  private static final Pattern URL =
      Pattern.compile(
          "(?:s3://(?<bucket>[a-z0-9][a-z0-9.-]{1,61}[a-z0-9])|file://(?=/[^/]))"
              + "(?<path>(?:/(?!\\.\\.?(?:/|$))[\\w.=-]+)*)/?");

  /** Throws {@code INVALID_ARGUMENT}. */
  public static ObjectStoreUrl parseUrl(String text) {
    Matcher url = URL.matcher(text);
    if (text.length() > MAX_LENGTH || !url.matches()) {
      throw Errors.createInvalidArgument(
          "Expected s3://BUCKET/PREFIX or file:///DIRECTORY, of at most %d characters, with only letters, digits and . _ = - between the slashes: '%s'.",
          MAX_LENGTH, text);
    }
    return new ObjectStoreUrl(requireNonNullElse(url.group("bucket"), ""), url.group("path"));
  }

  public boolean isDirectory() {
    return bucket.isEmpty();
  }

  /**
   * Returns the error for a failed {@code operation}, such as "read", on the object {@code key}.
   */
  public ApiException createStoreError(String operation, String key, String cause) {
    return new ApiException(
        Code.UNAVAILABLE, "Cannot %s %s/%s: %s".formatted(operation, this, key, cause));
  }

  @Override
  public String toString() {
    return (isDirectory() ? "file://" : "s3://" + bucket) + path;
  }
}
