package dev.anabranch.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the caller of a unary call once, where gRPC wakes it for the headers, the message and the
 * status. The caller parses the response, so a connection's thread only copies it.
 */
final class SingleWakeUpInterceptor implements ClientInterceptor {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES = new BytesMarshaller();

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Executor executor = options.getExecutor();
    if (executor == null || method.getType() != MethodDescriptor.MethodType.UNARY) {
      return next.newCall(method, options);
    }
    ClientCall<Q, byte[]> call =
        next.newCall(
            method.toBuilder(method.getRequestMarshaller(), BYTES).build(),
            options.withExecutor(MoreExecutors.directExecutor()));
    return new DeferredCall<>(call, method, executor);
  }

  private static final class DeferredCall<Q, R> extends ClientCall<Q, R> {
    private final ClientCall<Q, byte[]> call;
    private final MethodDescriptor<Q, R> method;
    private final Executor executor;

    DeferredCall(ClientCall<Q, byte[]> call, MethodDescriptor<Q, R> method, Executor executor) {
      this.call = call;
      this.method = method;
      this.executor = executor;
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      call.start(new DeferringListener<>(listener, method, executor), headers);
    }

    @Override
    public void request(int messageCount) {
      call.request(messageCount);
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      call.cancel(message, cause);
    }

    @Override
    public void halfClose() {
      call.halfClose();
    }

    @Override
    public void sendMessage(Q request) {
      call.sendMessage(request);
    }
  }

  private static final class DeferringListener<R> extends ClientCall.Listener<byte[]> {
    private final ClientCall.Listener<R> listener;
    private final MethodDescriptor<?, R> method;
    private final Executor executor;
    private @Nullable Metadata headers;
    private byte @Nullable [] response;

    DeferringListener(
        ClientCall.Listener<R> listener, MethodDescriptor<?, R> method, Executor executor) {
      this.listener = listener;
      this.method = method;
      this.executor = executor;
    }

    @Override
    public void onHeaders(Metadata responseHeaders) {
      headers = responseHeaders;
    }

    @Override
    public void onMessage(byte[] message) {
      response = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      executor.execute(() -> listener.onClose(deliverResponse(status), trailers));
    }

    private Status deliverResponse(Status status) {
      try {
        if (headers != null) {
          listener.onHeaders(headers);
        }
        if (response != null) {
          listener.onMessage(parseResponse(response));
        }
        return status;
      } catch (IOException | RuntimeException exception) {
        return Status.fromThrowable(exception);
      }
    }

    /** The payloads of the result refer to {@code bytes}, where gRPC's parser would copy them. */
    private R parseResponse(byte[] bytes) throws IOException {
      var marshaller = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
      var prototype = (MessageLite) requireNonNull(marshaller.getMessagePrototype());
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      return marshaller.getMessageClass().cast(prototype.getParserForType().parseFrom(input));
    }
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new ByteArrayInputStream(bytes);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        // The stream of an uncompressed message knows its length.
        if (stream instanceof KnownLength) {
          byte[] bytes = new byte[stream.available()];
          ByteStreams.readFully(stream, bytes);
          return bytes;
        }
        return stream.readAllBytes();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
