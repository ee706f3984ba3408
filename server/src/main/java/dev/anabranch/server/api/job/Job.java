package dev.anabranch.server.api.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The state of a job. Its run stores the two parts as two fields of the memo. */
public record Job(JobDefinition definition, JobProgress progress) {
  private static final String DEFINITION_FIELD = "AnabranchJobDefinition";
  private static final String PROGRESS_FIELD = "AnabranchJobProgress";

  /** Returns the job in {@code memo}, or null if the run is not a job. */
  public static @Nullable Job findInMemo(Memo memo) {
    Payload definition = memo.getFieldsMap().get(DEFINITION_FIELD);
    Payload progress = memo.getFieldsMap().get(PROGRESS_FIELD);
    if (definition == null || progress == null) {
      return null;
    }
    try {
      return new Job(
          JobDefinition.parseFrom(definition.getData()), JobProgress.parseFrom(progress.getData()));
    } catch (InvalidProtocolBufferException malformed) {
      return null;
    }
  }

  /** Returns the job of {@code run}, or null if the run is closed or is not a job. */
  public static @Nullable Job findInOpenRun(RunState run) {
    return Runs.isOpen(run) ? findInRun(run) : null;
  }

  /**
   * Returns the job of {@code run}, or null if a client started the run or a worker has changed it,
   * which release 0.1.0 allowed. A client could also imitate the server's start exactly, so a step
   * must act only in the namespace that stores the job.
   */
  public static @Nullable Job findInRun(RunState run) {
    boolean isWrittenByServer =
        run.getStart().getIdentity().equals(Runs.SERVER_IDENTITY)
            && run.getPreviousStartedEventId() == 0
            && Arrays.stream(JobType.values()).anyMatch(type -> type.matchesStart(run));
    return isWrittenByServer ? findInMemo(run.getMemo()) : null;
  }

  /** Returns a request ID that depends only on this job's creation and on {@code purpose}. */
  public String deriveRequestId(String purpose) {
    String name = definition.getCreationRequestId() + "/" + purpose;
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Returns the memo fields that differ from those of {@code previous}. */
  Memo createMemo(@Nullable Job previous) {
    Memo.Builder memo = Memo.newBuilder();
    if (previous == null || !previous.definition.equals(definition)) {
      memo.putFields(DEFINITION_FIELD, createPayload(definition));
    }
    if (previous == null || !previous.progress.equals(progress)) {
      memo.putFields(PROGRESS_FIELD, createPayload(progress));
    }
    return memo.build();
  }

  private static Payload createPayload(Message message) {
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("binary/protobuf"))
        .setData(message.toByteString())
        .build();
  }
}
