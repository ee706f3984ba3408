package dev.anabranch.testkit.check.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FinalRunTest {
  @ParameterizedTest
  @CsvSource({
    "anabranch-orphan, any reason, true",
    "anabranch-rollback, any reason, false",
    "operator, only a losing branch started this workflow, false"
  })
  void onlyTheIdentityOfTheTerminationIdentifiesAnOrphan(
      String identity, String reason, boolean isOrphan) {
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    event
        .getWorkflowExecutionTerminatedEventAttributesBuilder()
        .setIdentity(identity)
        .setReason(reason);

    assertThat(new FinalRun("leg", "run", List.of(event.build())).isOrphan()).isEqualTo(isOrphan);
  }
}
