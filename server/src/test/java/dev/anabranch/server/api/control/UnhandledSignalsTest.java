package dev.anabranch.server.api.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.RunHistory;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reset run has four equal signals: events 6 to 8 are copies, and event 10 is its own. */
final class UnhandledSignalsTest {
  private static final List<HistoryEvent> RESET_RUN_EVENTS =
      List.of(
          createTask(2),
          createSignal(6),
          createSignal(7),
          createSignal(8),
          createTask(9),
          createSignal(10));

  @Test
  void eachKnownSignalMatchesOneCopy() {
    assertThat(listEventIds("base", /* previousStartedEventId= */ 0)).containsExactly(8L, 10L);
  }

  @Test
  void copiesFromAnotherBaseRunAreOmitted() {
    assertThat(listEventIds("other", /* previousStartedEventId= */ 0)).containsExactly(10L);
  }

  @Test
  void handledSignalsAreOmitted() {
    assertThat(listEventIds("base", /* previousStartedEventId= */ 11)).isEmpty();
  }

  private static List<Long> listEventIds(String baseRunId, long previousStartedEventId) {
    RunState.Builder open = RunState.newBuilder().setPreviousStartedEventId(previousStartedEventId);
    open.getOriginBuilder().setBaseRunId("base").setBaseEventId(3);
    RunState base = RunState.newBuilder().setRunId(baseRunId).build();
    TransitionId tipId = TransitionId.getDefaultInstance();
    return UnhandledSignals.listInOpenRun(
            new RunHistory(open.build(), RESET_RUN_EVENTS, tipId),
            new RunHistory(base, List.of(createSignal(5)), tipId),
            List.of(createSignal(2)))
        .stream()
        .map(HistoryEvent::getEventId)
        .toList();
  }

  private static HistoryEvent createSignal(long eventId) {
    HistoryEvent.Builder event = HistoryEvent.newBuilder().setEventId(eventId);
    event.getWorkflowExecutionSignaledEventAttributesBuilder().setSignalName("quote");
    return event.build();
  }

  private static HistoryEvent createTask(long eventId) {
    HistoryEvent.Builder event = HistoryEvent.newBuilder().setEventId(eventId);
    event.getWorkflowTaskScheduledEventAttributesBuilder().setAttempt(1);
    return event.build();
  }
}
