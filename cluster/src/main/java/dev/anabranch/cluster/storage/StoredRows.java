package dev.anabranch.cluster.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses the protobuf values of a {@link KeyValueStore}. */
public final class StoredRows {
  private StoredRows() {}

  /** Throws {@link IllegalStateException} if {@code value} is malformed. */
  public static <M> M parseRow(Parser<M> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a stored row of " + value.length + " bytes is invalid", e);
    }
  }
}
