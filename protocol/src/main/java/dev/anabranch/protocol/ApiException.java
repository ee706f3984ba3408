package dev.anabranch.protocol;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import com.google.rpc.Status;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;

/**
 * An expected failure of a request. Its status crosses the peer transport unchanged and reaches the
 * gRPC client with its details. It has no stack trace.
 */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Status status;

  public ApiException(Status status) {
    super(status.getMessage(), null, false, false);
    this.status = status;
  }

  public ApiException(Code code, String message, Message... details) {
    this(buildStatus(code, message, details));
  }

  /** Unwraps the failure of a future. Any other exception type maps to {@code INTERNAL}. */
  public static ApiException fromFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromFailure(failure.getCause());
    }
    if (failure instanceof UncheckedIOException) {
      // This node's disk has failed, and another replica can serve a retry.
      return new ApiException(Code.UNAVAILABLE, failure.toString());
    }
    return failure instanceof ApiException apiException
        ? apiException
        : new ApiException(Code.INTERNAL, failure.toString());
  }

  public Status getStatus() {
    return status;
  }

  public Code getCode() {
    Code code = Code.forNumber(status.getCode());
    return code == null ? Code.UNKNOWN : code;
  }

  public boolean hasDetail(Class<? extends Message> detailType) {
    return status.getDetailsList().stream().anyMatch(detail -> detail.is(detailType));
  }

  private static Status buildStatus(Code code, String message, Message... details) {
    Status.Builder status = Status.newBuilder().setCode(code.getNumber()).setMessage(message);
    for (Message detail : details) {
      status.addDetails(Any.pack(detail));
    }
    return status.build();
  }
}
