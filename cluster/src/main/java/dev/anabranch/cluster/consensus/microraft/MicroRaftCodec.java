package dev.anabranch.cluster.consensus.microraft;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.VoteRequest;
import dev.anabranch.protocol.consensus.VoteResponse;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import org.jspecify.annotations.Nullable;

/** Converts between MicroRaft's messages and the peer format. Index 1 is ours: the members. */
final class MicroRaftCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final String GROUP = "group";

  /** Our index of an entry, minus MicroRaft's. */
  static final int INDEX_OFFSET = 1;

  record Endpoint(NodeId node) implements RaftEndpoint {
    @Override
    public Object getId() {
      return node;
    }
  }

  private MicroRaftCodec() {}

  static LogEntry encodeEntry(io.microraft.model.log.LogEntry entry) {
    return LogEntry.newBuilder()
        .setTerm(entry.getTerm())
        .setIndex(entry.getIndex() + INDEX_OFFSET)
        .setWrites((ByteString) entry.getOperation())
        .build();
  }

  static io.microraft.model.log.LogEntry decodeEntry(LogEntry entry) {
    return MODELS
        .createLogEntryBuilder()
        .setTerm((int) entry.getTerm())
        .setIndex(entry.getIndex() - INDEX_OFFSET)
        .setOperation(entry.getWrites())
        .build();
  }

  /** Returns null for a snapshot message, which this adapter does not carry. */
  static RaftMessage.@Nullable Builder encodeMessage(
      io.microraft.model.message.RaftMessage message) {
    RaftMessage.Builder result = RaftMessage.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case AppendEntriesRequest request -> result.setAppendRequest(encodeAppend(request));
      case AppendEntriesSuccessResponse response ->
          result.setAppendResponse(
              AppendResponse.newBuilder()
                  .setMatchIndex(response.getLastLogIndex())
                  .setRound(response.getQuerySequenceNumber())
                  .setGeneration(response.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse response ->
          result.setAppendResponse(
              AppendResponse.newBuilder()
                  .setRejected(true)
                  .setMatchIndex(response.getExpectedNextIndex())
                  .setRound(response.getQuerySequenceNumber())
                  .setGeneration(response.getFlowControlSequenceNumber()));
      case PreVoteRequest request ->
          result.setVoteRequest(
              VoteRequest.newBuilder()
                  .setPreVote(true)
                  .setLastEntry(encodeId(request.getLastLogTerm(), request.getLastLogIndex())));
      case io.microraft.model.message.VoteRequest request ->
          result.setVoteRequest(
              VoteRequest.newBuilder()
                  .setTransfer(!request.isSticky())
                  .setLastEntry(encodeId(request.getLastLogTerm(), request.getLastLogIndex())));
      case PreVoteResponse response ->
          result.setVoteResponse(
              VoteResponse.newBuilder().setPreVote(true).setGranted(response.isGranted()));
      case io.microraft.model.message.VoteResponse response ->
          result.setVoteResponse(VoteResponse.newBuilder().setGranted(response.isGranted()));
      case TriggerLeaderElectionRequest request ->
          result.setCampaignRequest(encodeId(request.getLastLogTerm(), request.getLastLogIndex()));
      default -> null;
    };
  }

  static io.microraft.model.message.RaftMessage decodeMessage(NodeId source, RaftMessage message) {
    var sender = new Endpoint(source);
    int term = (int) message.getTerm();
    return switch (message.getBodyCase()) {
      case APPEND_REQUEST -> decodeAppend(sender, term, message.getAppendRequest());
      case APPEND_RESPONSE -> decodeAppendResponse(sender, term, message.getAppendResponse());
      case VOTE_REQUEST -> decodeVoteRequest(sender, term, message.getVoteRequest());
      case VOTE_RESPONSE -> decodeVoteResponse(sender, term, message.getVoteResponse());
      case CAMPAIGN_REQUEST, BODY_NOT_SET ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm((int) message.getCampaignRequest().getTerm())
              .setLastLogIndex(message.getCampaignRequest().getIndex())
              .build();
    };
  }

  private static EntryId encodeId(long term, long index) {
    return EntryId.newBuilder().setTerm(term).setIndex(index).build();
  }

  private static AppendRequest.Builder encodeAppend(AppendEntriesRequest request) {
    return AppendRequest.newBuilder()
        .setPreviousTerm(request.getPreviousLogTerm())
        .setPreviousIndex(request.getPreviousLogIndex())
        .addAllEntries(request.getLogEntries().stream().map(MicroRaftCodec::encodeEntry).toList())
        .setCommitIndex(request.getCommitIndex())
        .setRound(request.getQuerySequenceNumber())
        .setGeneration(request.getFlowControlSequenceNumber());
  }

  private static AppendEntriesRequest decodeAppend(
      Endpoint sender, int term, AppendRequest request) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setPreviousLogTerm((int) request.getPreviousTerm())
        .setPreviousLogIndex(request.getPreviousIndex())
        .setLogEntries(request.getEntriesList().stream().map(MicroRaftCodec::decodeEntry).toList())
        .setCommitIndex(request.getCommitIndex())
        .setQuerySequenceNumber(request.getRound())
        .setFlowControlSequenceNumber(request.getGeneration())
        .build();
  }

  private static io.microraft.model.message.RaftMessage decodeAppendResponse(
      Endpoint sender, int term, AppendResponse response) {
    if (response.getRejected()) {
      return MODELS
          .createAppendEntriesFailureResponseBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setExpectedNextIndex(response.getMatchIndex())
          .setQuerySequenceNumber(response.getRound())
          .setFlowControlSequenceNumber(response.getGeneration())
          .build();
    }
    return MODELS
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(response.getMatchIndex())
        .setQuerySequenceNumber(response.getRound())
        .setFlowControlSequenceNumber(response.getGeneration())
        .build();
  }

  private static io.microraft.model.message.RaftMessage decodeVoteRequest(
      Endpoint sender, int term, VoteRequest request) {
    if (request.getPreVote()) {
      return MODELS
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setLastLogTerm((int) request.getLastEntry().getTerm())
          .setLastLogIndex(request.getLastEntry().getIndex())
          .build();
    }
    return MODELS
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setLastLogTerm((int) request.getLastEntry().getTerm())
        .setLastLogIndex(request.getLastEntry().getIndex())
        .setSticky(!request.getTransfer())
        .build();
  }

  private static io.microraft.model.message.RaftMessage decodeVoteResponse(
      Endpoint sender, int term, VoteResponse response) {
    if (response.getPreVote()) {
      return MODELS
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP)
          .setSender(sender)
          .setTerm(term)
          .setGranted(response.getGranted())
          .build();
    }
    return MODELS
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(sender)
        .setTerm(term)
        .setGranted(response.getGranted())
        .build();
  }
}
