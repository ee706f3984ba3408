package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.NamespaceSites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The origin logs of a partition, by namespace and failover version. */
final class OriginLogs {
  private final ReplicationSession session;
  private final Map<String, NavigableMap<Long, OriginLog>> logsByNamespace = new LinkedHashMap<>();
  private final List<Consumer<OriginLog>> commitListeners = new ArrayList<>();
  private final List<Consumer<String>> changeListeners = new ArrayList<>();
  private final Map<String, LagWindowStarts> windowStartsByNamespace = new HashMap<>();
  private final Set<String> applyingNamespaceIds = new HashSet<>();

  /** The sender's positions in each snapshot that is being applied, from its first decoded page. */
  private final Map<String, List<Watermark>> snapshotEndsByNamespace = new HashMap<>();

  private Consumer<OriginLog> resumeListener = _ -> {};

  OriginLogs(ReplicationSession session, List<StoredLog> storedLogs) {
    this.session = session;
    commitListeners.add(new TailLimiter()::recordCommit);
    storedLogs.forEach(this::addLog);
  }

  /** Reads each log's descriptor and the end of its last segment. */
  static List<StoredLog> readStoredLogs(KeyValueReader reader) {
    List<StoredLog> storedLogs = new ArrayList<>();
    KeyBuilder prefix = LogKeys.startDescriptorKey();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          String namespaceId = LogKeys.parseStateKey(key).readString();
          LogDescriptor descriptor = MessageCodec.parseMessage(LogDescriptor.parser(), value);
          Watermark end = readEnd(reader, namespaceId, descriptor.getTrimmedThrough());
          storedLogs.add(new StoredLog(namespaceId, descriptor, end));
          return true;
        });
    return storedLogs;
  }

  /** Calls {@code listener} each time the committed position of a log advances. */
  void addCommitListener(Consumer<OriginLog> listener) {
    commitListeners.add(listener);
  }

  /**
   * Calls {@code listener} with a namespace ID after each change of its committed positions, log
   * descriptors, record or authority. Periodic tasks visit only such namespaces.
   */
  void addChangeListener(Consumer<String> listener) {
    changeListeners.add(listener);
  }

  void notifyChange(String namespaceId) {
    changeListeners.forEach(listener -> listener.accept(namespaceId));
  }

  /** Returns the namespaces that a peer's exchange {@code request} applies to. */
  List<String> listRequestedNamespaceIds(SiteWatermarks request) {
    return request.getPartial()
        ? Lists.transform(request.getNamespacesList(), NamespaceWatermarks::getNamespaceId)
        : listNamespaceIds();
  }

  List<String> listNamespaceIds() {
    return List.copyOf(logsByNamespace.keySet());
  }

  /** Returns the logs of a namespace in ascending order of version. */
  List<OriginLog> listLogs(String namespaceId) {
    return List.copyOf(getLogsByVersion(namespaceId).values());
  }

  @Nullable OriginLog findLog(String namespaceId, long version) {
    return getLogsByVersion(namespaceId).get(version);
  }

  @Nullable OriginLog findLatestLog(String namespaceId) {
    Map.Entry<Long, OriginLog> latest = getLogsByVersion(namespaceId).lastEntry();
    return latest == null ? null : latest.getValue();
  }

  OriginLog getOrCreateLog(String namespaceId, long version) {
    OriginLog log = findLog(namespaceId, version);
    if (log != null) {
      return log;
    }
    Watermark start = Watermark.newBuilder().setFailoverVersion(version).build();
    LogDescriptor descriptor = LogDescriptor.newBuilder().setTrimmedThrough(start).build();
    return addLog(new StoredLog(namespaceId, descriptor, start));
  }

  List<Watermark> listCommittedWatermarks(String namespaceId) {
    return listLogs(namespaceId).stream().map(OriginLog::getCommitted).toList();
  }

  /** Returns the staged position and the activation of each log that has an entry. */
  List<LogStatus> describeLogs(String namespaceId) {
    return listLogs(namespaceId).stream()
        .filter(log -> log.getDescriptor().hasActivation())
        .map(
            log ->
                LogStatus.newBuilder()
                    .setWatermark(log.getStaged())
                    .setActivation(log.getDescriptor().getActivation())
                    .build())
        .toList();
  }

  /** Returns whether this site has committed every log up to {@code positions}. */
  boolean hasCommitted(String namespaceId, List<Watermark> positions) {
    return Watermarks.containsAll(listCommittedWatermarks(namespaceId), positions);
  }

  /** Returns whether this site and a site at {@code watermarks} have committed the same entries. */
  boolean isAtPositions(String namespaceId, List<Watermark> watermarks) {
    return hasCommitted(namespaceId, watermarks)
        && Watermarks.containsAll(watermarks, listCommittedWatermarks(namespaceId));
  }

  /**
   * Returns {@code sequence}, or the start of a later version's lag window if that is lower. An
   * entry of {@code version} inside such a window is never confirmed.
   */
  long limitToLagWindows(String namespaceId, long version, long sequence) {
    return windowStartsByNamespace
        .computeIfAbsent(namespaceId, this::computeWindowStarts)
        .limitSequence(version, sequence);
  }

  private LagWindowStarts computeWindowStarts(String namespaceId) {
    NavigableMap<Long, Activation> activationsByVersion = new TreeMap<>();
    for (OriginLog log : listLogs(namespaceId)) {
      if (log.getDescriptor().hasActivation()) {
        activationsByVersion.put(log.getVersion(), log.getDescriptor().getActivation());
      }
    }
    return new LagWindowStarts(activationsByVersion);
  }

  /** Returns whether a site at {@code positions} lacks an entry that this site has trimmed. */
  boolean isTrimmedPast(String namespaceId, List<Watermark> positions) {
    return listLogs(namespaceId).stream()
        .anyMatch(
            log ->
                Watermarks.getOrStart(positions, log.getVersion()).getSequence()
                    < log.getDescriptor().getTrimmedThrough().getSequence());
  }

  /** Returns whether the namespace's trees are ahead of its logs; see {@link StagedSnapshots}. */
  boolean isApplyingSnapshot(String namespaceId) {
    return applyingNamespaceIds.contains(namespaceId);
  }

  /**
   * Returns whether this site is joining the namespace, its join was cancelled, or it is not
   * registered.
   */
  boolean isJoining(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null
        && (!session.context().authority().isSiteRegistered()
            || !NamespaceSites.isMember(
                NamespaceSites.cancelChange(namespace), session.getLocalSite()));
  }

  void setApplyingSnapshot(String namespaceId, boolean isApplying) {
    if (isApplying) {
      applyingNamespaceIds.add(namespaceId);
    } else {
      applyingNamespaceIds.remove(namespaceId);
      snapshotEndsByNamespace.remove(namespaceId);
      listLogs(namespaceId).forEach(resumeListener);
    }
  }

  void setSnapshotEnds(String namespaceId, List<Watermark> ends) {
    if (snapshotEndsByNamespace.put(namespaceId, ends) == null) {
      listLogs(namespaceId).forEach(resumeListener);
    }
  }

  /**
   * Returns whether a snapshot that is being applied can include the next entry of {@code log}.
   * That entry must not be stored: it could revive a workflow that an earlier page has removed.
   */
  boolean awaitsSnapshot(OriginLog log) {
    List<Watermark> ends = snapshotEndsByNamespace.get(log.getNamespaceId());
    return isApplyingSnapshot(log.getNamespaceId())
        && (ends == null
            || log.getStaged().getSequence()
                < Watermarks.getOrStart(ends, log.getVersion()).getSequence());
  }

  /** {@code listener} gets each log for which {@link #awaitsSnapshot} can have become false. */
  void setResumeListener(Consumer<OriginLog> listener) {
    resumeListener = listener;
  }

  /** Returns whether a log of the namespace was trimmed although {@code site} still needed it. */
  boolean hasOverflowed(String namespaceId, String site) {
    return listLogs(namespaceId).stream()
        .anyMatch(log -> log.getDescriptor().getOverflowedSitesList().contains(site));
  }

  private NavigableMap<Long, OriginLog> getLogsByVersion(String namespaceId) {
    return logsByNamespace.getOrDefault(namespaceId, Collections.emptyNavigableMap());
  }

  private OriginLog addLog(StoredLog stored) {
    OriginLog log =
        new OriginLog(
            session,
            stored.namespaceId(),
            stored.descriptor(),
            stored.end(),
            this::notifyCommit,
            this::notifyChange,
            () -> windowStartsByNamespace.remove(stored.namespaceId()));
    logsByNamespace
        .computeIfAbsent(stored.namespaceId(), namespaceId -> new TreeMap<>())
        .put(log.getVersion(), log);
    session.context().authority().reportVersion(stored.namespaceId(), log.getVersion());
    return log;
  }

  private void notifyCommit(OriginLog log) {
    commitListeners.forEach(listener -> listener.accept(log));
  }

  private static Watermark readEnd(KeyValueReader reader, String namespaceId, Watermark start) {
    long version = start.getFailoverVersion();
    Watermark.Builder end = start.toBuilder();
    reader.scanReverse(
        LogKeys.buildSegmentKey(namespaceId, version, start.getSequence() + 1),
        LogKeys.buildSegmentKey(namespaceId, version, Long.MAX_VALUE),
        (key, value) -> {
          end.clear().mergeFrom(MessageCodec.parseMessage(LogSegment.parser(), value).getEnd());
          return false;
        });
    return end.build();
  }

  /** A log as it is on disk at the start of a session. */
  record StoredLog(String namespaceId, LogDescriptor descriptor, Watermark end) {}
}
