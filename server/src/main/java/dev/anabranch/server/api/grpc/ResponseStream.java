package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A serialized response, in the form that grpc-java frames without an intermediate buffer. */
final class ResponseStream extends FilterInputStream implements KnownLength, Drainable {
  private static final int MAX_CHUNK_BYTES = 4096;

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
    super(response.newInput());
  }

  @Override
  public int drainTo(OutputStream target) throws IOException {
    // transferTo would first copy the whole response, which can be a history.
    int byteCount = available();
    byte[] chunk = new byte[Math.clamp(byteCount, 1, MAX_CHUNK_BYTES)];
    for (int length = read(chunk); length > 0; length = read(chunk)) {
      target.write(chunk, 0, length);
    }
    return byteCount;
  }
}
