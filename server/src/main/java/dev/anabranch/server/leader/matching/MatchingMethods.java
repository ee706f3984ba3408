package dev.anabranch.server.leader.matching;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.matching.AnnounceTasksResponse;
import dev.anabranch.protocol.matching.AssignTasksResponse;
import dev.anabranch.protocol.matching.EvictionConfirmation;
import dev.anabranch.protocol.matching.FetchTasksRequest;
import dev.anabranch.protocol.matching.FindTaskRequest;
import dev.anabranch.protocol.matching.ListQueuesRequest;
import dev.anabranch.protocol.matching.ListQueuesResponse;
import dev.anabranch.protocol.matching.PollerShutdown;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.matching.QueueId;
import dev.anabranch.protocol.matching.ReleaseTaskRequest;
import dev.anabranch.protocol.matching.StartTaskRequest;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.SyncSlotsRequest;
import dev.anabranch.protocol.matching.SyncSlotsResponse;
import dev.anabranch.protocol.matching.TaskAnnouncement;
import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskOffer;
import java.time.Duration;

/** The peer messages of task matching. */
public final class MatchingMethods {
  /** Served by partition leaders, as are {@link #FIND_TASK} and {@link #RELEASE_TASK}. */
  public static final PeerMethod<StartTaskRequest, StartedTask> START_TASK =
      createMethod("start", StartTaskRequest.parser(), StartedTask.parser());

  public static final PeerMethod<FindTaskRequest, StartedTask> FIND_TASK =
      createMethod("find", FindTaskRequest.parser(), StartedTask.parser());
  public static final PeerMethod<ReleaseTaskRequest, Empty> RELEASE_TASK =
      createMethod("release", ReleaseTaskRequest.parser(), Empty.parser());
  public static final PeerMethod<SyncSlotsRequest, SyncSlotsResponse> SYNC_SLOTS =
      createMethod("slots", SyncSlotsRequest.parser(), SyncSlotsResponse.parser());

  static final PeerMessageType<QueueId> REPORT_FIRST_POLL =
      new PeerMessageType<>("matching.polled", TrafficClass.DATA, QueueId.parser());
  static final PeerMessageType<PollerShutdown> REPORT_SHUTDOWN =
      new PeerMessageType<>("matching.shutdown", TrafficClass.DATA, PollerShutdown.parser());
  static final PeerMethod<ListQueuesRequest, ListQueuesResponse> LIST_QUEUES =
      createMethod("list", ListQueuesRequest.parser(), ListQueuesResponse.parser());
  static final PeerMessageType<TaskOffer> OFFER_TASKS =
      new PeerMessageType<>("matching.offer", TrafficClass.DATA, TaskOffer.parser());
  static final PeerMessageType<QueueId> REPORT_RATE_LIMIT =
      new PeerMessageType<>("matching.limited", TrafficClass.DATA, QueueId.parser());
  static final PeerMessageType<EvictionConfirmation> CONFIRM_EVICTION =
      new PeerMessageType<>("matching.evicted", TrafficClass.DATA, EvictionConfirmation.parser());
  static final PeerMethod<FetchTasksRequest, TaskBatch> FETCH_TASKS =
      createMethod("fetch", FetchTasksRequest.parser(), TaskBatch.parser());
  static final PeerMethod<TaskBatch, AssignTasksResponse> ASSIGN_TASKS =
      createMethod("assign", TaskBatch.parser(), AssignTasksResponse.parser());
  static final PeerMethod<TaskAnnouncement, AnnounceTasksResponse> ANNOUNCE_TASKS =
      createMethod("announce", TaskAnnouncement.parser(), AnnounceTasksResponse.parser());
  static final PeerMethod<QueueId, QueueDescription> DESCRIBE_QUEUE =
      createMethod("describe", QueueId.parser(), QueueDescription.parser());

  static final PeerMethod<StringValue, BoolValue> REVOKE_CLAIM =
      createMethod("revoke", StringValue.parser(), BoolValue.parser());

  /** The timeout of the calls that a node answers from memory. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private MatchingMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> PeerMethod<Q, R> createMethod(
      String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return new PeerMethod<>("matching." + name, TrafficClass.DATA, requestParser, responseParser);
  }
}
