package dev.anabranch.engine.task;

import dev.anabranch.protocol.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of completing a workflow task.
 *
 * @param rejection the error for the worker if the task failed instead. The caller commits the
 *     decision before it reports the error.
 * @param eagerActivityEventIds the Scheduled events of the activities that the worker asked to run
 * @param resetHistoryEventId the event to which the worker rewinds if the task was discarded, or 0
 */
public record WorkflowTaskCompletion(
    @Nullable ApiException rejection, List<Long> eagerActivityEventIds, long resetHistoryEventId) {}
