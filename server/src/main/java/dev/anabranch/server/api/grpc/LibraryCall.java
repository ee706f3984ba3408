package dev.anabranch.server.api.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.http2.RequestHeaders;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one call of a service that grpc-java implements: health or reflection. */
final class LibraryCall extends GrpcStream {
  /** These services need no credential, and their requests hold only a name. */
  private static final int MAX_REQUEST_BYTES = 8 << 10;

  private final ServerMethodDefinition<Message, Message> definition;
  private final Context.CancellableContext context;
  private ServerCall.@Nullable Listener<Message> listener;

  LibraryCall(
      GrpcConnection connection,
      ServerMethodDefinition<Message, Message> definition,
      Context serverContext) {
    super(connection);
    this.definition = definition;
    this.context = serverContext.withCancellation();
  }

  @Override
  void startCall(RequestHeaders headers, long timeoutNanos) {
    context.run(
        () -> listener = definition.getServerCallHandler().startCall(new Call(), new Metadata()));
  }

  @Override
  void readMessage(RequestFrame frame) {
    connection.getMemory().responseBuffers().requireCapacity(0);
    var marshaller = definition.getMethodDescriptor().getRequestMarshaller();
    Message request =
        frame.parseRequest(WorkflowMethod.getParser(marshaller), MAX_REQUEST_BYTES).message();
    notifyListener(each -> each.onMessage(request));
  }

  @Override
  void endRequest() {
    notifyListener(ServerCall.Listener::onHalfClose);
  }

  @Override
  void endCall(boolean isSent) {
    if (listener != null) {
      notifyListener(isSent ? ServerCall.Listener::onComplete : ServerCall.Listener::onCancel);
    }
    context.close();
  }

  private void notifyListener(Consumer<ServerCall.Listener<Message>> event) {
    context.run(() -> event.accept(requireNonNull(listener)));
  }

  /** It is always ready, and gets each message at once: {@link #readMessage} bounds the memory. */
  private final class Call extends ServerCall<Message, Message> {
    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(Message response) {
      ByteString bytes = response.toByteString();
      writeOnLoop(
          () -> {
            appendMessage(bytes);
            sendData();
          });
    }

    @Override
    public void close(Status status, Metadata trailers) {
      writeOnLoop(
          status.isOk()
              ? LibraryCall.this::sendSuccess
              : () -> sendError(new ApiException(StatusProto.fromStatusAndTrailers(status, null))));
    }

    @Override
    public boolean isCancelled() {
      return context.isCancelled();
    }

    @Override
    public MethodDescriptor<Message, Message> getMethodDescriptor() {
      return definition.getMethodDescriptor();
    }

    /** A response to a request is charged before the next request is read. */
    private void writeOnLoop(Runnable write) {
      if (!connection.getChannel().eventLoop().inEventLoop()) {
        connection.runOnLoop(() -> writeOnLoop(write));
      } else if (!hasResponseEnded()) {
        write.run();
      }
    }
  }
}
