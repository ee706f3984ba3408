package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.protocol.ClientMessages.ParsedMessage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves a leader on the caller's node the second parse of a request. The transport passes a local
 * call to its endpoint in the calling thread.
 */
public final class LocalRequests {
  /** A larger request waits serialized, until its leader has charged the parsed size. */
  private static final int MAX_REQUEST_BYTES = 2 << 10;

  private static final ScopedValue<ParsedMessage<Message>> CURRENT_REQUEST =
      ScopedValue.newInstance();

  private LocalRequests() {}

  /** Runs {@code sender}, which sends {@code request} as {@code bytes}. */
  public static <T> T runWithRequest(Message request, ByteString bytes, Supplier<T> sender) {
    return bytes.size() > MAX_REQUEST_BYTES
        ? sender.get()
        : ScopedValue.where(CURRENT_REQUEST, new ParsedMessage<>(request, bytes)).call(sender::get);
  }

  /** Returns the message of {@code bytes} if the calling thread is sending it. */
  @SuppressWarnings("ReferenceEquality") // Equal bytes can be a request of another type.
  static @Nullable Message findRequest(ByteString bytes) {
    ParsedMessage<Message> request = CURRENT_REQUEST.isBound() ? CURRENT_REQUEST.get() : null;
    return request != null && request.bytes() == bytes && !bytes.isEmpty()
        ? request.message()
        : null;
  }
}
