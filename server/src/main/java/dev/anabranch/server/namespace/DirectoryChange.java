package dev.anabranch.server.namespace;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteRecord;
import java.util.Map;
import java.util.TreeMap;

/** Collects the records of one atomic change to the directory: its next revision. */
public final class DirectoryChange {
  private final DirectorySnapshot base;
  private final Map<String, NamespaceRecord> changedNamespaces = new TreeMap<>();
  private final Map<String, SiteRecord> changedSites = new TreeMap<>();
  private final long revision;
  private int formatVersion;

  public DirectoryChange(DirectorySnapshot base) {
    this(base, 0);
  }

  /** The change follows {@code skippedRevisionCount} revisions that stay unused. */
  public DirectoryChange(DirectorySnapshot base, long skippedRevisionCount) {
    this.base = base;
    this.revision = base.getRevision() + skippedRevisionCount + 1;
    this.formatVersion = base.getFormatVersion();
  }

  /** Returns the directory without this change. */
  public DirectorySnapshot getBase() {
    return base;
  }

  /** Returns the revision that this change gets. */
  public long getRevision() {
    return revision;
  }

  /**
   * Returns the record with {@code namespaceId} as it is in this change.
   *
   * @throws ApiException {@code NOT_FOUND} if the namespace is unknown or deleted
   */
  public NamespaceRecord getNamespace(String namespaceId) {
    NamespaceRecord namespace =
        changedNamespaces.getOrDefault(namespaceId, base.findById(namespaceId));
    if (namespace == null) {
      throw new ApiException(Code.NOT_FOUND, "No namespace has the ID " + namespaceId + ".");
    }
    if (namespace.getDeleted()) {
      throw NamespaceDirectory.createNotFoundError(namespace.getName());
    }
    return namespace;
  }

  public void putNamespace(NamespaceRecord.Builder namespace) {
    changedNamespaces.put(namespace.getId(), namespace.setRevision(getRevision()).build());
  }

  /** Returns the record of {@code site} as it is in this change. */
  public SiteRecord getSite(String site) {
    return changedSites.getOrDefault(site, base.getSite(site));
  }

  public void putSite(SiteRecord site) {
    changedSites.put(site.getName(), site);
  }

  public void raiseFormatVersion(int version) {
    formatVersion = Math.max(formatVersion, version);
  }

  public boolean isEmpty() {
    return changedNamespaces.isEmpty()
        && changedSites.isEmpty()
        && formatVersion == base.getFormatVersion();
  }

  public DirectoryDelta buildDelta() {
    Map<String, SiteRecord> sites = new TreeMap<>(changedSites);
    base.listSites().forEach(site -> sites.putIfAbsent(site.getName(), site));
    return DirectoryDelta.newBuilder()
        .setBaseRevision(base.getRevision())
        .setRevision(getRevision())
        .setFormatVersion(formatVersion)
        .addAllNamespaces(changedNamespaces.values())
        .addAllSites(sites.values())
        .build();
  }
}
