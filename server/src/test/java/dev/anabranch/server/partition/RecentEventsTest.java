package dev.anabranch.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.RunState;
import org.junit.jupiter.api.Test;

final class RecentEventsTest {
  @Test
  void workflowWhoseRunIsDeletedHasNoUnseenEvents() {
    RecentEvents unseen = RecentEvents.EMPTY.getUnseenEvents(RunState.getDefaultInstance());

    assertThat(unseen.events()).isEmpty();
  }
}
