package dev.anabranch.server.api.visibility;

import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_BOOL;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DATETIME;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DOUBLE;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_INT;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD_LIST;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_TEXT;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.ListPageToken;
import dev.anabranch.protocol.visibility.ListedRun;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries, from text to rows. Every attribute of a run is a function of the run's number. */
final class IndexScanTest {
  private static final int RUN_COUNT = 3_000;
  private static final int PAGE_SIZE = 400;
  private static final NamespaceRecord NAMESPACE = createNamespace();
  private static final MemoryRows ROWS = createRows();

  static Stream<Arguments> listConditions() {
    return Stream.of(
        expectRuns("", _ -> true),
        expectRuns("WorkflowId = 'w17'", run -> run == 17),
        expectRuns("`WorkflowId` STARTS_WITH \"w299\"", run -> run == 299 || run >= 2_990),
        expectRuns("WorkflowId NOT STARTS_WITH 'w2'", run -> !("" + run).startsWith("2")),
        expectRuns("WorkflowType = 'type1' AND ExecutionStatus = 'Running'", run -> run % 6 == 1),
        expectRuns("ExecutionStatus != 1", run -> run % 2 == 0),
        expectRuns("WorkflowType IN ('type0', 'type2')", run -> run % 3 != 1),
        expectRuns(
            "Order NOT IN ('o1', 'o2')",
            run -> run % 10 == 0 && run / 10 % 5 != 1 && run / 10 % 5 != 2),
        expectRuns("Order IS NULL and Weight < -1490", run -> run < 10 && run != 0),
        expectRuns(
            "Weight BETWEEN -2 AND 2 OR RunId = 'r7'",
            run -> run == 7 || Math.abs(run - 1_500) <= 2),
        expectRuns("Weight > 0 AND NOT (Urgent = true)", run -> run > 1_500 && run % 7 != 0),
        expectRuns("NOT (Order = 'o1')", run -> run % 10 == 0 && run % 50 != 10),
        expectRuns("NOT (Order != 'o1')", run -> run % 50 == 10),
        expectRuns("NOT (NOT (Order = 'o1'))", run -> run % 50 == 10),
        expectRuns("NOT (Order > 'o0' OR Weight < 0)", run -> run % 50 == 0 && run >= 1_500),
        expectRuns("NOT (Order STARTS_WITH 'o' AND Weight < 0)", run -> run >= 1_500),
        expectRuns("NOT Order IN ('o1') AND Weight < -1480", run -> run == 0),
        expectRuns("NOT (Order IS NOT NULL)", run -> run % 10 != 0),
        expectRuns("Price >= 1498.5", run -> run >= 2_997),
        expectRuns("Weight >= 0 AND Weight <= 0", run -> run == 1_500),
        expectRuns("Weight > 5 AND Weight < 1", _ -> false),
        expectRuns("Ports = 'p0' AND Ports = 'p4' AND Ports IS NOT NULL", run -> run % 20 == 4),
        expectRuns("Price <= 1", run -> run <= 2),
        expectRuns("Ports = 'p3'", run -> run % 4 == 3 || run % 5 == 3),
        expectRuns("Note = 'FRAGILE glass'", run -> run % 100 == 0),
        expectRuns("Note = 'fragile-glass'", _ -> false),
        expectRuns("Note != 'fragile'", run -> run % 100 != 0),
        expectRuns("TemporalChangeVersion NOT IN ('x-1')", _ -> true),
        expectRuns("ExecutionStatus BETWEEN 2 AND 7", run -> run % 2 == 0),
        expectRuns("ExecutionStatus > 99 || Urgent = 'true' && Price < 1", run -> run == 0),
        expectRuns("Due = '1970-01-01T01:00:05+01:00'", run -> run == 5),
        expectRuns("Due < '1970-01-01T01:00:05+01:00'", run -> run < 5),
        expectRuns(
            "StartTime >= '1970-01-01T00:16:40Z' AND WorkflowType = 'type0'",
            run -> run >= 1_000 && run % 3 == 0),
        expectRuns("CloseTime > '1970-01-01T02:45:00Z'", run -> run % 2 == 0 && run < 100),
        expectRuns("ExecutionDuration > '2h46m'", run -> run % 2 == 0 && run < 20),
        expectRuns("WorkflowId = 'it''s' OR WorkflowId = 'a ORDER BY b'", _ -> false),
        expectRuns("CloseTime IS NULL AND Weight > -1490", run -> run % 2 == 1 && run > 10),
        expectRuns("Weight IN (1, 2, 3, 4, 5, 6, 7, 8, 9)", run -> run > 1_500 && run < 1_510),
        expectRuns(
            "StartTime < '1970-01-01T00:10:00Z' OR StartTime > '1970-01-01T00:49:00Z' OR Weight = 0",
            run -> run < 600 || run > 2_940 || run == 1_500),
        expectRuns("Weight BETWEEN 5 AND 1", _ -> false));
  }

