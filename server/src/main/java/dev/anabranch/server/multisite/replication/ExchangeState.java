package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The last report of one peer site on each namespace, and the namespaces that the next watermark
 * exchange with it must list.
 *
 * <p>A namespace is pending from a change at either site until {@link #markIdle}. The first
 * exchange between two leader sessions is full, as is every exchange with a site of format version
 * 1.
 */
final class ExchangeState {
  /** A full exchange also restores an {@link IdleHeartbeat} that a delayed request has ended. */
  private static final int MAX_PARTIAL_EXCHANGE_COUNT = 300;

  private final OriginLogs logs;
  private final Map<String, NamespaceWatermarks> reportsByNamespace = new TreeMap<>();
  private final Set<String> pendingNamespaceIds = new LinkedHashSet<>();
  private Set<String> changedSinceRequest = new HashSet<>();
  private long peerSessionId;
  private int remainingPartialExchangeCount;

  ExchangeState(OriginLogs logs) {
    this.logs = logs;
    logs.addChangeListener(this::markChanged);
    requireFullExchange();
  }

  NamespaceWatermarks getReport(String namespaceId) {
    return reportsByNamespace.getOrDefault(namespaceId, NamespaceWatermarks.getDefaultInstance());
  }

  boolean isNextExchangePartial() {
    return remainingPartialExchangeCount > 0;
  }

  int getPendingCount() {
    return pendingNamespaceIds.size();
  }

  List<String> listPendingNamespaceIds() {
    return List.copyOf(pendingNamespaceIds);
  }

  /** Keeps the namespace pending until an exchange that starts after this call has finished. */
  void markChanged(String namespaceId) {
    if (changedSinceRequest.add(namespaceId)) {
      pendingNamespaceIds.add(namespaceId);
    }
  }

  /** Has no effect if the namespace or the peer's report has changed since the last request. */
  void markIdle(String namespaceId) {
    if (!changedSinceRequest.contains(namespaceId)) {
      pendingNamespaceIds.remove(namespaceId);
    }
  }

  /** Call it when a request with all pending namespaces is built. */
  void startRequest() {
    // Clearing a hash table takes time in proportion to its largest size.
    changedSinceRequest = new HashSet<>();
  }

  /** The peer's request can be old, so a difference only makes this site ask for a new report. */
  void recordPeerRequest(SiteWatermarks request) {
    for (NamespaceWatermarks namespace : request.getNamespacesList()) {
      NamespaceWatermarks report = getReport(namespace.getNamespaceId());
      if (!listSequences(namespace).equals(listSequences(report))
          || !namespace.getConfirmationsList().equals(report.getConfirmationsList())) {
        markChanged(namespace.getNamespaceId());
      }
    }
  }

  /**
   * Returns the namespaces that {@code response} describes, or omits because the peer lacks them.
   */
  Set<String> recordResponse(List<String> requestedIds, SiteWatermarks response) {
    Set<String> namespaceIds = new LinkedHashSet<>(requestedIds);
    Map<String, NamespaceWatermarks> reports = new HashMap<>();
    for (NamespaceWatermarks report : response.getNamespacesList()) {
      namespaceIds.add(report.getNamespaceId());
      reports.put(report.getNamespaceId(), report);
    }
    for (String namespaceId : namespaceIds) {
      NamespaceWatermarks report = reports.get(namespaceId);
      if (!Objects.equals(report, reportsByNamespace.get(namespaceId))) {
        reportsByNamespace.compute(namespaceId, (_, _) -> report);
        markChanged(namespaceId);
      }
    }

    remainingPartialExchangeCount =
        response.getPartial() ? remainingPartialExchangeCount - 1 : MAX_PARTIAL_EXCHANGE_COUNT;
    boolean isNewSession = response.getPartial() && response.getSessionId() != peerSessionId;
    peerSessionId = response.getSessionId();
    if (isNewSession || peerSessionId == 0 || remainingPartialExchangeCount == 0) {
      requireFullExchange();
    }
    return namespaceIds;
  }

  private void requireFullExchange() {
    remainingPartialExchangeCount = 0;
    logs.listNamespaceIds().forEach(this::markChanged);
    reportsByNamespace.keySet().forEach(this::markChanged);
  }

  private static List<Long> listSequences(NamespaceWatermarks namespace) {
    return Lists.transform(namespace.getWatermarksList(), Watermark::getSequence);
  }
}
