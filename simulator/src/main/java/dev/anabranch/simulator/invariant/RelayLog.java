package dev.anabranch.simulator.invariant;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.environment.Route;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records which site answered a relayed call, from the frames that cross between sites. A frame
 * starts with its kind. A request then has two 32-bit fields, and both kinds a 64-bit call ID.
 */
final class RelayLog {
  private static final byte REQUEST_KIND = 1;
  private static final byte RESPONSE_KIND = 2;
  private static final byte FAILURE_KIND = 3;
  private static final int REQUEST_HEADER_BYTES = 17;
  private static final int RESPONSE_HEADER_BYTES = 9;

  private final Map<PeerCall, ByteString> requestsByCall = new HashMap<>();
  private final ListMultimap<ClientRequest, Answer> answers =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final Map<ClientRequest, Long> lastFailureNanosByRequest = new HashMap<>();

  private record PeerCall(NodeId caller, NodeId callee, long callId) {}

  private record ClientRequest(String site, ByteString content) {}

  private record Answer(String site, long timeNanos) {}

  /** Receives each frame that arrives at its target. */
  void observeFrame(Route route, ByteString frame, long nowNanos) {
    if (!route.isBetweenSites() || route.trafficClass() != TrafficClass.DATA) {
      return;
    }
    if (frame.byteAt(0) == REQUEST_KIND) {
      WorkflowCall call = parseCall(frame.substring(REQUEST_HEADER_BYTES));
      if (call.getIsRelayed()) {
        long callId = readCallId(frame, REQUEST_HEADER_BYTES);
        requestsByCall.put(new PeerCall(route.source(), route.target(), callId), call.getRequest());
      }
    } else if (frame.byteAt(0) == RESPONSE_KIND || frame.byteAt(0) == FAILURE_KIND) {
      long callId = readCallId(frame, RESPONSE_HEADER_BYTES);
      ByteString request =
          requestsByCall.remove(new PeerCall(route.target(), route.source(), callId));
      if (request != null && frame.byteAt(0) == FAILURE_KIND) {
        lastFailureNanosByRequest.put(new ClientRequest(route.target().site(), request), nowNanos);
      } else if (request != null && hasResponse(frame.substring(RESPONSE_HEADER_BYTES))) {
        answers.put(
            new ClientRequest(route.target().site(), request),
            new Answer(route.source().site(), nowNanos));
      }
    }
  }

  /** Returns whether another site failed an equal request for the call's site during the call. */
  boolean hasRelayedFailure(CallRecord call) {
    var request = new ClientRequest(call.site(), call.request().toByteString());
    return lastFailureNanosByRequest.getOrDefault(request, Long.MIN_VALUE) >= call.startNanos();
  }

  /**
   * Returns the call's own site, and each other site that answered an equal request for it during
   * the call. The last one is the site that answered last.
   */
  List<String> listAnsweringSites(CallRecord call) {
    return listAnsweringSites(call, call.request());
  }

  private List<String> listAnsweringSites(CallRecord call, Message request) {
    List<String> sites = new ArrayList<>(List.of(call.site()));
    for (Answer answer : answers.get(new ClientRequest(call.site(), request.toByteString()))) {
      if (answer.timeNanos() >= call.startNanos()) {
        sites.add(answer.site());
      }
    }
    return sites;
  }

  /**
   * Like {@link #listAnsweringSites(CallRecord)}, for a read's lookup of {@code execution} at the
   * active site.
   */
  List<String> listLookupSites(CallRecord call, WorkflowExecution execution) {
    return listAnsweringSites(
        call, DescribeWorkflowExecutionRequest.newBuilder().setExecution(execution).build());
  }

  /** Returns false for a reply that only asks the calling node to repeat the call. */
  private static boolean hasResponse(ByteString payload) {
    try {
      WorkflowReply reply = WorkflowReply.parseFrom(payload);
      return reply.getRefusalId() == 0 && reply.getWithheldResponseBytes() == 0;
    } catch (InvalidProtocolBufferException _) {
      // The method returns another message.
      return true;
    }
  }

  private static long readCallId(ByteString frame, int headerBytes) {
    return frame.substring(headerBytes - Long.BYTES, headerBytes).asReadOnlyByteBuffer().getLong();
  }

  /** Returns the default instance for the payload of a method that takes another message. */
  private static WorkflowCall parseCall(ByteString payload) {
    try {
      return WorkflowCall.parseFrom(payload);
    } catch (InvalidProtocolBufferException _) {
      return WorkflowCall.getDefaultInstance();
    }
  }
}
