package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Per namespace, the latest watermarks of one peer that this site has committed in full. */
final class CoveredWatermarks {
  private final OriginLogs logs;
  private final Map<String, List<Watermark>> coveredByNamespace = new HashMap<>();
  private final Map<String, List<Watermark>> candidatesByNamespace = new HashMap<>();

  CoveredWatermarks(OriginLogs logs) {
    this.logs = logs;
  }

  /** Keeps one report until it is covered, since under load each new one is ahead of this site. */
  void addReport(SiteWatermarks report) {
    for (NamespaceWatermarks namespace : report.getNamespacesList()) {
      String namespaceId = namespace.getNamespaceId();
      promoteCandidate(namespaceId);
      candidatesByNamespace.putIfAbsent(namespaceId, namespace.getWatermarksList());
      promoteCandidate(namespaceId);
    }
  }

  List<Watermark> getWatermarks(String namespaceId) {
    return coveredByNamespace.getOrDefault(namespaceId, List.of());
  }

  private void promoteCandidate(String namespaceId) {
    List<Watermark> candidate = candidatesByNamespace.get(namespaceId);
    if (candidate != null && logs.hasCommitted(namespaceId, candidate)) {
      coveredByNamespace.put(namespaceId, candidate);
      candidatesByNamespace.remove(namespaceId);
    }
  }
}
