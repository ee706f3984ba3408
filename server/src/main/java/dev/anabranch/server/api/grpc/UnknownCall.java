package dev.anabranch.server.api.grpc;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.http2.RequestHeaders;

/** Refuses a call whose path names no method. */
final class UnknownCall extends GrpcStream {
  UnknownCall(GrpcConnection connection) {
    super(connection);
  }

  @Override
  void startCall(RequestHeaders headers, long timeoutNanos) {
    String methodName = headers.getValue(":path").replaceFirst("^/", "");
    throw new ApiException(Code.UNIMPLEMENTED, "Method not found: " + methodName);
  }

  @Override
  void readMessage(RequestFrame frame) {}

  @Override
  void endRequest() {}

  @Override
  void endCall(boolean isSent) {}
}
