package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.util.List;

/**
 * The time through which the idle logs that one peer site is writing are complete. Those logs share
 * this object, so a heartbeat does no work per idle namespace.
 */
final class IdleHeartbeat {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final String site;
  private long timeMillis;

  IdleHeartbeat(ReplicationSession session, OriginLogs logs, String site) {
    this.session = session;
    this.logs = logs;
    this.site = site;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  void recordRequest(SiteWatermarks request) {
    if (request.getHeartbeatMillis() == 0) {
      return;
    }
    for (String namespaceId : logs.listRequestedNamespaceIds(request)) {
      listPeerLogs(namespaceId).forEach(OriginLog::clearIdleHeartbeat);
    }
    timeMillis = request.getHeartbeatMillis();
    for (NamespaceWatermarks namespace : request.getNamespacesList()) {
      for (OriginLog log : listPeerLogs(namespace.getNamespaceId())) {
        Watermark end = Watermarks.getOrStart(namespace.getWatermarksList(), log.getVersion());
        if (end.getCompleteThroughMillis() == timeMillis
            && end.getSequence() <= log.getStaged().getSequence()) {
          log.setIdleHeartbeat(this, end.getSequence());
        }
      }
    }
  }

  private List<OriginLog> listPeerLogs(String namespaceId) {
    return logs.listLogs(namespaceId).stream()
        .filter(log -> session.isOriginSite(site, log.getVersion()))
        .toList();
  }
}
