package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.systemtest.fixture.ScheduleSteps;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.schedule.v1.ScheduleListEntry;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.ListSchedulesRequest;
import io.temporal.api.workflowservice.v1.ListSchedulesResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A paged list contains each schedule once, although one changes between two pages. */
final class SchedulePagingTest {
  private static final List<String> SCHEDULE_IDS = List.of(SCHEDULE_ID, "weekly", "monthly");

  private final Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @BeforeEach
  void createSchedules() {
    for (String scheduleId : SCHEDULE_IDS) {
      client.call(
          WorkflowServiceGrpc.getCreateScheduleMethod(),
          scenario
              .getRequests()
              .createSchedule(scheduleId, Payloads.getDefaultInstance(), Duration.ofDays(1), 1));
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void listsAScheduleThatIsPausedOrUnpausedBetweenPages() {
    assertListIsComplete(() -> patchSchedule(client, SchedulePatch.newBuilder().setPause("test")));
    assertThat(listMatchingIds("TemporalSchedulePaused = true")).containsExactly(SCHEDULE_ID);
    assertThat(listMatchingIds("TemporalSchedulePaused = false")).hasSize(2);

    assertListIsComplete(
        () -> patchSchedule(client, SchedulePatch.newBuilder().setUnpause("test")));
    assertThat(listMatchingIds("TemporalSchedulePaused = true")).isEmpty();
    assertThat(listMatchingIds("TemporalSchedulePaused = false")).hasSize(3);
  }

  @Test
  void listsAScheduleWhoseSearchAttributeIsAddedOrRemovedBetweenPages() {
    var value =
        Payload.newBuilder()
            .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
            .setData(ByteString.copyFromUtf8("[\"a\"]"));
    var attributes =
        SearchAttributes.newBuilder().putIndexedFields("TemporalChangeVersion", value.build());

    assertListIsComplete(() -> setSearchAttributes(attributes.build()));
    assertThat(listMatchingIds("TemporalChangeVersion = 'a'")).containsExactly(SCHEDULE_ID);

    assertListIsComplete(() -> setSearchAttributes(SearchAttributes.getDefaultInstance()));
    assertThat(listMatchingIds("TemporalChangeVersion = 'a'")).isEmpty();
  }

  @Test
  void listsAScheduleWhoseRunIsReplacedBetweenPages() {
    assertListIsComplete(
        () -> {
          for (int index = 0; index < 1_000; index++) {
            patchSchedule(client, SchedulePatch.newBuilder().setUnpause("note " + index));
          }
        });
  }

  private void assertListIsComplete(Runnable changeBetweenPages) {
    var request = ListSchedulesRequest.newBuilder().setMaximumPageSize(2);
    ListSchedulesResponse firstPage = readPage(request);
    changeBetweenPages.run();
    ListSchedulesResponse lastPage =
        readPage(request.setNextPageToken(firstPage.getNextPageToken()));

    assertThat(getScheduleIds(firstPage, lastPage))
        .containsExactlyInAnyOrderElementsOf(SCHEDULE_IDS);
    assertThat(lastPage.getNextPageToken()).isEmpty();
  }

  private void setSearchAttributes(SearchAttributes attributes) {
    client.call(
        WorkflowServiceGrpc.getUpdateScheduleMethod(),
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(ScheduleSteps.describeSchedule(client).getSchedule())
            .setSearchAttributes(attributes)
            .build());
  }

  private List<String> listMatchingIds(String query) {
    return getScheduleIds(readPage(ListSchedulesRequest.newBuilder().setQuery(query)));
  }

  private ListSchedulesResponse readPage(ListSchedulesRequest.Builder request) {
    return client.call(
        WorkflowServiceGrpc.getListSchedulesMethod(),
        request.setNamespace(Scenario.NAMESPACE).build());
  }

  private static List<String> getScheduleIds(ListSchedulesResponse... pages) {
    return Stream.of(pages)
        .flatMap(page -> page.getSchedulesList().stream())
        .map(ScheduleListEntry::getScheduleId)
        .toList();
  }
}
