package dev.anabranch.server.matching;

import dev.anabranch.engine.state.Errors;
import io.temporal.api.enums.v1.ResourceExhaustedCause;

/** Temporal's error for a request that is refused because of load. SDKs retry it with backoff. */
public final class ResourceErrors {
  private ResourceErrors() {}

  /** Throws unless one more of {@code subject}, a plural noun phrase, is within {@code limit}. */
  public static void requireBelowLimit(String subject, long count, long limit) {
    if (count >= limit) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT,
          "There are %d %s; the limit is %d".formatted(count, subject, limit));
    }
  }
}
