package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CallRetriesTest {
  @Test
  void refusalOfTheFirstAttemptEndsTheCall() {
    assertThat(offerCall(List.of(Status.RESOURCE_EXHAUSTED))).isFalse();
  }

  @Test
  void refusalAfterATimeoutDoesNotEndTheCall() {
    assertThat(offerCall(List.of(Status.DEADLINE_EXCEEDED, Status.RESOURCE_EXHAUSTED))).isTrue();
  }

  /** The attempt after the last of {@code failures} succeeds. */
  private static boolean offerCall(List<Status> failures) {
    Iterator<Status> remainingFailures = failures.iterator();
    return CallRetries.callUnlessRefused(
        () -> {
          if (remainingFailures.hasNext()) {
            throw remainingFailures.next().asRuntimeException();
          }
        });
  }
}
