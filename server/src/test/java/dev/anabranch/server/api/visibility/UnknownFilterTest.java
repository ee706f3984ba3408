package dev.anabranch.server.api.visibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.anabranch.protocol.visibility.Filter;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UnknownFilterTest {
  private static final WorkflowExecutionInfo RUN = WorkflowExecutionInfo.getDefaultInstance();

  @Test
  void emptyFilterMatchesEveryRun() {
    assertThat(Filters.matchesRun(Filter.getDefaultInstance(), RUN)).isTrue();
  }

  @Test
  void filterOfAnUnknownKindIsAnError() {
    UnknownFieldSet kind = UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
    Filter filter = Filters.matchAllOf(List.of(Filter.newBuilder().setUnknownFields(kind).build()));

    assertThatThrownBy(() -> Filters.matchesRun(filter, RUN)).hasMessageContaining("unknown kind");
    assertThatThrownBy(() -> RunCounters.hasCounters(filter)).hasMessageContaining("unknown kind");
  }
}
