package dev.anabranch.systemtest.differential;

import com.google.common.collect.ImmutableListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Generates list queries: every operator with every literal of every attribute.
 *
 * <p>It omits the artifacts of SQLite that docs/visibility.md lists, for which the development
 * server is no reference. {@code IndexScanTest} has those cases.
 */
final class ListQueries {
  private static final List<String> OPERATORS = List.of("=", "!=", "<>", "<", "<=", ">", ">=");
  private static final Pattern NON_STRING_ATTRIBUTE =
      Pattern.compile(".*(Int|Double|Bool|[tT]ime|Status|Duration|Length|Bytes|Count)");
  private static final List<String> COMBINATIONS =
      List.of(
          "%s AND %s",
          "%s or %s",
          "%s && %s",
          "%s || %s",
          "%s OR %s AND %s",
          "%s || %s && %s;",
          "(%s OR %s) AND %s ; ",
          "NOT (%s AND %s)",
          "NOT (%s OR NOT (%s))",
          "NOT %s AND %s");
  private static final ImmutableListMultimap<String, String> LITERALS_BY_ATTRIBUTE =
      ImmutableListMultimap.<String, String>builder()
          .putAll("CustomKeyword", "'order-17'", "\"order\"", "'a_b'", "'a%'", "''", "'it''s'")
          .putAll("CustomKeyword", "'it\\'s'", "'a;b && c'")
          .putAll("CustomText", "'order-17'", "'ORDER'", "'17-order'", "'order-18 bob'", "'ord'")
          .putAll("CustomText", "'ann@example.com'", "'example.com'", "'cafe'", "'ZÜRICH'")
          .putAll("CustomText", "'order_17'", "'-'", "'- bob'", "''", "' '")
          .putAll("CustomText", "'0b9e6f0a-41c2-4e6b'", "'東京'", "'東'", "'мой'", "'мои'", "'ord*'")
          .putAll("CustomKeywordList", "'x-1'", "'x-2'", "'x'", "'two words'", "'two'")
          .putAll("TemporalChangeVersion", "'x-1'", "'x-2'")
          .putAll("CustomInt", "-3", "0", "17", "'17'", "16.5", "9007199254740993")
          .putAll("CustomDouble", "-1.5", "0", "2", "2.25", "'2.25'", "1e1", ".5")
          .putAll("CustomBool", "true", "FALSE")
          .putAll("CustomDatetime", "'2030-01-01T00:00:01Z'", "'2030-01-01T01:59:59+02:00'")
          .putAll("CustomDatetime", "'2030-06-01T12:00:00.4Z'", "1893456002000000000")
          .putAll("ExecutionStatus", "'Running'", "'Completed'", "'Terminated'", "'Canceled'")
          .putAll("ExecutionStatus", "0", "1", "2", "3", "7", "99")
          .putAll("WorkflowId", "'run-1'", "'run-3'", "'run'")
          .putAll("WorkflowType", "'Probe'", "'Other'")
          .putAll("TaskQueue", "'run-2'", "''")
          .putAll("ParentWorkflowId", "'run-1'", "''")
          .putAll("RootWorkflowId", "'run-1'", "'run-4'")
          .putAll("StartTime", "'2000-01-01T00:00:00Z'", "'2200-01-01T00:00:00Z'")
          .putAll("ExecutionTime", "'2000-01-01T00:00:00Z'", "'2200-01-01T00:00:00Z'")
          .putAll("CloseTime", "'2000-01-01T00:00:00Z'", "'2200-01-01T00:00:00Z'")
          .putAll("ExecutionDuration", "-1", "'1h'", "'2d'", "'01:00:00'")
          .putAll("HistoryLength", "3", "5")
          .putAll("HistorySizeBytes", "0", "1000000")
          .putAll("StateTransitionCount", "0", "1000")
          .putAll("BuildIds", "'unversioned'", "'unversioned:v1'", "'unversioned:v2'")
          .putAll("BinaryChecksums", "'checksum'", "'v1'")
          .putAll(
              "TemporalReportedProblems",
              "'category=WorkflowTaskFailed'",
              "'category=WorkflowTaskTimedOut'",
              "'cause=WorkflowTaskFailedCauseNonDeterministicError'",
              "'cause=WorkflowTaskTimedOutCauseStartToClose'")
          .build();

  private ListQueries() {}

  static List<String> listConditions() {
    List<String> conditions = new ArrayList<>();
    for (String attribute : LITERALS_BY_ATTRIBUTE.keySet()) {
      conditions.add(attribute + " IS NULL");
      conditions.add(attribute + " IS NOT NULL");
      // The development server compares the close time of an open run as the year 9999.
      String format = attribute.equals("CloseTime") ? "(%s AND ExecutionStatus != 1)" : "%s";
      listComparisons(attribute)
          .forEach(comparison -> conditions.add(format.formatted(comparison)));
    }
    return conditions;
  }

  private static List<String> listComparisons(String attribute) {
    List<String> comparisons = new ArrayList<>();
    List<String> literals = LITERALS_BY_ATTRIBUTE.get(attribute);
    for (int index = 0; index < literals.size(); index++) {
      String literal = literals.get(index);
      String nextLiteral = literals.get((index + 1) % literals.size());
      OPERATORS.forEach(operator -> comparisons.add(attribute + " " + operator + " " + literal));
      for (String subject : List.of(attribute, attribute + " NOT")) {
        comparisons.add("%s IN (%s, %s)".formatted(subject, literal, nextLiteral));
        comparisons.add("%s BETWEEN %s AND %s".formatted(subject, literal, nextLiteral));
        if (!NON_STRING_ATTRIBUTE.matcher(attribute).matches()) {
          comparisons.add(subject + " STARTS_WITH " + literal);
        }
      }
    }
    return comparisons;
  }

  /** Returns {@code queryCount} combinations of randomly drawn {@code conditions}. */
  static List<String> combineConditions(List<String> conditions, int queryCount, Random random) {
    List<String> queries = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      Object[] operands = random.ints(3, 0, conditions.size()).mapToObj(conditions::get).toArray();
      queries.add(COMBINATIONS.get(index % COMBINATIONS.size()).formatted(operands));
    }
    return queries;
  }
}
