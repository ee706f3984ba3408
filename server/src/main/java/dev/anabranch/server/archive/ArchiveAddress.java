package dev.anabranch.server.archive;

import dev.anabranch.protocol.namespace.NamespaceRecord;

/** The archive of a namespace. {@code archiveId} is empty if release 0.4.0 has created it. */
public record ArchiveAddress(String namespaceId, String url, String archiveId) {
  public static ArchiveAddress fromNamespace(NamespaceRecord namespace) {
    return new ArchiveAddress(
        namespace.getId(),
        namespace.getSettings().getArchiveUrl(),
        namespace.getSettings().getArchiveId());
  }

  /** Returns what distinguishes this archive from the namespace's other ones. */
  public String getIdentity() {
    return archiveId.isEmpty() ? url : archiveId;
  }
}