  @ParameterizedTest(name = "[{0}]")
  @MethodSource("listConditions")
  void pagesHoldExactlyTheMatchesInEveryOrder(String condition, List<Integer> matches) {
    // The runs close in reverse order, and an open run sorts as if it closed last.
    List<Integer> byCloseTime =
        matches.stream().sorted(Comparator.comparingInt(run -> run % 2 == 0 ? -run : run)).toList();

    assertThat(listAllPages(condition)).isEqualTo(matches.reversed());
    assertThat(listAllPages(condition + " ORDER BY StartTime")).isEqualTo(matches);
    assertThat(listAllPages(condition + " order by CloseTime asc")).isEqualTo(byCloseTime);
    assertThat(listAllPages(condition + " ORDER BY CloseTime DESC"))
        .isEqualTo(byCloseTime.reversed());
    for (int permitCount : List.of(0, 100)) {
      assertThat(countRuns(ROWS, condition, permitCount, _ -> {}))
          .isEqualTo(
              matches.stream()
                  .collect(Collectors.groupingBy(run -> 2 - run % 2, Collectors.counting())));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WorkflowId = 'w17'",
        "ExecutionStatus = 'Running' AND RunId = 'r17'",
        "Weight < -1490 AND WorkflowType = 'type1'",
        "WorkflowId IN ('w1', 'w2') ORDER BY CloseTime",
        "StartTime < '1970-01-01T00:00:09Z'",
        "WorkflowId STARTS_WITH 'w17'",
        "Weight >= 0 AND Weight < 10",
      })
  void indexedQueryDoesNotReadEveryRun(String query) {
    long readCount = ROWS.getReadCount();

    assertThat(listAllPages(query)).isNotEmpty();

    assertThat(ROWS.getReadCount() - readCount).isLessThan(2 * CandidateSet.MAX_LISTED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 6", "false, true, 2", "true, false, 2", "true, true, 6"})
  void tokenOfAnEarlierBatchCoversTheRunsUpToItsCursor(
      boolean byCloseTime, boolean isAscending, int passedRun) {
    var order =
        SortOrder.newBuilder().setByCloseTime(byCloseTime).setAscending(isAscending).build();
    ByteString token =
        ListPageToken.newBuilder()
            .setOrder(order)
            .setCursor(IndexLayout.getSortKey(createRun(4), order))
            .build()
            .toByteString();

    assertThat(List.of(2, 4, 6))
        .filteredOn(run -> ChainLister.precedesPage(createRun(run), token))
        .containsExactlyInAnyOrder(4, passedRun);
  }

  @Test
  void closedRunsByCloseTimeAreListedWithoutReadingOpenRuns() {
    long readCount = ROWS.getReadCount();
    listAllPages(
        "CloseTime > '1970-01-01T00:00:00Z' AND ExecutionStatus != 'Running' ORDER BY CloseTime DESC");
    long boundedReadCount = ROWS.getReadCount() - readCount;

    listAllPages("ExecutionStatus != 'Running' ORDER BY CloseTime DESC");

    assertThat(ROWS.getReadCount() - readCount - boundedReadCount)
        .isLessThanOrEqualTo(boundedReadCount);
  }

  @Test
  void runThatMovesWithinARangeDuringItsCountIsCountedOnce() {
    MemoryRows rows = createRows();
    Iterator<Integer> movedRuns = IntStream.iterate(RUN_COUNT - 1, run -> run - 2).iterator();

    var counts =
        countRuns(
            rows,
            "Weight > -9000",
            100,
            plan -> {
              WorkflowExecutionInfo before = createRun(movedRuns.next());
              WorkflowExecutionInfo.Builder after = before.toBuilder();
              putAttribute(after, "Weight", -8_000);
              plan.recordChange(IndexLayout.getRunKey(before).toByteArray());
              IndexWriter.replaceRows(rows, NAMESPACE.getId(), before, after.build());
            });

    assertThat(movedRuns.next()).isLessThan(RUN_COUNT - 1);
    assertThat(counts).isEqualTo(Map.of(1, RUN_COUNT / 2L, 2, RUN_COUNT / 2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WorkflowType = 'type1' AND Ports = 'p3'",
        "Weight < -1000",
        "Weight > 1000 AND WorkflowType != 'type1'",
        "ExecutionStatus != 'Running' AND (Ports = 'p1' OR Urgent = true)"
      })
  void countReadsFewRuns(String condition) {
    long readBytes = ROWS.getReadBytes();

    assertThat(countRuns(ROWS, condition, 100, _ -> {})).isNotEmpty();

    assertThat(ROWS.getReadBytes() - readBytes).isLessThan(100L * createRun(0).getSerializedSize());
  }

  @Test
  void sliceOfALargeFilterReadsFewRuns() {
    String values =
        IntStream.range(0, 5_000)
            .mapToObj(index -> "'v" + index + "'")
            .collect(Collectors.joining(","));
    var filter = QueryParser.parseQuery(NAMESPACE, "Ports NOT IN (" + values + ")").filter();
    List<ListedRun> runs = new ArrayList<>();
    IndexScan scan =
        new IndexScan(
            ScanRequest.newBuilder().setNamespaceId(NAMESPACE.getId()).setFilter(filter).build(),
            new Semaphore(0),
            runs::add);

    int maxSliceRunCount = 0;
    for (boolean hasEnded = false; !hasEnded; ) {
      int runCount = runs.size();
      hasEnded = scan.runSlice(ROWS);
      maxSliceRunCount = Math.max(maxSliceRunCount, runs.size() - runCount);
    }

    assertThat(runs).hasSize(RUN_COUNT);
    assertThat(maxSliceRunCount).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOT ", "1=1 AND ", "1+"})
  void longChainOfOperatorsIsAnInvalidQuery(String operator) {
    String query = operator.repeat(60_000 / operator.length()) + "1=1";

    assertThatThrownBy(() -> QueryParser.parseQuery(NAMESPACE, query))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("invalid query");
  }

  @Test
  void divisionThatWouldInflateEveryIndexKeyIsRefused() {
    var division =
        SearchAttributeTypes.createPayload(
            IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD, "x".repeat(256));
    var attributes =
        SearchAttributes.newBuilder()
            .putIndexedFields(SearchAttributeTypes.DIVISION, division)
            .build();

    assertThatThrownBy(() -> SearchAttributeTypes.validateAttributes(NAMESPACE, attributes))
        .hasMessageContaining("256 bytes, limit 255");
  }

  @ParameterizedTest
  @CsvSource({"256, 1, limit 255", "1, 50000, limit 40960"})
  void oversizedAttributeIsRefusedForEveryCaller(
      int nameLength, int valueLength, String expectedMessage) {
    var value =
        SearchAttributeTypes.createPayload(
            IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD, "x".repeat(valueLength));
    var attributes =
        SearchAttributes.newBuilder().putIndexedFields("n".repeat(nameLength), value).build();

    assertThatThrownBy(() -> SearchAttributeTypes.validateAttributes(NAMESPACE, attributes))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void doubledQuoteAfterAnEscapedBackslashIsOneQuote() {
    assertThat(QueryParser.parseQuery(NAMESPACE, "WorkflowId = 'a\\\\''b'"))
        .isEqualTo(QueryParser.parseQuery(NAMESPACE, "WorkflowId = \"a\\\\'b\""));
  }

  @Test
  void escapeSequencesDenoteTheirCharacters() {
    assertThat(QueryParser.parseQuery(NAMESPACE, "WorkflowId = \"a\\n\\t\"\"b\""))
        .isEqualTo(QueryParser.parseQuery(NAMESPACE, "WorkflowId = 'a\n\t\"b'"));
  }

  @Test
  void rowsOfAChangedRunEqualThoseOfANewRun() {
    Random random = new Random(1);
    MemoryRows rows = new MemoryRows();
    WorkflowExecutionInfo before = null;
    for (int round = 0; round < 2_000; round++) {
      WorkflowExecutionInfo.Builder after = createRun(random.nextInt(40)).toBuilder();
      after.setExecution(createRun(1).getExecution());
      after.setStartTime(Timestamps.fromSeconds(random.nextInt(20) / 19));
      if (random.nextInt(10) == 0) {
        after
            .getSearchAttributesBuilder()
            .putIndexedFields(
                SearchAttributeTypes.DIVISION,
                SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_KEYWORD, "jobs"));
      }
      MemoryRows expected = new MemoryRows();
      IndexWriter.replaceRows(expected, NAMESPACE.getId(), null, after.build());

      IndexWriter.replaceRows(rows, NAMESPACE.getId(), before, after.build());

      assertThat(listKeys(rows)).isEqualTo(listKeys(expected));
      before = after.build();
    }
  }

  @Test
  void changedAndRemovedRunLeavesNoRows() {
    MemoryRows rows = new MemoryRows();
    WorkflowExecutionInfo open = createRun(1);
    WorkflowExecutionInfo closed =
        createRun(20).toBuilder().setExecution(open.getExecution()).build();

    IndexWriter.replaceRows(rows, NAMESPACE.getId(), null, open);
    IndexWriter.replaceRows(rows, NAMESPACE.getId(), open, closed);
    IndexWriter.replaceRows(rows, NAMESPACE.getId(), closed, null);

    assertThat(rows.getRowCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "Carrier = 'x' | 'Carrier' is not a valid search attribute",
        "WorkflowId = w1 | a string must be in quotes",
        "WorkflowId = 'w1 | unexpected character '",
        "WorkflowId = | malformed",
        "WorkflowId = 'a' 'b' | unexpected",
        "Weight = 'heavy' | not a valid value of the Int attribute Weight",
        "ExecutionStatus = 'Lost' | not a valid value",
        "Weight STARTS_WITH '1' | needs a Keyword attribute",
        "Ports > 'a' | no range comparison",
        "1 = 1 | must start with the name",
        "ORDER BY Weight | ORDER BY supports",
        "GROUP BY WorkflowType | GROUP BY supports",
        "(((((((((((Weight = 1))))))))))) | nests more than",
      })
  void malformedQueryNamesItsProblem(String query, String expectedMessage) {
    assertThatThrownBy(() -> QueryParser.parseQuery(NAMESPACE, query))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Arguments expectRuns(String condition, IntPredicate isMatch) {
    return arguments(condition, IntStream.range(0, RUN_COUNT).filter(isMatch).boxed().toList());
  }

  private static List<Integer> listAllPages(String text) {
    VisibilityQuery query = QueryParser.parseQuery(NAMESPACE, text);
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setNamespaceId(NAMESPACE.getId())
            .setFilter(query.filter())
            .setOrder(query.order());
    List<Integer> runs = new ArrayList<>();
    while (true) {
      List<ListedRun> page = new ArrayList<>();
      IndexScan scan =
          new IndexScan(
              request.build(), new Semaphore(0), run -> page.add(run) && page.size() < PAGE_SIZE);
      boolean hasEnded = false;
      while (!hasEnded) {
        hasEnded = scan.runSlice(ROWS);
      }
      page.forEach(run -> runs.add((int) run.getInfo().getStartTime().getSeconds()));
      if (page.size() < PAGE_SIZE) {
        return runs;
      }
      request.setCursor(page.getLast().getSortKey());
    }
  }

  /** Calls {@code sliceListener} between the slices. */
  private static Map<Integer, Long> countRuns(
      MemoryRows rows, String condition, int permitCount, Consumer<IndexPlan> sliceListener) {
    var request =
        ScanRequest.newBuilder()
            .setNamespaceId(NAMESPACE.getId())
            .setFilter(QueryParser.parseQuery(NAMESPACE, condition).filter())
            .setGroupsByStatus(true);
    CountScan count = new CountScan(request.build(), new Semaphore(permitCount));
    while (!count.getScan().runSlice(rows)) {
      sliceListener.accept(count.getScan().getPlan());
    }
    return count.getCounts().getCountsByStatusMap();
  }

  private static NamespaceRecord createNamespace() {
    NamespaceRecord.Builder namespace = NamespaceRecord.newBuilder().setId("namespace-id");
    namespace
        .getSettingsBuilder()
        .putCustomSearchAttributes("Order", INDEXED_VALUE_TYPE_KEYWORD)
        .putCustomSearchAttributes("Weight", INDEXED_VALUE_TYPE_INT)
        .putCustomSearchAttributes("Price", INDEXED_VALUE_TYPE_DOUBLE)
        .putCustomSearchAttributes("Urgent", INDEXED_VALUE_TYPE_BOOL)
        .putCustomSearchAttributes("Ports", INDEXED_VALUE_TYPE_KEYWORD_LIST)
        .putCustomSearchAttributes("Note", INDEXED_VALUE_TYPE_TEXT)
        .putCustomSearchAttributes("Due", INDEXED_VALUE_TYPE_DATETIME);
    return namespace.build();
  }

  private static List<ByteString> listKeys(MemoryRows rows) {
    List<ByteString> keys = new ArrayList<>();
    rows.scan(new byte[0], new byte[] {-1}, (key, _) -> keys.add(ByteString.copyFrom(key)));
    return keys;
  }

  private static MemoryRows createRows() {
    MemoryRows rows = new MemoryRows();
    for (int run = 0; run < RUN_COUNT; run++) {
      IndexWriter.replaceRows(rows, NAMESPACE.getId(), null, createRun(run));
    }
    return rows;
  }

  private static WorkflowExecutionInfo createRun(int run) {
    WorkflowExecutionInfo.Builder info =
        WorkflowExecutionInfo.newBuilder()
            .setStartTime(Timestamps.fromSeconds(run))
            .setStatus(WORKFLOW_EXECUTION_STATUS_RUNNING);
    info.getExecutionBuilder().setWorkflowId("w" + run).setRunId("r" + run);
    info.getTypeBuilder().setName("type" + run % 3);
    if (run % 2 == 0) {
      info.setStatus(WORKFLOW_EXECUTION_STATUS_COMPLETED)
          .setCloseTime(Timestamps.fromSeconds(10_000 - run))
          .setExecutionDuration(Durations.fromSeconds(10_000 - 2L * run));
    }
    if (run % 10 == 0) {
      putAttribute(info, "Order", "o" + run / 10 % 5);
    }
    putAttribute(info, "Weight", run - 1_500);
    putAttribute(info, "Price", run / 2.0);
    putAttribute(info, "Urgent", run % 7 == 0);
    putAttribute(info, "Ports", List.of("p" + run % 4, "p" + run % 5));
    putAttribute(info, "Note", run % 100 == 0 ? "Handle with care: fragile." : "Sturdy.");
    putAttribute(info, "Due", Instant.ofEpochSecond(run).toString());
    return info.build();
  }

  private static void putAttribute(WorkflowExecutionInfo.Builder info, String name, Object value) {
    IndexedValueType type = NAMESPACE.getSettings().getCustomSearchAttributesOrThrow(name);
    info.getSearchAttributesBuilder()
        .putIndexedFields(name, SearchAttributeTypes.createPayload(type, value));
  }
}
