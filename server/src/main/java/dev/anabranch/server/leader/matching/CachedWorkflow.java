package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.TaskHint;

/** A workflow in the cache of the worker that {@code cacheKey} identifies. */
record CachedWorkflow(String cacheKey, String namespaceId, String workflowId) {
  static CachedWorkflow fromPoller(Poller poller, TaskHint hint) {
    // Two workers of one process have the same identity, but each has its own queue and cache.
    String cacheKey = poller.getCacheKey() + "/" + poller.getQueue().getName();
    return new CachedWorkflow(cacheKey, poller.getQueue().getNamespaceId(), hint.getWorkflowId());
  }
}
