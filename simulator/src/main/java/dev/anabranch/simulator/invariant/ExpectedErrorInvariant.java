package dev.anabranch.simulator.invariant;

import com.google.common.base.VerifyException;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.CallRecord;

/** No fault makes a call fail with a code that reports a defect of the server. */
final class ExpectedErrorInvariant implements Invariant {
  @Override
  public void observeCall(CallRecord call) {
    ApiException error = call.error();
    if (error != null && (error.getCode() == Code.INTERNAL || error.getCode() == Code.UNKNOWN)) {
      throw new VerifyException(
          "%s answered a %s with %s: %s"
              .formatted(
                  call.site(),
                  call.request().getDescriptorForType().getName(),
                  error.getCode(),
                  error.getMessage()));
    }
  }
}
