package dev.anabranch.server.api.update;

import com.google.protobuf.Any;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.errordetails.v1.MultiOperationExecutionFailure;
import io.temporal.api.errordetails.v1.MultiOperationExecutionFailure.OperationStatus;
import io.temporal.api.failure.v1.MultiOperationExecutionAborted;
import java.util.function.Supplier;

/** Reports the failure of one half of an update-with-start, with a status for each half. */
final class MultiOperationErrors {
  private static final OperationStatus ABORTED =
      OperationStatus.newBuilder()
          .setCode(Code.ABORTED_VALUE)
          .setMessage("Operation was aborted.")
          .addDetails(Any.pack(MultiOperationExecutionAborted.getDefaultInstance()))
          .build();

  private MultiOperationErrors() {}

  static <T> T runStart(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (ApiException e) {
      throw createError(e, toStatus(e), ABORTED);
    }
  }

  static <T> T runUpdate(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (ApiException e) {
      throw createError(e, ABORTED, toStatus(e));
    }
  }

  private static ApiException createError(
      ApiException cause, OperationStatus startStatus, OperationStatus updateStatus) {
    return new ApiException(
        cause.getCode(),
        "Update-with-Start could not be executed.",
        MultiOperationExecutionFailure.newBuilder()
            .addStatuses(startStatus)
            .addStatuses(updateStatus)
            .build());
  }

  private static OperationStatus toStatus(ApiException error) {
    return OperationStatus.newBuilder()
        .setCode(error.getStatus().getCode())
        .setMessage(error.getStatus().getMessage())
        .addAllDetails(error.getStatus().getDetailsList())
        .build();
  }
}
