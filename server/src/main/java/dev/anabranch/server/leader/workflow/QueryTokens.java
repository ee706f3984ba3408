package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TokenCodec;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.store.WorkflowKey;

/** The tokens of query tasks, which any node can route to the partition that holds the query. */
public final class QueryTokens {
  private QueryTokens() {}

  /** Throws {@code INVALID_ARGUMENT} unless {@code bytes} is a query token. */
  public static QueryToken parseToken(ByteString bytes) {
    try {
      QueryToken token = TokenCodec.decodeToken(QueryToken.parser(), bytes);
      if (token.getNamespaceId().isEmpty() || token.getQueryId().isEmpty()) {
        throw Errors.createInvalidArgument("The task token does not name a query");
      }
      return token;
    } catch (InvalidProtocolBufferException failure) {
      throw Errors.createInvalidArgument("Malformed task token: %s", failure.getMessage());
    }
  }

  static QueryToken createToken(WorkflowKey key, String queryId, RunState run, boolean hasHistory) {
    return QueryToken.newBuilder()
        .setNamespaceId(key.namespaceId())
        .setWorkflowId(key.workflowId())
        .setQueryId(queryId)
        .setHasHistory(hasHistory)
        .setRunId(run.getRunId())
        .setIsRunOpen(Runs.isOpen(run))
        .setPreviousStartedEventId(run.getPreviousStartedEventId())
        .setLastEventTransitionId(run.getLastEventTransitionId())
        .build();
  }
}
