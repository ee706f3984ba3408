package dev.anabranch.server.partition;

import dev.anabranch.protocol.outbox.CheckResultRequest;
import dev.anabranch.protocol.outbox.CheckResultResponse;
import java.util.concurrent.CompletableFuture;

/** Asks the partition of a child about a result whose receipt by the parent has rolled back. */
public interface ChildResultChecker {
  /** Writes nothing. The result can complete on any thread. */
  CompletableFuture<CheckResultResponse> checkResult(CheckResultRequest request);
}
