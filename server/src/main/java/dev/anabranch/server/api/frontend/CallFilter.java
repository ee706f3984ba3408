package dev.anabranch.server.api.frontend;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;

/** Admits or refuses client calls before their handlers run. Thread-safe. */
@FunctionalInterface
public interface CallFilter {
  /** Throws an {@link dev.anabranch.protocol.ApiException} to refuse the call. */
  void checkCall(MethodDescriptor<?, ?> method, Message request, CallContext context);

  /** Like {@link #checkCall}, before a request is inflated or waits for memory. */
  default void checkHeaders(MethodDescriptor<?, ?> method, CallContext context) {}
}
