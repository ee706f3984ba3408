package dev.anabranch.server.partition.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RecentEventsTest {
  @Test
  void workflowWhoseRunIsDeletedHasNoUnseenEvents() {
    RecentEvents before = new RecentEvents(createEvents(1, 3), createEvents(4, 5));
    var deletion = SerializedTransition.serializeMessage(Transition.getDefaultInstance());

    assertThat(before.addTransition(deletion, RunState.getDefaultInstance()))
        .isEqualTo(RecentEvents.EMPTY);
  }

  @Test
  void everyRangeOfAWholeHistoryIsFound() {
    RunState run = RunState.newBuilder().setNextEventId(8).build();
    RecentEvents partial = new RecentEvents(null, createEvents(5, 7));
    RecentEvents whole = partial.addFirstEvents(createEvents(1, 6), run);

    for (int firstId = 1; firstId <= 7; firstId++) {
      for (int lastId = firstId; lastId <= 7; lastId++) {
        EncodedEvents expected = createEvents(firstId, lastId);
        assertThat(whole.findEvents(run, firstId, lastId)).isEqualTo(expected);
        assertThat(partial.findEvents(run, firstId, lastId))
            .isEqualTo(firstId < 5 ? null : expected);
      }
    }
    assertThat(whole.findEvents(run, 1, 8)).isNull();
    assertThat(partial.addFirstEvents(createEvents(1, 3), run)).isEqualTo(partial);
  }

  private static EncodedEvents createEvents(long firstId, long lastId) {
    return EncodedEvents.encodeEvents(
        LongStream.rangeClosed(firstId, lastId)
            .mapToObj(id -> HistoryEvent.newBuilder().setEventId(id).build())
            .toList());
  }
}
