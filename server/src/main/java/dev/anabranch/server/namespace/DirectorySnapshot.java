package dev.anabranch.server.namespace;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All namespace and site records at one revision of the global metadata group. Immutable. */
public final class DirectorySnapshot {
  /** The directory before the first commit. */
  public static final DirectorySnapshot EMPTY =
      new DirectorySnapshot(0, FormatVersions.OLDEST_PEER, Map.of(), List.of());

  private final long revision;
  private final int formatVersion;
  private final ImmutableMap<String, NamespaceRecord> namespacesById;
  private final ImmutableMap<String, NamespaceRecord> namespacesByName;
  private final ImmutableList<SiteRecord> sites;

  private DirectorySnapshot(
      long revision,
      int formatVersion,
      Map<String, NamespaceRecord> namespacesById,
      List<SiteRecord> sites) {
    this.revision = revision;
    this.formatVersion = formatVersion;
    this.namespacesById = ImmutableMap.copyOf(namespacesById);
    this.namespacesByName =
        namespacesById.values().stream()
            .filter(namespace -> !namespace.getDeleted())
            // A copy can have a namespace that the global group has lost, and created again.
            .collect(
                toImmutableMap(
                    NamespaceRecord::getName,
                    Function.identity(),
                    BinaryOperator.maxBy(Comparator.comparingLong(NamespaceRecord::getRevision))));
    this.sites = ImmutableList.copyOf(sites);
  }

  public long getRevision() {
    return revision;
  }

  /** See {@link NamespaceDirectory#getFormatVersion}. */
  public int getFormatVersion() {
    return formatVersion;
  }

  public @Nullable NamespaceRecord findById(String namespaceId) {
    return namespacesById.get(namespaceId);
  }

  /** Returns the namespace named {@code name}, unless it is unknown or deleted. */
  public @Nullable NamespaceRecord findByName(String name) {
    return namespacesByName.get(name);
  }

  /** Returns all records, deleted ones included, sorted by ID. */
  public List<NamespaceRecord> listNamespaces() {
    return namespacesById.values().asList();
  }

  /** Returns the records that are not deleted, sorted by ID. */
  public List<NamespaceRecord> listLiveNamespaces() {
    return namespacesByName.values().asList();
  }

  /** Returns the sites that have registered or have been retired. */
  public List<SiteRecord> listSites() {
    return sites;
  }

  /** Returns the record of {@code site}, whose incarnation is zero if it has not registered. */
  public SiteRecord getSite(String site) {
    return sites.stream()
        .filter(record -> record.getName().equals(site))
        .findFirst()
        .orElseGet(() -> SiteRecord.newBuilder().setName(site).build());
  }

  /** Returns a view in which {@code mapper} has replaced each record. Do not send it to a peer. */
  DirectorySnapshot mapNamespaces(UnaryOperator<NamespaceRecord> mapper) {
    return new DirectorySnapshot(
        revision, formatVersion, Maps.transformValues(namespacesById, mapper::apply), sites);
  }

  /** Returns what a directory at {@code baseRevision} lacks of this one. */
  public DirectoryDelta createDelta(long baseRevision) {
    DirectoryDelta.Builder delta =
        DirectoryDelta.newBuilder()
            .setBaseRevision(Math.min(baseRevision, revision))
            .setRevision(revision);
    if (baseRevision < revision) {
      delta.addAllSites(sites).setFormatVersion(formatVersion);
      namespacesById.values().stream()
          .filter(namespace -> namespace.getRevision() > baseRevision)
          .forEach(delta::addNamespaces);
    }
    return delta.build();
  }

  /** Returns the result of {@code delta}, or this snapshot if it is not newer or leaves a gap. */
  public DirectorySnapshot applyDelta(DirectoryDelta delta) {
    if (delta.getRevision() <= revision || delta.getBaseRevision() > revision) {
      return this;
    }
    Map<String, NamespaceRecord> merged = new TreeMap<>(namespacesById);
    delta.getNamespacesList().forEach(namespace -> merged.put(namespace.getId(), namespace));
    return new DirectorySnapshot(
        delta.getRevision(),
        Math.max(formatVersion, delta.getFormatVersion()),
        merged,
        delta.getSitesList());
  }
}
