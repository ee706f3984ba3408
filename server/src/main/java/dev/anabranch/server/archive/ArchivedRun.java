package dev.anabranch.server.archive;

import com.google.protobuf.ByteString;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.List;

/** {@code events} has each serialized {@code HistoryEvent}, from event 1. */
public record ArchivedRun(DescribeWorkflowExecutionResponse description, List<ByteString> events) {}
