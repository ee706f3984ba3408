package dev.anabranch.server.api.batch;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.ListBatchFailuresResponse;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobRuns;
import dev.anabranch.server.api.job.JobType;
import io.temporal.api.batch.v1.BatchOperationInfo;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StopBatchOperationResponse;

/** Stores batch operations as jobs, and describes them. */
public final class BatchJobs {
  private static final String STOP_FIELD = "AnabranchBatchStop";

  /** Temporal's description has no other field for it. */
  private static final String LAG_WINDOW_NOTE =
      " [Ran in an open lag window. The workflows whose start the failover stranded are processed"
          + " once the old site has returned or is retired, unless the batch is stopped.]";

  private BatchJobs() {}

  /**
   * The request has no ID, so the router's retry is recognized by being equal to the stored
   * request. A client's retry looks like a new request, so a job ID is refused for as long as it is
   * retained.
   */
  static StartBatchOperationResponse startBatch(
      Decision decision,
      StartBatchOperationRequest request,
      BatchProgress cutoff,
      boolean isRetry) {
    Job existing = Job.findInRun(decision.getRun());
    if (isRetry && existing != null && existing.definition().getBatch().equals(request)) {
      return StartBatchOperationResponse.getDefaultInstance();
    }
    if (existing != null && decision.hasOpenRun()) {
      throw new ApiException(
          Code.ALREADY_EXISTS, "Batch operation " + request.getJobId() + " is already running.");
    }
    if (existing != null) {
      throw new ApiException(
          Code.ALREADY_EXISTS,
          "Batch operation %s has already run. Use another job ID to run it again."
              .formatted(request.getJobId()));
    }

    saveBatch(
        decision,
        JobDefinition.newBuilder()
            .setBatch(request)
            .setCreationRequestId(decision.generateUuid())
            .setDerivesIdsFromWorkflow(true)
            .build(),
        cutoff.toBuilder()
            .setState(BATCH_OPERATION_STATE_RUNNING)
            .setStartTimeMillis(decision.getTimeMillis())
            .setMaxStartTimeMillis(
                Math.max(decision.getTimeMillis(), cutoff.getMaxStartTimeMillis()))
            .build(),
        decision.getTimeMillis());
    JobRuns.checkSize(decision);
    return StartBatchOperationResponse.getDefaultInstance();
  }

  /** Stops the batch operation after its current page. Throws {@code NOT_FOUND} if it has ended. */
  static StopBatchOperationResponse stopBatch(Decision decision, boolean isRetry) {
    Job job = loadJob(decision.getRun());
    if (decision.hasOpenRun()) {
      BatchProgress stopped =
          job.progress().getBatch().toBuilder().setState(BATCH_OPERATION_STATE_FAILED).build();
      saveBatch(decision, job.definition(), stopped, 0);
      String inputId = InputIds.forBatchStop(job.definition().getCreationRequestId());
      JobRuns.recordRequest(decision, inputId, STOP_FIELD, ByteString.EMPTY);
    } else if (!isRetry) {
      throw Errors.createNotFound("The batch operation has already ended.");
    }
    return StopBatchOperationResponse.getDefaultInstance();
  }

  /** Stores the job with its next step at {@code wakeTimeMillis}, or closes it if it has ended. */
  static void saveBatch(
      Decision decision, JobDefinition definition, BatchProgress batch, long wakeTimeMillis) {
    boolean isRunning = batch.getState() == BATCH_OPERATION_STATE_RUNNING;
    JobProgress.Builder progress = JobProgress.newBuilder().setBatch(batch);
    if (isRunning) {
      progress.setWakeTimeMillis(wakeTimeMillis);
    } else {
      progress.getBatchBuilder().setCloseTimeMillis(decision.getTimeMillis());
    }
    JobRuns.saveJob(
        decision,
        JobType.BATCH,
        new Job(definition, progress.build()),
        SearchAttributes.getDefaultInstance());
    if (!isRunning) {
      JobRuns.finishJob(decision);
    }
  }

  static Job loadJob(RunState run) {
    Job job = Job.findInRun(run);
    if (job == null || !job.definition().hasBatch()) {
      throw Errors.createNotFound("batch operation not found");
    }
    if (run.hasCloseEvent()
        && job.progress().getBatch().getState() == BATCH_OPERATION_STATE_RUNNING) {
      // A client has terminated the run.
      JobProgress.Builder progress = job.progress().toBuilder();
      progress
          .getBatchBuilder()
          .setState(BATCH_OPERATION_STATE_FAILED)
          .setCloseTimeMillis(Times.toMillis(run.getCloseEvent().getEventTime()));
      return new Job(job.definition(), progress.build());
    }
    return job;
  }

  static Job loadOpenJob(RunState run) {
    if (run.hasCloseEvent()) {
      throw Errors.createRunClosed();
    }
    return loadJob(run);
  }

  static BatchOperationInfo summarizeBatch(Job job) {
    BatchProgress progress = job.progress().getBatch();
    BatchOperationInfo.Builder info =
        BatchOperationInfo.newBuilder()
            .setJobId(job.definition().getBatch().getJobId())
            .setOperationType(BatchOperations.getType(job.definition().getBatch()))
            .setState(progress.getState())
            .setStartTime(Times.toTimestamp(progress.getStartTimeMillis()));
    if (progress.getCloseTimeMillis() != 0) {
      info.setCloseTime(Times.toTimestamp(progress.getCloseTimeMillis()));
    }
    return info.build();
  }

  static DescribeBatchOperationResponse describeBatch(Job job) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    BatchProgress progress = job.progress().getBatch();
    BatchOperationInfo info = summarizeBatch(job);
    DescribeBatchOperationResponse.Builder response =
        DescribeBatchOperationResponse.newBuilder()
            .setJobId(info.getJobId())
            .setOperationType(info.getOperationType())
            .setState(info.getState())
            .setStartTime(info.getStartTime())
            .setTotalOperationCount(progress.getTotalCount())
            .setCompleteOperationCount(progress.getCompletedCount())
            .setFailureOperationCount(progress.getFailedCount())
            .setIdentity(BatchOperations.getIdentity(batch))
            .setReason(
                batch.getReason()
                    + (progress.getIsRereading()
                            && progress.getState() != BATCH_OPERATION_STATE_COMPLETED
                        ? LAG_WINDOW_NOTE
                        : ""))
            .setQuery(batch.getVisibilityQuery());
    return (info.hasCloseTime() ? response.setCloseTime(info.getCloseTime()) : response).build();
  }

  static ListBatchFailuresResponse listFailures(Job job) {
    BatchProgress progress = job.progress().getBatch();
    return ListBatchFailuresResponse.newBuilder()
        .addAllFailures(progress.getFailuresList())
        .setFailedCount(progress.getFailedCount())
        .build();
  }
}
