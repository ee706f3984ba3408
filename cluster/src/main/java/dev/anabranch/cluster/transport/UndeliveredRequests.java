package dev.anabranch.cluster.transport;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.transport.RequestUndelivered;

/** Marks the failures of calls whose request is known not to have left this node. */
public final class UndeliveredRequests {
  private UndeliveredRequests() {}

  /** Returns whether the call that ended in {@code failure} can be repeated without any effect. */
  public static boolean isUndelivered(ApiException failure) {
    return failure.hasDetail(RequestUndelivered.class);
  }

  static ApiException createFailure(String message) {
    return new ApiException(Code.UNAVAILABLE, message, RequestUndelivered.getDefaultInstance());
  }

  /**
   * Removes the mark from a failure that a handler returns. The handler's own request did arrive,
   * even if a call that the handler made did not.
   */
  public static ApiException removeMark(ApiException failure) {
    return isUndelivered(failure)
        ? new ApiException(failure.getStatus().toBuilder().clearDetails().build())
        : failure;
  }
}
