package dev.anabranch.server.frontend.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A serialized response, in the form that grpc-java frames without an intermediate buffer. */
final class ResponseStream extends ByteArrayInputStream implements KnownLength, Drainable {
  static final MethodDescriptor.Marshaller<ByteString> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ByteString response) {
          return new ResponseStream(response);
        }

        @Override
        public ByteString parse(InputStream stream) {
          throw new UnsupportedOperationException("A server does not receive responses");
        }
      };

  private ResponseStream(ByteString response) {
    super(response.toByteArray());
  }

  @Override
  public int drainTo(OutputStream target) throws IOException {
    return (int) transferTo(target);
  }
}
