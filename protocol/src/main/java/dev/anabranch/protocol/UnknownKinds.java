package dev.anabranch.protocol;

import com.google.protobuf.MessageOrBuilder;
import com.google.rpc.Code;

/**
 * Errors for the kinds of a newer release. Protobuf parses an unknown member of a oneof as an
 * unknown field, and reports the oneof as not set.
 */
public final class UnknownKinds {
  private UnknownKinds() {}

  /** Returns the error for {@code message}, whose oneof has no member that this release knows. */
  public static ApiException createError(MessageOrBuilder message) {
    return new ApiException(
        Code.UNIMPLEMENTED,
        "%s has an unknown kind (field numbers %s); this release supports format versions up to %d"
            .formatted(
                message.getDescriptorForType().getFullName(),
                message.getUnknownFields().asMap().keySet(),
                FormatVersions.CURRENT));
  }

  /** Checks that the oneof of {@code message}, which may be empty, is empty and not unknown. */
  public static void checkKindAbsent(MessageOrBuilder message) {
    if (!message.getUnknownFields().asMap().isEmpty()) {
      throw createError(message);
    }
  }
}
