package dev.anabranch.server.objectstore;

import com.google.common.io.ByteSource;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.protocol.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects under a prefix of an S3 bucket. */
final class S3ObjectStore implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 32 << 10;

  private final S3Client client;
  private final ObjectStoreUrl url;
  private final String prefix;

  S3ObjectStore(S3Client client, ObjectStoreUrl url) {
    this.client = client;
    this.url = url;
    this.prefix = (url.path() + "/").substring(1);
  }

  @Override
  public String formatUrl(String key) {
    return url + "/" + key;
  }

  @Override
  public @Nullable ByteString readRange(String key, long offset, int length) {
    String range = "bytes=%d-%d".formatted(offset, offset + length - 1);
    try {
      return getContent(client.getObjectAsBytes(createRead(key).range(range).build()));
    } catch (NoSuchKeyException _) {
      return null;
    } catch (RuntimeException failure) {
      if (hasStatus(failure, RANGE_NOT_SATISFIABLE)) {
        return ByteString.EMPTY;
      }
      throw translateFailure("read", key, failure);
    }
  }

  @Override
  public boolean createObject(String key, ByteSource content) {
    return putObject(key, PutObjectRequest.builder().ifNoneMatch("*"), content);
  }

  @Override
  public boolean updateObject(String key, Supplier<ByteSource> edit) {
    String entityTag;
    try {
      var request = createRead(key).range("bytes=0-0").build();
      entityTag = requireField(client.getObjectAsBytes(request).response().eTag(), "ETag");
    } catch (RuntimeException failure) {
      throw translateFailure("read", key, failure);
    }
    return putObject(key, PutObjectRequest.builder().ifMatch(entityTag), edit.get());
  }

  @Override
  public List<String> listNames(String directory) {
    String start = prefix + directory + "/";
    var request = ListObjectsV2Request.builder().bucket(url.bucket()).prefix(start).delimiter("/");
    List<String> keys = new ArrayList<>();
    try {
      for (ListObjectsV2Response page : client.listObjectsV2Paginator(request.build())) {
        requireField(page.isTruncated(), "IsTruncated");
        page.contents().forEach(object -> keys.add(object.key()));
        page.commonPrefixes().forEach(child -> keys.add(child.prefix()));
      }
    } catch (RuntimeException failure) {
      throw translateFailure("list", directory, failure);
    }
    return keys.stream().map(key -> key.substring(start.length()).replace("/", "")).toList();
  }

  private GetObjectRequest.Builder createRead(String key) {
    return GetObjectRequest.builder().bucket(url.bucket()).key(prefix + key);
  }

  private boolean putObject(String key, PutObjectRequest.Builder request, ByteSource content) {
    try {
      long size = content.size();
      Duration timeout = S3Connection.CALL_TIMEOUT.plusSeconds(size / MIN_UPLOAD_BYTES_PER_SECOND);
      client.putObject(
          request
              .bucket(url.bucket())
              .key(prefix + key)
              .overrideConfiguration(overrides -> overrides.apiCallTimeout(timeout))
              .build(),
          RequestBody.fromContentProvider(
              ContentStreamProvider.fromInputStreamSupplier(() -> openStream(content)),
              size,
              "application/octet-stream"));
      return true;
    } catch (IOException | RuntimeException failure) {
      if (hasStatus(failure, PRECONDITION_FAILED)) {
        return false;
      }
      throw translateFailure("write", key, failure);
    }
  }

  private static InputStream openStream(ByteSource content) {
    try {
      return content.openStream();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static ByteString getContent(ResponseBytes<GetObjectResponse> object) {
    if (object.asByteArrayUnsafe().length == 0) {
      requireField(object.response().contentLength(), "Content-Length");
    }
    return UnsafeByteOperations.unsafeWrap(object.asByteArrayUnsafe());
  }

  /** The HTTP client takes a connection that closes within the headers for an empty response. */
  @CanIgnoreReturnValue
  private static <T> T requireField(@Nullable T value, String name) {
    if (value == null) {
      throw SdkClientException.create("the response is incomplete: it lacks " + name);
    }
    return value;
  }

  private static boolean hasStatus(Exception failure, int statusCode) {
    return failure instanceof S3Exception response && response.statusCode() == statusCode;
  }

  private ApiException translateFailure(String operation, String key, Exception failure) {
    return url.createStoreError(operation, key, String.valueOf(failure.getMessage()));
  }
}
