package dev.anabranch.engine.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;

/** Hashes that are equal on every branch on which a workflow issues the same command. */
public final class Fingerprints {
  private Fingerprints() {}

  /** The hash function is part of the stored format. */
  public static Hasher createHasher() {
    return Hashing.murmur3_128().newHasher();
  }

  public static Hasher putString(Hasher hasher, String value) {
    return hasher.putInt(value.length()).putUnencodedChars(value);
  }

  /** Returns a hash of an activity's type and input, which does not depend on earlier steps. */
  public static long getInputKey(ActivityTaskScheduledEventAttributes activity) {
    Hasher hasher = putString(createHasher(), activity.getActivityType().getName());
    return putPayloads(hasher, activity.getInput()).hash().asLong();
  }

  /** Returns the key that precedes the first step of the run {@code runId}. */
  public static long getInitialStepKey(String runId) {
    return putString(createHasher(), runId).hash().asLong();
  }

  /** Returns the key of the step after that of {@code previousKey}, without its task queue. */
  public static long getStepKey(long previousKey, ActivityTaskScheduledEventAttributes activity) {
    Hasher hasher =
        putString(createHasher().putLong(previousKey), activity.getActivityType().getName());
    return putPayloads(hasher, activity.getInput()).hash().asLong();
  }

  public static long addTaskQueue(long stepKey, String queueName) {
    return putString(createHasher().putLong(stepKey), queueName).hash().asLong();
  }

  /** Adds the data of each payload. Metadata is left out, as SDKs send it in varying order. */
  public static Hasher putPayloads(Hasher hasher, Payloads payloads) {
    hasher.putInt(payloads.getPayloadsCount());
    for (Payload payload : payloads.getPayloadsList()) {
      hasher.putInt(payload.getData().size()).putBytes(payload.getData().asReadOnlyByteBuffer());
    }
    return hasher;
  }
}
