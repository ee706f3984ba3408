package dev.anabranch.cluster.storage;

/** Stored data failed its checksum. A retry cannot succeed: the data must be replaced. */
public final class StorageCorruptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StorageCorruptionException(String message) {
    super(message);
  }

  public StorageCorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
