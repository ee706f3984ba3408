package dev.anabranch.server.api.grpc;

import dev.anabranch.protocol.ApiException;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Charges the bytes of one call's incomplete request to its connection. grpc-java buffers them
 * before authentication and admission see the call, and shows them only to a tracer.
 *
 * <p>An exception from {@link #inboundWireSize} makes grpc-java release the call's buffers at once
 * and end it with that status, even if the client reads nothing. Confined to the transport's
 * thread.
 */
final class RequestMeter extends ServerStreamTracer {
  static final ServerStreamTracer.Factory FACTORY =
      new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
          return new RequestMeter();
        }
      };

  // Null for an unknown method, whose call grpc-java ends without reading the request.
  private @Nullable BufferBudget budget;
  private long chargedBytes;
  private boolean buffersCompleteMessage;

  @Override
  public void serverCallStarted(ServerCallInfo<?, ?> call) {
    budget =
        Objects.requireNonNull(call.getAttributes().get(ConnectionMemory.KEY)).requestBuffers();
    buffersCompleteMessage = call.getMethodDescriptor().getType().clientSendsOneMessage();
  }

  @Override
  public void inboundWireSize(long byteCount) {
    if (budget == null || byteCount == 0) {
      return;
    }
    try {
      if (chargedBytes == 0) {
        budget.requireCapacity(byteCount);
      } else {
        budget.requireCapacityToContinue(byteCount);
      }
    } catch (ApiException error) {
      releaseBytes();
      throw StatusProto.toStatusRuntimeException(error.getStatus());
    }
    budget.addBytes(byteCount);
    chargedBytes += byteCount;
  }

  @Override
  public void inboundMessageRead(int messageIndex, long wireBytes, long uncompressedBytes) {
    if (!buffersCompleteMessage) {
      releaseBytes();
    }
  }

  @Override
  public void streamClosed(Status status) {
    releaseBytes();
  }

  private void releaseBytes() {
    if (budget != null && chargedBytes > 0) {
      budget.addBytes(-chargedBytes);
      chargedBytes = 0;
    }
  }
}
