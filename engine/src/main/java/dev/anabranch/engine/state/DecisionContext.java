package dev.anabranch.engine.state;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import io.temporal.api.common.v1.SearchAttributes;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Everything that a decision depends on besides the state and the request.
 *
 * @param transitionId the ID that the resulting transition will have
 * @param formatVersion the deployment's format version, which limits the kinds of record
 * @param nowMillis the wall clock, which may be behind the workflow's time
 * @param random the source of run IDs
 * @param searchAttributeValidator adds the registered type to each value, and throws {@code
 *     INVALID_ARGUMENT} for an unregistered name or a mistyped value
 */
public record DecisionContext(
    String namespaceId,
    String namespaceName,
    String workflowId,
    TransitionId transitionId,
    int formatVersion,
    long nowMillis,
    RandomGenerator random,
    WorkflowLimits limits,
    NamespaceSettings settings,
    UnaryOperator<SearchAttributes> searchAttributeValidator) {}
