package dev.anabranch.server.multisite.replication;

import static java.util.Objects.requireNonNull;

import dev.anabranch.protocol.replication.AwaitSegmentRequest;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The receivers of a partition's origin logs, and the calls that reach them. */
final class LogReceivers {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final Map<OriginLog, LogReceiver> receiversByLog = new LinkedHashMap<>();
  private @Nullable TransitionSink sink;

  LogReceivers(ReplicationSession session, OriginLogs logs, VersionFences fences) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
  }

  void start(TransitionSink transitionSink) {
    sink = transitionSink;
    logs.setResumeListener(this::resumeReceiver);
  }

  CompletableFuture<ShipResponse> receiveSegment(ShipRequest request) {
    long startNanos = session.getMonotonicNanos();
    fences.raiseFence(request.getNamespaceId(), request.getFenceVersion());
    LogSegment segment =
        MessageCodec.decompressMessage(LogSegment.parser(), request.getCompressedSegment());
    OriginLog log =
        logs.getOrCreateLog(request.getNamespaceId(), segment.getEnd().getFailoverVersion());
    LogReceiver receiver = getReceiver(log);
    receiver.prioritizeEntries(request.getPrioritySequence());
    CompletableFuture<ShipResponse> outcome =
        request.getHedged()
            ? receiver.receiveHedgedSegment(segment)
            : receiver.receiveSegment(segment);
    return outcome.thenApply(
        response ->
            addAcceptedSequence(log, response)
                .setProcessingNanos(session.getMonotonicNanos() - startNanos)
                .build());
  }

  CompletableFuture<ShipResponse> awaitSegment(AwaitSegmentRequest request) {
    OriginLog log = logs.getOrCreateLog(request.getNamespaceId(), request.getFailoverVersion());
    LogReceiver receiver = getReceiver(log);
    receiver.prioritizeEntries(request.getPrioritySequence());
    return receiver
        .awaitSegment(request.getLastSequence())
        .thenApply(response -> addAcceptedSequence(log, response).build());
  }

  private void resumeReceiver(OriginLog log) {
    LogReceiver receiver = receiversByLog.get(log);
    if (receiver != null) {
      receiver.resumeSegments();
    }
  }

  void close() {
    receiversByLog.values().forEach(LogReceiver::close);
  }

  private ShipResponse.Builder addAcceptedSequence(OriginLog log, ShipResponse response) {
    long sequence = fences.getAcceptedSequence(log, response.getWatermark().getSequence());
    return response.toBuilder().setAcceptedSequence(sequence);
  }

  private LogReceiver getReceiver(OriginLog log) {
    return receiversByLog.computeIfAbsent(
        log,
        _ -> new LogReceiver(session, log, requireNonNull(sink), () -> logs.awaitsSnapshot(log)));
  }
}
