package dev.anabranch.engine.state;

import com.google.protobuf.MessageLite;
import java.util.function.Consumer;

/** Copies message fields without turning an absent field into an empty one. */
public final class Fields {
  private Fields() {}

  /** Passes {@code value} to {@code setter} if its field is present, even if it is empty. */
  public static <T extends MessageLite> void copyIfPresent(
      boolean isPresent, T value, Consumer<T> setter) {
    if (isPresent) {
      setter.accept(value);
    }
  }

  /** Passes {@code value} to {@code setter} unless it is empty. */
  public static <T extends MessageLite> void copyIfSet(T value, Consumer<T> setter) {
    if (value.getSerializedSize() > 0) {
      setter.accept(value);
    }
  }
}
