package dev.anabranch.engine.state;

import dev.anabranch.protocol.identifiers.TransitionId;
import java.util.random.RandomGenerator;

/**
 * Everything that a decision depends on besides the state and the request.
 *
 * @param transitionId the ID that the resulting transition will have
 * @param nowMillis the wall clock, which may be behind the workflow's time
 * @param random the source of run IDs
 */
public record DecisionContext(
    String namespaceId,
    String namespaceName,
    String workflowId,
    TransitionId transitionId,
    long nowMillis,
    RandomGenerator random,
    WorkflowLimits limits) {}
