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
    RecentEvents whole = partial.addEarlierEvents(1, createEvents(1, 6), run);

    for (int firstId = 1; firstId <= 7; firstId++) {
      for (int lastId = firstId; lastId <= 7; lastId++) {
        EncodedEvents expected = createEvents(firstId, lastId);
        assertThat(whole.findEvents(run, firstId, lastId)).isEqualTo(expected);
        assertThat(partial.findEvents(run, firstId, lastId))
            .isEqualTo(firstId < 5 ? null : expected);
      }
    }
    assertThat(whole.findEvents(run, 1, 8)).isNull();
    assertThat(partial.addEarlierEvents(1, createEvents(1, 3), run)).isEqualTo(partial);
  }

  @Test
  void onlyTheLastPageOfALongHistoryIsKept() {
    RunState run = RunState.newBuilder().setNextEventId(2060).build();
    RecentEvents partial = new RecentEvents(null, createEvents(2055, 2059));
    RecentEvents lastPage = new RecentEvents(createEvents(2049, 2054), partial.unseen());

    assertThat(partial.addEarlierEvents(2049, createEvents(2049, 2057), run)).isEqualTo(lastPage);
    assertThat(partial.addEarlierEvents(2040, createEvents(2040, 2054), run)).isEqualTo(lastPage);
    assertThat(partial.addEarlierEvents(2050, createEvents(2050, 2057), run)).isEqualTo(partial);
    assertThat(partial.addEarlierEvents(1025, createEvents(1025, 2048), run)).isEqualTo(partial);
  }

  private static EncodedEvents createEvents(long firstId, long lastId) {
    return EncodedEvents.encodeEvents(
        LongStream.rangeClosed(firstId, lastId)
            .mapToObj(id -> HistoryEvent.newBuilder().setEventId(id).build())
            .toList());
  }
}
